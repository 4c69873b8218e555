package member

import (
	"context"
	"errors"
	"log/slog"
	"sync"
)

var (
	errBlobsUnread   = errors.New("it has not yet read or fetched every blob")
	errBlobsMissing  = errors.New("some blobs are missing, and no member has given them")
	errBlocksMissing = errors.New("it has not yet fetched the ledger's early blocks")
)

// replication says whether a member holds all of the public record. Until every member does, emptying
// the disk of another leaves fewer copies of something than the ledger counted on.
type replication struct {
	log *slog.Logger

	mu            sync.Mutex
	blobs, blocks error // why it does not hold all of each
}

func newReplication(log *slog.Logger) *replication {
	wholeGauge.Set(0)
	return &replication{log: log, blobs: errBlobsUnread, blocks: errBlocksMissing}
}

func (w *replication) check(context.Context) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.blobs, w.blocks)
}

// note sets one of w's own reasons.
func (w *replication) note(reason *error, to error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	changed := *reason != to
	if *reason = to; w.blobs != nil || w.blocks != nil {
		wholeGauge.Set(0)
	} else if changed {
		wholeGauge.Set(1)
		w.log.Info("member is whole: it holds every block and every blob")
	}
}
