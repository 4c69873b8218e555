package recovery

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital that has lost its data folder cannot notice a fork by itself, so members remember for it where there may have been one.
// A quorum signed each block. So none can be lost if those who start again include more members on their original folders than a
// quorum leaves out. Otherwise each of them notes a restore, and members that start later take it from them.
//
// That takes the word of f+1, and one of those may be late. So a member that has heard of a restore from fewer is unsure, and asks on, for
// as long as the peers that it has not heard could make up the number. It serves the ledger meanwhile, but answers no hospital's question
// about restores, and a copy stays a copy, to its peers and to its own next start. Up to f members that lie or are dead leave nobody unsure.

// restoreFile holds the last restore. One that is lost or damaged comes back from the peers.
const restoreFile = "restore"

// restoreRound is how long an unsure member waits for its peers' answers, and then until it asks again.
const restoreRound = 2 * time.Second

// ErrUnsure is a member's answer to a hospital that asks for the last restore, until it can tell.
var ErrUnsure = errors.New("this member cannot tell whether there has been a restore until more of its peers answer; ask another")

type disaster struct {
	mu        sync.Mutex
	copied    bool          // the folder is not the original, and this start has not caught up, or is unsure
	suspected bool          // too few members are known to have kept their memory, and no restore has been noted for that yet
	unsure    bool          // the peers that it has not heard could show a restore that it lacks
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

// SureRestore returns the last restore, or an error until this member has caught up and can tell.
func (r *Recovery) SureRestore(ctx context.Context) (*wire.Restore, error) {
	if err := r.CaughtUp(ctx); err != nil {
		return nil, err
	}
	r.disaster.mu.Lock()
	defer r.disaster.mu.Unlock()
	if r.disaster.unsure {
		return nil, ErrUnsure
	}
	return r.disaster.last, nil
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
	originals := 0
	for _, answer := range append([]*wire.LastVotes{{Copied: d.copied}}, answers...) {
		if !answer.Copied {
			originals++
		}
	}
	d.suspected = originals <= members-identity.Quorum(members)
	d.hear(answers, len(r.sources())-len(answers), r.Replica.Faulty())
}

// hear takes what f+1 peers say of restores, and judges whether the unheard ones could add to that. It needs mu.
func (d *disaster) hear(answers []*wire.LastVotes, unheard, faulty int) {
	var restores []*wire.Restore
	for _, answer := range answers {
		restores = append(restores, answer.Restore)
	}
	assured := link.AssuredRestore(restores, faulty)
	d.raise(assured.Height, assured.Challenges)

	// Each member notes a restore at the height at which it caught up, so a greater height alone tells of no other.
	var tellers, deniers int
	for _, answer := range append([]*wire.LastVotes{{Copied: d.copied}}, answers...) {
		if !link.Covers(d.last, answer.Restore) {
			tellers++
		} else if !answer.Copied {
			deniers++
		}
	}
	d.unsure = !d.suspected && tellers > 0 && unheard > 0 && tellers+unheard > faulty
	// So many have lost their memory that all who deny it could be liars. To wait would not help, and a restore is the safe guess.
	d.suspected = d.suspected || (!d.unsure && tellers > 0 && deniers <= faulty)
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
	return r.keepRestore()
}

// keepRestore needs the disaster's mu.
func (r *Recovery) keepRestore() error {
	d := &r.disaster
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
	d.suspected, d.unsaved = false, false
	if d.unsure {
		return nil
	}
	d.copied = false
	if r.Dir == "" || original.Is(r.Dir) {
		return nil
	}
	return original.Stamp(r.Dir)
}

// KeepOriginal renews the folder's stamp, once it has one, until ctx ends. It is for a member that has caught up.
func (r *Recovery) KeepOriginal(ctx context.Context) {
	for _, copied := r.Restore(); copied; _, copied = r.Restore() {
		if !wait.For(ctx, restoreRound) {
			return
		}
	}
	original.Keep(ctx, r.Dir)
}

// SettleRestore asks the peers until this member is sure of the last restore, or ctx ends. It is for a member that has caught up.
func (r *Recovery) SettleRestore(ctx context.Context) {
	heard := map[uint32]*wire.LastVotes{}
	for round := 0; r.isUnsure(); round++ {
		if round == 1 {
			r.Log.Warn("some members tell of a restore from copies, and too few to be believed; this one answers no hospital about that until more are up")
		}
		if round > 0 && !wait.For(ctx, restoreRound) {
			return
		}
		if err := r.askOfRestores(ctx, heard); err != nil {
			r.Fail(err)
			return
		}
	}
}

func (r *Recovery) isUnsure() bool {
	r.disaster.mu.Lock()
	defer r.disaster.mu.Unlock()
	return r.disaster.unsure
}

// askOfRestores updates each peer's latest answer in heard, since they may never all be in reach at once, and judges by those.
func (r *Recovery) askOfRestores(ctx context.Context, heard map[uint32]*wire.LastVotes) error {
	ctx, cancel := context.WithTimeout(ctx, restoreRound)
	defer cancel()
	var (
		sources = r.sources()
		fresh   = make([]*wire.LastVotes, len(sources))
		calls   sync.WaitGroup
	)
	for i, source := range sources {
		calls.Go(func() {
			if answer, err := source.GetLastVotes(ctx, new(wire.Empty)); err == nil && !answer.Stranger {
				fresh[i] = &wire.LastVotes{Copied: answer.Copied, Restore: answer.Restore}
			}
		})
	}
	calls.Wait()
	var answers []*wire.LastVotes
	for i, source := range sources {
		heard[source.ID] = cmp.Or(fresh[i], heard[source.ID])
		if heard[source.ID] != nil {
			answers = append(answers, heard[source.ID])
		}
	}
	if len(answers)+1 < identity.Quorum(len(r.roster().Members)) {
		return nil
	}
	r.disaster.mu.Lock()
	defer r.disaster.mu.Unlock()
	r.disaster.hear(answers, len(sources)-len(answers), r.Replica.Faulty())
	return r.keepRestore()
}
