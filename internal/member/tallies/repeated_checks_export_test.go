package tallies

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/replica"
)

// NoteLie puts a worker in the state that an earlier false report from this one's seat does.
func (w *Worker) NoteLie(ctx context.Context, blob []byte) error {
	a, err := w.identify(ctx, blob)
	if err != nil {
		return err
	}
	d, err := replica.Get(w.Replica, func(v *ledger.View) (*tallyState, error) { return w.tallyStateFor(v, a.form.Tally) })
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.accused[a.seat()] = true
	return nil
}
