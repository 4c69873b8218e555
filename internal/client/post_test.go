package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

type postBox struct {
	wireconnect.PublicServiceClient
	take func() error
}

func (p postBox) Post(context.Context, *wire.Signed) (*wire.Moment, error) { return nil, p.take() }

// postingTo returns a client of four members.
func postingTo(t *testing.T, take func(*member) error) *Client {
	c := ofFour(&Client{writes: pace{least: writeDelay}, key: identity.NewKey(), life: t.Context()})
	c.trust = c.checkpoints.Trust()
	c.race.Store(&race{began: time.Now()})
	for _, m := range c.roster.members {
		m.api = postBox{take: func() error { return take(m) }}
	}
	return c
}

// postPastALiar posts an entry among four members, of which the first to be asked lies.
func postPastALiar(t *testing.T, liar, honest func() error) *Client {
	var first atomic.Pointer[member]
	c := postingTo(t, func(m *member) error {
		first.CompareAndSwap(nil, m)
		if m == first.Load() {
			return liar()
		}
		return honest()
	})
	if err := c.Post(t.Context(), new(wire.Entry)); err != nil {
		t.Fatal(err)
	}
	synctest.Wait()
	return c
}

func TestAnEntryThatALiarAcceptsAndDropsReachesAnHonestMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reached atomic.Bool
		postPastALiar(t, func() error { return nil }, func() error { reached.Store(true); return nil })
		if !reached.Load() {
			t.Error("only the liar has the entry")
		}
	})
}

// The liar gets the entry in, says that it has failed, and accepts the retry.
func TestNobodyIsBenchedForCallingAReplayAReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Bool
		c := postPastALiar(t, func() error {
			if asked.Swap(true) {
				return nil
			}
			return errors.New("unavailable")
		}, func() error { return link.Send(wire.Refuse(wire.Reason_REASON_REPLAYED, "the ledger has it")) })
		benched := 0
		for _, m := range c.roster.members {
			if m.isBenched() {
				benched++
			}
		}
		if benched != 1 {
			t.Errorf("%d members are benched, and not the liar alone", benched)
		}
	})
}

func TestACallerThatFollowsTheLedgerAsksOneMember(t *testing.T) {
	for _, answer := range []error{nil, link.Send(wire.Refuse(wire.Reason_REASON_REPLAYED, "the ledger has it"))} {
		synctest.Test(t, func(t *testing.T) {
			var asked atomic.Int32
			c := postingTo(t, func(*member) error { asked.Add(1); return answer })
			err := c.PostOnce(t.Context(), new(wire.Entry))
			synctest.Wait()
			if err != nil || asked.Load() != 1 {
				t.Errorf("on the answer %v it asks %d members, and returns %v", answer, asked.Load(), err)
			}
		})
	}
}
