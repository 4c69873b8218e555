package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// TestLiars has real clocks, so it shows only that a call ends. This shows how soon.
func TestALiarCostsACallOneDelayAtMost(t *testing.T) {
	for name, liar := range map[string]struct {
		err    error
		silent bool
		costs  time.Duration
	}{
		"lies":    {},
		"fails":   {err: errors.New("down")},
		"refuses": {err: wire.Refuse(wire.Reason_REASON_NOT_FOUND, "no")},
		"is busy": {err: link.Busy("too many reads", 30*time.Second)},
		"is mute": {silent: true, costs: 300 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := ofFour(&Client{reads: pace{least: readDelay}})
			var first atomic.Pointer[member]
			send := func(ctx context.Context, m *member) (isTrue bool, _ error) {
				first.CompareAndSwap(nil, m)
				if m != first.Load() {
					return true, nil
				}
				if liar.silent {
					<-ctx.Done()
				}
				return false, liar.err
			}
			check := func(isTrue bool) (any, error) {
				if !isTrue {
					return nil, errors.New("false")
				}
				return nil, nil
			}
			began := time.Now()
			if _, err := ask(t.Context(), c, &c.reads, send, check); err != nil || time.Since(began) > liar.costs {
				t.Errorf("a member that %s: got %v after %v", name, err, time.Since(began))
			}
		})
	}
}

// ofFour gives a client four members with no links.
func ofFour(c *Client) *Client {
	c.checkpoints, c.roster = checkpoint.NewVerifier(lt.Found(4, 3).Trust), &roster{members: []*member{{}, {}, {}, {}}}
	return c
}

// Two refusals would be enough among the four that the call began with.
func TestACallGoesByTheRosterThatItLearnsOfMeanwhile(t *testing.T) {
	consortium := lt.New(4)
	consortium.Change(consortium.Addition(3))
	c := lt.Must(New(consortium.Trust, nil, link.Routes{}))
	defer c.Close()
	var calls [4]atomic.Int32
	got, err := ask(t.Context(), c, &c.reads, func(ctx context.Context, m *member) (string, error) {
		lt.Must(0, c.checkpoints.Certificate(consortium.Certify(consortium.At)))
		switch founder := slices.Index(consortium.Trust.Genesis.Members, m.card); {
		case founder < 0:
			return "a newcomer's answer", nil
		case calls[founder].Add(1) == 1 && founder < 2:
			return "", wire.Refuse(wire.Reason_REASON_QUOTA, "no")
		}
		<-ctx.Done()
		return "", ctx.Err()
	}, func(answer string) (string, error) { return answer, nil })
	if err != nil || got != "a newcomer's answer" {
		t.Errorf("it gave %q, %v", got, err)
	}
}
