package member

import (
	"context"
	"errors"
	"log/slog"
	"sync"
)

var (
	errBodiesUnread  = errors.New("it has not yet read or fetched every body")
	errBodiesMissing = errors.New("some bodies are missing, and no member has given them")
	errBlocksMissing = errors.New("it has not yet fetched the ledger's early blocks")
)

// wholeness says whether a member holds all of the public record. Until every member does, emptying
// the disk of another leaves fewer copies of something than the ledger counted on.
type wholeness struct {
	log *slog.Logger

	mu             sync.Mutex
	bodies, blocks error // why it does not hold all of each
}

func newWholeness(log *slog.Logger) *wholeness {
	wholeGauge.Set(0)
	return &wholeness{log: log, bodies: errBodiesUnread, blocks: errBlocksMissing}
}

func (w *wholeness) check(context.Context) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.bodies, w.blocks)
}

// note sets one of w's own reasons.
func (w *wholeness) note(reason *error, to error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	changed := *reason != to
	if *reason = to; w.bodies != nil || w.blocks != nil {
		wholeGauge.Set(0)
	} else if changed {
		wholeGauge.Set(1)
		w.log.Info("member is whole: it holds every block and every body")
	}
}
