package blobs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// recentTallies is how many tallies' blobs a member must hold before it votes, beside the pending ones.
// It is a day's worth at a deadline.
const recentTallies = 5000

// A Copy fetches the blobs of many tallies, in passes. It is for one goroutine.
type Copy struct {
	keeper *Keeper
	wants  func() ([]want, error)
	// settled is told of each try, one at a time. It returns whether that is the last, if it went well.
	settled func(w want, final bool, err error) bool

	mu        sync.Mutex    // for the fetches of one pass
	held      map[want]bool // those whose blobs were all fetched; true if they are done with
	doubts    map[error]bool
	exhausted bool
}

// NewRebuild returns a copy of the blobs that a member on an old or empty disk must hold before it votes or answers:
// those of the pending and the recent tallies. Each pass takes those that the ledger then names.
func (k *Keeper) NewRebuild() *Copy {
	return &Copy{keeper: k, wants: k.pendingAndRecent, held: map[want]bool{}, settled: func(_ want, final bool, _ error) bool { return final }}
}

// ResumeRebuild is [Keeper.NewRebuild] for before [Keeper.Repair] has begun. On a disk that has never been scrubbed it is the
// beginning of the first scrub, and saves that one's progress. So neither a restart nor that scrub reads its blobs again.
func (k *Keeper) ResumeRebuild() *Copy {
	c, r := k.NewRebuild(), k.newRepairer(nil)
	if r.Scrubbed {
		return c
	}
	c.wants = func() ([]want, error) {
		wants, err := k.pendingAndRecent()
		if err := errors.Join(err, r.follow()); err != nil {
			return nil, err
		}
		for ; r.Unscrubbed > 1 && r.Unscrubbed+recentTallies > r.Tallies; r.Unscrubbed-- { // at 0, a new scrub would begin
			k.backlog.add(want{tally: r.Unscrubbed})
		}
		unfinished := k.backlog.all()
		for _, w := range wants {
			if _, isUnfinished := unfinished[w]; w.tally > r.Unscrubbed && !isUnfinished {
				c.held[w] = true
			}
		}
		return wants, r.save()
	}
	c.settled = func(w want, final bool, err error) bool {
		k.backlog.settle(w, final, err)
		if time.Since(r.saved) >= time.Second {
			_ = r.save() // the next pass reports a failure
		}
		return final
	}
	return c
}

// NewCopy returns a copy of every blob that the ledger names now, for a newcomer that is to stand in for another member's disk. It trusts no saved progress.
func (k *Keeper) NewCopy() (*Copy, error) {
	all, err := k.everything()
	wants := func() ([]want, error) { return slices.Clone(all), nil }
	return &Copy{keeper: k, wants: wants, held: map[want]bool{}, settled: func(want, bool, error) bool { return true }}, err
}

// Pass tries once for whatever is still missing. It returns how many tallies and lies are complete after all passes so far, and how many are not.
func (c *Copy) Pass(ctx context.Context) (held, missing int, _ error) {
	wants, err := c.wants()
	if err != nil {
		return 0, 0, err
	}
	wants, c.doubts = slices.DeleteFunc(wants, func(w want) bool { return c.held[w] }), map[error]bool{}
	missing = lists.Count(wants, func(w want) bool { return w.offer == nil })
	lacked := missing
	c.keeper.satisfyAll(ctx, wants, fetchedAtOnce, func(w want, final bool, err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.doubts[doubtIn(err)] = true
		if w.offer != nil || ctx.Err() != nil {
			return
		}
		isDone := c.settled(w, final, err)
		if err == nil {
			c.held[w], missing = isDone, missing-1
			uncheckedGauge.Set(float64(missing))
		}
	})
	c.exhausted = missing == 0 || (missing == lacked && !c.Unanswered())
	return len(c.held), missing, ctx.Err()
}

// Unanswered reports whether the last pass missed a blob that peers may well hold: too few of them have said that they lack it.
func (c *Copy) Unanswered() bool { return c.doubts[errUnanswered] }

// Exhausted reports whether nothing is missing, or the last pass brought nothing and a quorum has said that it lacks the rest.
func (c *Copy) Exhausted() bool { return c.exhausted }

// ExhaustedEverywhere is [Copy.Exhausted] where every member has said so, and none can therefore take a copy away.
func (c *Copy) ExhaustedEverywhere() bool { return c.exhausted && !c.doubts[errNotAllAnswered] }

// TakeOver fetches the blobs of the pending and the recent tallies after a handover, until ctx ends. It gives one up only
// if a quorum of the former roster lacks it too, since those may have vouched for it. It calls lacks after each pass that leaves it waiting.
func (k *Keeper) TakeOver(ctx context.Context, former *wire.Roster, lacks func()) {
	k.former.Store(former)
	defer k.former.Store(nil)
	recent := k.NewRebuild()
	for ok := true; ok; ok = wait.For(ctx, time.Second) {
		if _, _, err := recent.Pass(ctx); err == nil && !recent.Unanswered() {
			return
		}
		lacks()
	}
}

// pendingAndRecent returns the offers, and then the pending and the recent tallies, newest first.
func (k *Keeper) pendingAndRecent() (wants []want, _ error) {
	agenda, err := replica.Get(k.Replica, (*ledger.View).Agenda)
	if err != nil {
		return nil, err
	}
	for _, offer := range agenda.Offers {
		wants = append(wants, want{offer: offer})
	}
	numbers := slices.Concat(agenda.Collecting, agenda.Decrypting)
	for back := range min(agenda.Tallies, recentTallies) {
		numbers = append(numbers, agenda.Tallies-back)
	}
	slices.Sort(numbers)
	for _, number := range slices.Backward(slices.Compact(numbers)) {
		wants = append(wants, want{tally: number})
	}
	return wants, nil
}

// everything returns all tallies and lies. The oldest come first, since the repair loop's first scrub works from the other end.
func (k *Keeper) everything() (wants []want, _ error) {
	tallies, lies, err := k.named()
	for number := range tallies {
		wants = append(wants, want{tally: number + 1})
	}
	for number := range lies {
		wants = append(wants, want{lie: number + 1})
	}
	return wants, err
}

// named returns how many tallies and lies the ledger has.
func (k *Keeper) named() (tallies, lies uint64, _ error) {
	agenda, agendaErr := replica.Get(k.Replica, (*ledger.View).Agenda)
	directory, directoryErr := replica.Get(k.Replica, (*ledger.View).Directory)
	return agenda.GetTallies(), directory.GetLies(), errors.Join(agendaErr, directoryErr)
}
