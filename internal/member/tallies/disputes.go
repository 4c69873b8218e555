package tallies

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// clearedShares is how many groundless accusations a member remembers, so as to check each only once.
const clearedShares = 1024

// reviewDisputes wants the evidence of each false share that another member has been sent.
// A liar may send each member a different one, so that no f+1 would ever have the same.
func (w *Worker) reviewDisputes(v *ledger.View, agenda *wire.Agenda, wanted map[string]retriedFetch) error {
	for _, dispute := range agenda.Disputes {
		progress, err := v.Progress(dispute.Tally)
		if err != nil {
			return err
		}
		name := fmt.Sprint("dispute", dispute.Tally, dispute.Accused, dispute.Evidence)
		joined := slices.ContainsFunc(progress.Accusations, func(a *wire.Accusation) bool {
			return a.Role == wire.Role_ROLE_MEMBER && a.Accused == dispute.Accused &&
				bytes.Equal(a.Evidence, dispute.Evidence) && slices.Contains(a.Accusers, w.Replica.Self())
		})
		if !joined && !ledger.Lapsed(dispute, v.At()) && !w.cleared.Contains(name) {
			wanted[name] = func(ctx context.Context) error { return w.chaseDispute(ctx, name, dispute) }
		}
	}
	return nil
}

// chaseDispute joins an accusation, once this member has checked the evidence for itself.
func (w *Worker) chaseDispute(ctx context.Context, name string, dispute *wire.Dispute) error {
	t, err := replica.Get(w.Replica, func(v *ledger.View) (*wire.Tally, error) { return v.Tally(dispute.Tally) })
	if err != nil {
		return err
	}
	blob, err := w.Blobs.Find(ctx, blobs.Evidence(t.Id, dispute.Evidence), dispute.Accuser)
	if err != nil {
		return err
	}
	sum, err := w.sumAgain(ctx, t)
	if err != nil {
		return err
	}
	if err := w.checkFalseShare(t, sum, dispute.Accused, blob); err != nil {
		w.cleared.Add(name, struct{}{})
		return err
	}
	batchHandle, err := w.accuseMember(t, dispute.Accused, blob)
	if err == nil {
		select {
		case <-batchHandle.ended:
		case <-ctx.Done():
		}
	}
	return err
}

// checkFalseShare returns nil if blob is a share of the reports' sum that the accused signed, with a false proof.
func (w *Worker) checkFalseShare(t *wire.Tally, reports *tally.Sum, accused uint32, blob []byte) error {
	signed, err := wire.Decode[wire.Signed](blob)
	if err != nil {
		return err
	}
	sum, err := ledger.SumAsSigned(reports, signed)
	if err != nil {
		return err
	}
	share, err := ledger.VerifyShare(w.trust.ID, w.Replica.Roster(), t, sum, signed)
	if err != nil || share.Member != accused {
		return cmp.Or(err, errors.New("a member accuses one member over another's share"))
	}
	if _, errs := sum.CheckShares([]tally.SentShare{share}); errs[0] == nil {
		return errors.New("a member accuses another over a good share")
	}
	return nil
}

// accuseMember keeps a false share as evidence, and only then says so.
func (w *Worker) accuseMember(t *wire.Tally, accused uint32, evidence []byte) (*batchHandle, error) {
	if err := w.Blobs.PutEvidence(t.Id, evidence); err != nil {
		return nil, err
	}
	return w.vouches.add(&wire.Vouch{FalseShares: []*wire.ShareRef{{Tally: t.Number, Member: accused, Hash: wire.Hash(evidence)}}}), nil
}
