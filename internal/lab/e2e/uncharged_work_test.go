package e2e

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/compress"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// allAtOnce makes so many calls to the first member, and ends them if that has reached 3 GiB.
func (c *cluster) allAtOnce(calls int, call func(ctx context.Context, number int)) {
	victim, before := c.Members[0], c.peakMiBOf(c.Members[0])
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	var calling sync.WaitGroup
	for number := range calls {
		calling.Go(func() { call(ctx, number) })
	}
	go func() { calling.Wait(); cancel() }()
	for ctx.Err() == nil && c.peakMiBOf(victim) < 3<<10 {
		time.Sleep(20 * time.Millisecond)
	}
	peak := c.peakMiBOf(victim)
	victim.Kill()
	c.t.Logf("%d calls took a member from %d MiB to %d MiB", calls, before, peak)
	if peak >= memberLimit>>20 {
		c.t.Errorf("a member reached %d MiB", peak)
	}
}

// A hospital that owes 1,900 reports, as in the longest queue that members allow, asks for its duties on many streams at once.
func TestOneHospitalsDutiesCannotExhaustAMembersMemory(t *testing.T) {
	ledgertest.AvoidMidnight(patience)
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	each(c.Hospitals, (*local.Node).Kill)
	for team := range 95 {
		c.Teams = []local.Team{c.inviteTeam(team)}
		c.submitAll(k.linears(0, ledger.DailyQuota)...)
	}
	var doors []door
	for range 8 {
		doors = append(doors, c.doors(c.keyOf(c.Hospitals[0]))[0])
	}
	c.allAtOnce(2000, func(ctx context.Context, number int) {
		stream, err := doors[number%len(doors)].link.Open(ctx, link.RequestsStream)
		if err != nil {
			return
		}
		defer stream.Close()
		stream.SetLimit(link.MaxRequest)
		for range 20 { // each takes the place of the last
			err = errors.Join(err, stream.Send(followRequest()))
		}
		for answers := new(wire.Answers); err == nil && !slices.ContainsFunc(answers.Answers, func(a *wire.Answer) bool { return a.Request == 19 }); {
			err = stream.Receive(answers)
		}
	})
}

// A member relays a saved model again, compressed, many times at once.
func TestOneMembersCompressedRelaysCannotExhaustAnothersMemory(t *testing.T) {
	ledgertest.AvoidMidnight(patience)
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	m := padded(k.linear(0), 4<<20-4096)
	c.scoreOver(5, c.submit(m))
	request := c.request(c.Teams[0].Key, m)
	request.Model, request.Compressed = compress.Shrink(m.file), true
	d := c.doors(c.keyOf(c.Members[3]))[0]
	c.allAtOnce(2000, func(ctx context.Context, _ int) { _, _ = d.peer.Relay(ctx, request) })
}
