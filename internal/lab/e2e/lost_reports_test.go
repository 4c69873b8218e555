package e2e

import (
	"os"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// P1200. The backups are from before the submission, so the restored ledger has no tally to ask again.
func TestALostScoresReportsDoNotCountWhenItsModelIsSentAgain(t *testing.T) {
	k := newTask("sepsis", 6).withNoise(20, 2)
	c := start(t, setup{tasks: []*task{k}})
	c.awaitRest()
	each(c.Members, (*local.Node).Stop)
	for _, n := range c.Members {
		ok(t, os.CopyFS(n.Data()+"-backup", os.DirFS(n.Data())))
	}
	c.restart(c.Members...)
	reports := c.loseReports(c.submitAs(0, k.linear(0)))
	c.expectNoUseOf(reports, c.submitAs(0, k.linear(0)))
}

// P1200. Both recoveries ask again by the same number.
func TestALostScoresReportsDoNotCountAfterASecondRecoveryFromTheSameBackups(t *testing.T) {
	c, pending := backUpWhileCollecting(t)
	for _, n := range c.Members {
		ok(t, os.CopyFS(n.Data()+"-kept", os.DirFS(n.Data()+"-backup")))
	}
	c.recoverFromBackups(c.recoverAll)
	for _, n := range c.Members {
		ok(t, os.Rename(n.Data()+"-kept", n.Data()+"-backup"))
	}
	c.expectNoUseOf(c.loseReports(pending), pending)
}

// loseReports has a score published over six hospitals, and then given up. It returns the reports in its receipt, and leaves the hospitals stopped.
func (c *cluster) loseReports(s submission) [][]byte {
	c.scoreOver(6, s)
	reports := lt.Must(wire.Decode[wire.Receipt](c.score(s).Data)).Reports
	each(c.nodes(), (*local.Node).Stop)
	c.recoverFromBackups(func() { c.recover() })
	return reports
}

// expectNoUseOf has the sixth hospital bring the reports of the other five, who are not running.
func (c *cluster) expectNoUseOf(reports [][]byte, s submission) {
	c.grow(3)
	for _, d := range c.doors(c.keyOf(c.Hospitals[5])) {
		for _, report := range reports[:5] {
			if err := d.deliver(c.ctx, report); err == nil {
				c.t.Error("a member acknowledges a report from the lost blocks")
			}
		}
	}
	c.grow(5)
	if t, counted := c.tallyNow(s); len(counted) > 0 || t.Seal != nil {
		c.t.Errorf("%d reports from the lost blocks count, and the seal is over %v", len(counted), t.Seal.GetCohort())
	}
}

// P1280. Vouches are in the blocks for anyone to read, and anyone may post an entry.
func TestALostScoresVouchesDoNotCountForAnotherModel(t *testing.T) {
	k := newTask("sepsis", 6).withNoise(20, 2)
	c := start(t, setup{tasks: []*task{k}})
	c.awaitRest()
	each(c.Members, (*local.Node).Stop)
	for _, n := range c.Members {
		ok(t, os.CopyFS(n.Data()+"-backup", os.DirFS(n.Data())))
	}
	c.restart(c.Members...)
	vouches := c.loseVouches(c.submitAs(0, k.linear(0)))
	c.expectNoUseOfVouches(vouches, c.submitAs(0, k.linear(1)))
}

// P1280. The vouches for five of the six reports would have those summed again.
func TestALostScoresVouchesDoNotCountAfterASecondRecoveryFromTheSameBackups(t *testing.T) {
	c, pending := backUpWhileCollecting(t)
	for _, n := range c.Members {
		ok(t, os.CopyFS(n.Data()+"-kept", os.DirFS(n.Data()+"-backup")))
	}
	c.recoverFromBackups(c.recoverAll)
	for _, n := range c.Members {
		ok(t, os.Rename(n.Data()+"-kept", n.Data()+"-backup"))
	}
	c.expectNoUseOfVouches(c.loseVouches(pending), pending)
}

// loseVouches is loseReports for the entries that vouch for reports or for counts.
func (c *cluster) loseVouches(s submission) (vouches []*wire.Signed) {
	c.scoreOver(6, s)
	c.eachBlock(func(block *wire.Block) {
		for _, data := range block.Entries {
			signed := lt.Must(wire.Decode[wire.Signed](data))
			if v := lt.Must(wire.Decode[wire.Entry](signed.Payload)).GetVouch(); len(v.GetReports())+len(v.GetDecryptions()) > 0 {
				vouches = append(vouches, signed)
			}
		}
	})
	if len(vouches) == 0 {
		c.t.Fatal("the blocks hold no vouch")
	}
	c.loseReports(s)
	return vouches
}

// expectNoUseOfVouches has a stranger post them, while no hospital is running.
func (c *cluster) expectNoUseOfVouches(vouches []*wire.Signed, s submission) {
	c.grow(3)
	door := c.doors(nil)[0]
	for _, vouch := range vouches {
		if _, err := door.Post(c.ctx, vouch); link.Refusal(err).GetReason() != wire.Reason_REASON_REPLAYED {
			c.t.Errorf("a vouch from the lost blocks is not refused as a replay: %v", err)
		}
	}
	c.grow(5)
	if t, counted := c.tallyNow(s); len(counted) > 0 || t.Seal != nil {
		c.t.Errorf("%d reports from the lost blocks count, the seal is over %v, and the result is %v", len(counted), t.Seal.GetCohort(), t.Result)
	}
}
