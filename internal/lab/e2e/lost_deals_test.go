package e2e

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// P1281. The lost blocks and the new ones each have a second ceremony, for different newcomers.
func TestLostDealsPutNoHonestMemberOnRecord(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.awaitRest()
	each(c.nodes(), (*local.Node).Stop)
	for _, n := range c.Members {
		ok(t, os.CopyFS(n.Data()+"-backup", os.DirFS(n.Data())))
	}
	deals := func() (all []*wire.Signed) {
		c.eachBlock(func(block *wire.Block) {
			for _, data := range block.Entries {
				signed := lt.Must(wire.Decode[wire.Signed](data))
				if lt.Must(wire.Decode[wire.Entry](signed.Payload)).GetDealing().GetCeremony() == 2 {
					all = append(all, signed)
				}
			}
		})
		return all
	}
	reshareFor := func(name string) *local.Node {
		newcomer, card, err := c.Newcomer(name)
		ok(t, err)
		ok(t, c.Pass(c.ctx, lt.ChangeMotion(&wire.Change{Threshold: 3, Retire: c.Members[3].Name, Admit: card})))
		c.await(func() error { return atLeast(3, len(deals()), "deals are in the blocks") })
		return newcomer
	}
	c.restart(c.Members[1:]...)
	reshareFor("first")
	lost := deals()
	c.Members = c.Members[:4] // the first newcomer never runs
	each(c.Members[1:], (*local.Node).Stop)
	c.recoverFromBackups(func() { c.recover() })

	c.Members[1].Stop()
	newcomer := reshareFor("second")
	for _, deal := range lost {
		if _, err := c.doors(nil)[0].Post(c.ctx, deal); err == nil {
			t.Error("a deal from the lost blocks is accepted")
		}
	}
	if lies := c.liesOf(c.Members[1]); len(lies) > 0 {
		t.Fatalf("an honest member is on record: %v", lies)
	}

	// What is signed since the recovery counts: deals, the newcomer's word that it is ready, and then deals for a new key.
	c.restart(c.Members[1], newcomer)
	c.awaitRoster(1)
}

// P1281. The first hospital's digest stands for one that it made under other strides, in blocks that were given up.
func TestALostCommitmentPutsNoHonestHospitalOnRecord(t *testing.T) {
	k, given := sampledTask(5)
	c := start(t, setup{tasks: []*task{given}})
	honest := c.Hospitals[0]
	honest.Stop()
	pending := c.submit(k.linear(1))
	c.grow(3)
	each(c.Members, (*local.Node).Stop)
	for _, n := range c.Members {
		ok(t, os.CopyFS(n.Data()+"-backup", os.DirFS(n.Data())))
	}
	c.recoverFromBackups(c.recoverAll)
	c.grow(3)

	lost := c.keyOf(honest).Sign(c.Trust.ID, &wire.ResultCommitment{Tally: pending.tally, TallyId: pending.id, Digest: wire.Hash(nil)})
	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	if c.doors(c.keyOf(c.Hospitals[1]))[0].request(ctx, &wire.Request{Is: &wire.Request_Commitment{Commitment: lost}}) == nil {
		t.Error("another hospital gets a coin for a commitment from the lost blocks")
	}
	c.restart(honest)
	c.scoreOver(5, pending)
	if sealed, _ := c.tallyNow(pending); sealed.Seal.WithoutCoin > 0 {
		t.Error("a hospital got no coin")
	}
	if kinds := c.onRecord(honest); len(kinds) > 0 {
		t.Errorf("an honest hospital is on record for %v", kinds)
	}
	c.audit()
}
