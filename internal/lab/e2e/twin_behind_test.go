package e2e

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// TestTwinsAreExposedAndChangeNoScore needs its twin to reach the others' height, or the twin signs nothing that they hear.
//
// A node that learns of a decision in its own round still proposes, and pushes the parts of its own block.
// Its peer takes those for parts of the decided block, and so never sends that. The node then waits for ever.
func TestATwinThatFallsBehindCatchesUp(t *testing.T) {
	if bugtest.StillOpen(t, "C1") {
		return
	}
	const nowhere = "127.0.0.1:1"
	var twinLedger string
	c := layOut(t, setup{tasks: []*task{newTask("sepsis", 5)}, configure: func(c *local.Consortium, index int, cfg *member.Config) (err error) {
		switch cards := c.Trust.Genesis.Members; index {
		case 2:
			twinLedger, err = c.ClaimAddress()
			cfg.Routes.Ledger = map[string]string{cards[3].Name: twinLedger}
		case 3:
			cfg.Routes.Ledger = map[string]string{cards[2].Name: nowhere}
		}
		return err
	}})
	liar := c.Members[3]
	twin, _, err := c.Newcomer("twin")
	ok(t, err)
	cfg, err := member.ReadConfig(twin.Config())
	ok(t, err)
	cfg.Key, cfg.LedgerListen = liar.Key(), twinLedger
	cfg.Routes.Ledger = map[string]string{c.Members[0].Name: nowhere, c.Members[1].Name: nowhere}
	ok(t, cfg.Write(twin.Config()))
	ok(t, c.Up(c.ctx, nil))

	// It misses thirty of its turns, any of which can stop it.
	twin.Pause()
	c.grow(120)
	view, err := c.Client.Consortium(c.ctx)
	ok(t, err)
	twin.Resume()

	card := proto.CloneOf(c.Trust.Genesis.Members[3])
	card.ApiAddress = cfg.APIListen
	l, err := link.Dial(c.keyOf(liar), card, link.Routes{})
	ok(t, err)
	defer l.CloseIdleConnections()
	for height, since := uint64(0), time.Now(); height < view.At().Height; {
		c.grow(1) // as that test does; on a ledger at rest the twin would hang up its silent link, and a new link ends the wait
		own, _ := wireconnect.NewRecoveryServiceClient(l, l.URL).GetLastVotes(c.ctx, new(wire.Empty))
		if own.GetHeight() > height {
			height, since = own.Height, time.Now()
		} else if time.Since(since) > 20*time.Second {
			t.Fatalf("the twin has stayed at height %d for 20 s, and the ledger is past %d", height, view.At().Height)
		}
	}
}
