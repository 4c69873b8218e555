package blobs

import (
	"context"
	"errors"
	"sync"

	"github.com/tallyboard/tallyboard/internal/ledger"
)

// A Copy fetches every blob that the ledger named when it was made, for a newcomer that is to stand in for
// another member's disk. It trusts no saved progress. It is for one goroutine.
type Copy struct {
	keeper    *Keeper
	wants     []want // not yet seen on this disk
	exhausted bool
	isDenied  bool // every member has said that it lacks those
}

// NewCopy returns a copy that has fetched nothing yet.
func (k *Keeper) NewCopy() (*Copy, error) {
	c := &Copy{keeper: k}
	return c, k.Replica.Read(func(v *ledger.View) error {
		agenda, agendaErr := v.Agenda()
		directory, directoryErr := v.Directory()
		if err := errors.Join(agendaErr, directoryErr); err != nil {
			return err
		}
		// Oldest first, since the repair loop's first scrub works from the other end.
		for number := range agenda.Tallies {
			c.wants = append(c.wants, want{tally: number + 1})
		}
		for number := range directory.Lies {
			c.wants = append(c.wants, want{lie: number + 1})
		}
		return nil
	})
}

// Pass tries once for whatever is still missing, and returns how many tallies and lies lack a blob after that.
func (c *Copy) Pass(ctx context.Context) (missing int, _ error) {
	var (
		mu     sync.Mutex
		failed []want
		doubts = map[error]bool{}
	)
	c.keeper.satisfyAll(ctx, c.wants, repairsAtOnce, func(w want, _ bool, err error) {
		if err != nil {
			mu.Lock()
			defer mu.Unlock()
			failed, doubts[doubtIn(err)] = append(failed, w), true
		}
	})
	if ctx.Err() != nil {
		return len(c.wants), ctx.Err() // some were not tried
	}
	c.wants, c.exhausted = failed, len(failed) == 0 || (len(failed) == len(c.wants) && !doubts[errUnanswered])
	c.isDenied = !doubts[errNotAllAnswered]
	return len(failed), nil
}

// Exhausted reports whether nothing is missing, or the last pass brought nothing and a quorum has said that it lacks the rest.
func (c *Copy) Exhausted() bool { return c.exhausted }

// ExhaustedEverywhere is [Copy.Exhausted] where every member has said so, and none can therefore take a copy away.
func (c *Copy) ExhaustedEverywhere() bool { return c.exhausted && c.isDenied }
