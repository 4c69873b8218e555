package recovery

import (
	"context"
	"os"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital that has lost its data folder cannot notice a fork by itself, so members remember for it where there may have been one.
// A quorum signed each block. So none can be lost if those who start again include more members on their original folders than a
// quorum leaves out. Otherwise each of them notes a restore, and members that start later take it from them.

// restoreFile holds the last restore. One that is lost or damaged comes back from the peers.
const restoreFile = "restore"

type disaster struct {
	mu        sync.Mutex
	copied    bool          // the folder is not the original, and this start has not caught up
	suspected bool          // too few of this start's quorum are on their original folders
	last      *wire.Restore // is replaced, and never changed
	unsaved   bool
}

func (r *Recovery) recallRestore() {
	r.disaster.copied, r.disaster.last = r.Dir != "" && !original.Is(r.Dir), new(wire.Restore)
	data, _ := os.ReadFile(r.path(restoreFile))
	if kept, err := wire.Decode[wire.Restore](data); err == nil {
		r.disaster.last = kept
	}
}

// Restore returns the last restore, and whether this member may itself have forgotten blocks.
func (r *Recovery) Restore() (_ *wire.Restore, copied bool) {
	r.disaster.mu.Lock()
	defer r.disaster.mu.Unlock()
	return r.disaster.last, r.disaster.copied
}

// suspectRestore takes the answers of enough peers to make a quorum with this member.
func (r *Recovery) suspectRestore(answers []*wire.LastVotes) {
	d, members := &r.disaster, len(r.roster().Members)
	d.mu.Lock()
	defer d.mu.Unlock()
	if max(r.decided, r.startHeight) == 0 { // the consortium is being founded
		d.copied = false
		return
	}
	var (
		restores  []*wire.Restore
		originals int
	)
	for _, answer := range append([]*wire.LastVotes{{Copied: d.copied}}, answers...) {
		restores = append(restores, answer.Restore)
		if !answer.Copied {
			originals++
		}
	}
	d.suspected = originals <= members-identity.Quorum(members)
	assured := link.AssuredRestore(restores, r.Replica.Faulty())
	d.raise(assured.Height, assured.Challenges)
}

func union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// raise needs mu.
func (d *disaster) raise(height uint64, challenges []string) {
	challenges = union(challenges, d.last.Challenges)
	if height > d.last.Height || len(challenges) > len(d.last.Challenges) {
		d.last, d.unsaved = &wire.Restore{Height: max(height, d.last.Height), Challenges: challenges}, true
	}
}

// noteRestore is for a member that has caught up. The stamp goes last, so after a crash the folder is still a copy.
func (r *Recovery) noteRestore() error {
	d := &r.disaster
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.suspected {
		err := r.Replica.Read(func(v *ledger.View) error {
			directory, err := v.Directory()
			d.raise(v.At().Height, directory.GetChallenges())
			return err
		})
		if err != nil {
			return err
		}
		r.Log.Warn("most members have started on copies of their data folders, or on empty ones, so the ledger may have forked; "+
			"hospitals that cannot tell will not report on its present challenges", "height", d.last.Height)
	}
	if d.unsaved {
		if err := durable.WriteFile(r.path(restoreFile), wire.Encode(d.last), 0o600); err != nil {
			return err
		}
	}
	d.copied = false
	if r.Dir == "" || original.Is(r.Dir) {
		return nil
	}
	return original.Stamp(r.Dir)
}

// KeepOriginal renews the folder's stamp until ctx ends. It is for a member that has caught up.
func (r *Recovery) KeepOriginal(ctx context.Context) { original.Keep(ctx, r.Dir) }
