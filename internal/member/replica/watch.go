package replica

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// watchers holds a channel for each caller that waits for a record to change, by the record's key. A block
// wakes only the watchers of the records that it wrote, so its cost does not grow with the number waiting.
type watchers map[string]map[chan struct{}]struct{}

// AwaitChange returns when one of these records may have changed in the certified state since
// it was read at a height, or when ctx ends.
func (r *Replica) AwaitChange(ctx context.Context, height uint64, keys []string) {
	changed := make(chan struct{}, 1)
	r.mu.Lock()
	if r.certified == nil || r.certified.at.Height != height {
		r.mu.Unlock()
		return
	}
	r.watchers.add(keys, changed)
	r.mu.Unlock()
	wait.On(ctx, changed)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.watchers.remove(keys, changed)
}

func (w watchers) add(keys []string, changed chan struct{}) {
	for _, key := range keys {
		if w[key] == nil {
			w[key] = map[chan struct{}]struct{}{}
		}
		w[key][changed] = struct{}{}
	}
}

func (w watchers) remove(keys []string, changed chan struct{}) {
	for _, key := range keys {
		delete(w[key], changed)
		if len(w[key]) == 0 {
			delete(w, key)
		}
	}
}

// wakeWatchers wakes the watchers of every record that was written between two heights. The caller holds the lock.
func (r *Replica) wakeWatchers(from, to uint64) {
	written, known := r.writtenBetween(from, to)
	if !known {
		written = slices.Collect(maps.Keys(r.watchers))
	}
	for _, key := range written {
		for changed := range r.watchers[key] {
			wait.Nudge(changed)
		}
	}
}

// recordKeys returns the keys of the ledger's records among a store's writes.
func recordKeys(writes []merkle.Write) (keys []string) {
	for _, w := range writes {
		if key, ok := bytes.CutPrefix(w.Key, []byte(merkletree.ValuePrefix)); ok {
			keys = append(keys, string(key))
		}
	}
	return keys
}
