package tallies

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Notes returns how many reports the worker keeps notes on.
func (w *Worker) Notes() (notes int) {
	w.tallyStates.mu.Lock()
	defer w.tallyStates.mu.Unlock()
	for _, d := range w.tallyStates.all {
		d.mu.Lock()
		stored, _ := d.stored.Get()
		notes += max(len(d.reports), len(d.seats), len(d.grouped), len(stored.GetCohort()))
		d.mu.Unlock()
	}
	return notes
}

var ErrGroundless = errGroundless

func (w *Worker) JoinAccusation(ctx context.Context, t *wire.Tally, seat uint32, evidence []byte) error {
	_, err := w.joinAccusation(ctx, tallyRef{t.Number, t.Id}, seat, evidence)
	return err
}

func (w *Worker) CheckFalseShare(t *wire.Tally, reports *tally.Sum, accused uint32, signed *wire.Signed) error {
	return w.checkFalseShare(t, reports, accused, signed)
}
