package tallies

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// carriedBy reads what a centred round needs from the reports that a finalist has sealed. It is nil for any other tally.
func (w *Worker) carriedBy(ctx context.Context, d *tallyState, t *wire.Tally) (*wire.Carried, error) {
	if !t.Carries {
		return nil, nil
	}
	carried := new(wire.Carried)
	for i, seat := range t.Seal.Cohort {
		a, err := w.reread(ctx, d.tallyRef, seat, blobs.Hash(t.Seal.Reports[i]))
		if err != nil {
			return nil, err
		}
		if err := a.form.Carry(carried, a.report); err != nil {
			return nil, err
		}
	}
	return carried, nil
}

// withSpare is withSum for a spare that this member's own ledger has sealed. Its ciphertexts are on that ledger.
func (w *Worker) withSpare(ctx context.Context, d *tallyState, t *wire.Tally, use func(*tally.Sum) error) error {
	return w.totals.inTurn(ctx, d, func() error {
		sum, err := replica.Get(w.Replica, func(v *ledger.View) (*tally.Sum, error) { return v.SpareSum(d.key, t) })
		if err != nil {
			return err
		}
		return use(sum)
	})
}
