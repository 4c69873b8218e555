package member

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/recovery"
)

var replicatedGauge = monitor.NewGauge("member", "whole", "1 while it is fully replicated: it holds every block and every blob.")

// replication says whether a member holds all of the public record. Until every member does, emptying
// the disk of another leaves fewer copies of something than the ledger counted on.
type replication struct {
	log *slog.Logger

	mu            sync.Mutex
	blobs, blocks error // why it does not hold all of each
}

func newReplication(log *slog.Logger) *replication {
	replicatedGauge.Set(0)
	return &replication{log: log, blobs: blobs.ErrUnread, blocks: recovery.ErrBlocksUnread}
}

func (r *replication) check(context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.blobs, r.blocks)
}

func (r *replication) checkBlocks() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.blocks
}

func (r *replication) setBlobs(reason error)  { r.set(&r.blobs, reason) }
func (r *replication) setBlocks(reason error) { r.set(&r.blocks, reason) }

func (r *replication) set(field *error, reason error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	changed := *field != reason
	*field = reason
	switch {
	case r.blobs != nil || r.blocks != nil:
		replicatedGauge.Set(0)
	case changed:
		replicatedGauge.Set(1)
		r.log.Info("member is fully replicated: it holds every block and every blob")
	}
}
