package e2e

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// K14. The operators' word that nothing was lost counts beside intact folders, or beside the hospital's own later report or memo.
func TestAHospitalThatLosesItsFolderAfterARecoveryThatLostNothingStartsAgain(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(3, 16)
	c := start(t, setup{tasks: []*task{k}})
	c.scoreOver(5, c.submitAs(0, k.linear(0)))
	c.awaitRest()
	each(c.Members[:2], (*local.Node).Kill)
	each(c.Members[:2], c.wipe)
	c.recoverAll()
	c.Hospitals[0].Kill()
	c.wipe(c.Hospitals[0])
	c.scoreOver(5, c.submitAs(0, k.linear(1)))

	c.awaitRest()
	n := c.Hospitals[1]
	n.Stop()
	each(c.Members, (*local.Node).Stop)
	each(c.Members, c.replaceByCopy)
	c.restart(c.Members...)
	c.recoverAll()
	awaitMemo := func(h int) {
		c.await(func() error {
			record, _ := c.presence(k, h)
			return atLeast(int(c.Client.Generation().BaseHeight())+1, int(record.HeardHeight), "blocks precede its last memo")
		})
	}
	awaitMemo(2)
	c.Hospitals[2].Kill()
	ok(t, os.RemoveAll(c.Hospitals[2].Data()))
	if sets, err := c.readyFor(c.Hospitals[2]); sets == "" {
		t.Errorf("a hospital that has followed the move on its own folder, and then lost it, says %v", err)
	}
	c.wipe(c.Hospitals[2])

	ok(t, os.Rename(n.Data(), n.Data()+"-own"))
	for range 2 { // the memo of a folder in doubt must not vouch for the next
		if sets, _ := c.readyFor(n); sets != "" {
			t.Errorf("on the operators' word alone, a hospital with no memory is ready for %s", sets)
		}
		c.restart(n)
		awaitMemo(1)
		n.Stop()
		ok(t, os.RemoveAll(n.Data()))
	}
	ok(t, os.Rename(n.Data()+"-own", n.Data()))
	c.restart(n)
	c.scoreOver(5, c.submitAs(0, k.linear(2)))
	n.Kill()
	c.wipe(n)
	c.scoreOver(5, c.submitAs(0, k.linear(3)))
}

// loseScoreUnseen has a score published after the members' backups, while the first hospital is away. It leaves every node stopped.
func loseScoreUnseen(t *testing.T) *cluster {
	c, pending := backUpWhileCollecting(t)
	c.Hospitals[0].Stop()
	c.restart(c.Members...)
	c.scoreOver(6, pending)
	each(c.nodes(), (*local.Node).Stop)
	return c
}

// K3 and F360.
func TestWitnessesRefuseAFalseWordThatNothingWasLost(t *testing.T) {
	c := loseScoreUnseen(t)
	c.recoverFromBackups(func() {
		for _, n := range c.Members {
			c.awaitPlan(n)
			if _, err := n.SignRecovery(c.ctx, &wire.RecoverRequest{NothingLost: true}); err == nil || !strings.Contains(err.Error(), "blocks are lost") {
				t.Fatalf("signing at %s gives %v", n.Name, err)
			}
		}
	})
}

// F521
func TestTheBenchmarksOperatorsSignAPlanThatGivesBlocksUp(t *testing.T) {
	c := loseScoreUnseen(t)
	c.recoverFromBackups(func() {
		c.awaitPlan(c.Members[0])
		if status, err := c.Members[0].SignUsualRecovery(c.ctx); err != nil || status.Plan.NothingLost || len(status.Signers) != 1 {
			t.Errorf("signing gives %v and %v", status, err)
		}
	})
}

// K14 and F431. The first hospital is away while the members move, so nothing can tell it that no score was lost.
func TestATeamIsToldWhichHospitalsHaveRetiredItsChallenge(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(3, 16)
	c := start(t, setup{tasks: []*task{k}})
	c.scoreOver(5, c.submitAs(0, k.linear(0)))
	c.Hospitals[0].Kill()
	c.moveAllMembers()
	c.wipe(c.Hospitals[0])
	report := func(reports bool) {
		cfg := lt.Must(settings.ReadConfig(c.Hospitals[1].Config()))
		cfg.Challenges[0].Report = &reports
		ok(t, cfg.Write(c.Hospitals[1].Config()))
	}
	report(false)
	pending := lt.Must(c.Client.Submit(c.ctx, c.Teams[0].Key, "sepsis", k.linear(1).file, ""))
	awaitHeld := func(words string) {
		c.await(func() error {
			status, err := c.Client.Status(c.ctx, pending.ID)
			if err == nil && !strings.Contains(status.Held, words) {
				return fmt.Errorf("the status says %q", status.Held)
			}
			return err
		})
	}
	for _, n := range c.Hospitals[:2] {
		c.await(func() error {
			if record, _ := c.presence(k, slices.Index(c.Hospitals, n)); !record.Duties[0].Retired {
				return errors.New(n.Name + " has not told the ledger")
			}
			return nil
		})
	}
	report(true)
	c.rejoin(c.Hospitals[1], "sepsis")
	awaitHeld("this challenge is retired at hospital-1, until")
}
