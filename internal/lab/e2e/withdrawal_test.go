package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// withWithdrawals lets three patients withdraw at each hospital, and gives the first enough records for that.
func (k *task) withWithdrawals() *task {
	k.file.Noise.Withdrawals = 3
	first := k.sets[0]
	for i := 0; first.Len() < 400; i++ {
		first.Features, first.Labels, first.IDs = append(first.Features, first.Row(i)...), append(first.Labels, first.Labels[i]), append(first.IDs, fmt.Sprint(700+i))
	}
	return k
}

// forget takes a patient out of the records in the clear, against which every later score is checked.
func (k *task) forget(hospital int, id string) {
	set := k.sets[hospital]
	i := slices.Index(set.IDs, id)
	set.Features, set.Labels, set.IDs = slices.Delete(set.Features, i*features, (i+1)*features), slices.Delete(set.Labels, i, i+1), slices.Delete(set.IDs, i, i+1)
}

// notYetSaved is what a withdrawal says once it is in force, until the node's next memo.
const notYetSaved = "the patients are withdrawn, but that is not yet saved"

// withdraw returns once a withdrawal is in force, and reports whether it is saved too.
func (c *cluster) withdraw(n *local.Node, ids ...string) (isSaved bool) {
	c.t.Helper()
	for {
		out, code := c.run(append([]string{"hospital", "withdraw", "--config", n.Config(), "--timeout", "2s"}, ids...)...)
		if code == 0 || strings.Contains(out, notYetSaved) {
			return code == 0
		}
		if !strings.Contains(out, "the running node may still send") {
			c.t.Fatal(out)
		}
	}
}

// awaitSaved withdraws some patients, and waits for the command to succeed.
func (c *cluster) awaitSaved(n *local.Node, ids ...string) {
	c.t.Helper()
	c.succeed("CHALLENGE", append([]string{"hospital", "withdraw", "--config", n.Config()}, ids...)...)
}

func TestAPatientWithdrawsAndScoringGoesOn(t *testing.T) {
	t.Parallel()
	for name, k := range map[string]*task{"proved": newTask("sepsis", 6).withDefaults(), "sandboxed": newTask("sepsis", 6).withNoise(3, 20)} {
		t.Run(name, func(t *testing.T) {
			c := start(t, setup{tasks: []*task{k.withWithdrawals()}})
			n := c.Hospitals[0]
			withdraw := func(ids ...string) []string {
				return append([]string{"hospital", "withdraw", "--config", n.Config()}, ids...)
			}
			oldSettings, err := os.ReadFile(n.Config())
			ok(t, err)
			before := c.submit(k.linear(0))
			c.scoreOver(6, before)

			c.fail("no listed set has id number 2", withdraw("700", "nobody")...)
			c.fail("its terms and its size allow 3", withdraw("700", "701", "702", "703")...)
			c.fail("its terms and its size allow 1", "hospital", "withdraw", "--config", c.Hospitals[1].Config(), "sepsis-1-0", "sepsis-1-1")
			c.scoreOver(6, c.submit(k.linear(1)))
			c.withdraw(n, "0700", "sepsis-0-5")
			k.forget(0, "700")
			k.forget(0, "sepsis-0-5")
			after := c.submit(k.linear(2))
			if s := c.score(after).Score; len(s.Hospitals) != 6 || s.Withdrawals.InAll != 18 || !strings.Contains(s.Proof.Words, "up to 3 records") {
				t.Errorf("the score covers %v, and says %+v: %s", s.Hospitals, s.Withdrawals, s.Proof.Words)
			}
			c.succeed("was true", "hospital", "audit", fmt.Sprint(before.tally), "--config", n.Config())
			c.succeed("whose patients had withdrawn", "hospital", "audit", fmt.Sprint(after.tally), "--config", n.Config())
			c.succeed(`"records": 398`, "hospital", "results", fmt.Sprint(after.tally), "--json", "--config", n.Config())

			// Neither old settings nor a lost data folder bring a patient back.
			ok(t, os.WriteFile(n.Config(), oldSettings, 0o600))
			c.scoreOver(6, c.submit(k.linear(3)))
			n.Kill()
			ok(t, os.RemoveAll(n.Data()))
			c.fail("the node is not running", withdraw("701")...)
			k.forget(0, "701")
			c.restart(n)
			c.scoreOver(6, c.submit(k.linear(4)))
			c.succeed(`"withdrawn": 2`, "hospital", "audit", fmt.Sprint(after.tally), "--json", "--config", n.Config()) // Q8

			// Without its list the hospital reports nothing.
			list := filepath.Join(n.Folder, n.Name+".withdrawn.txt")
			ok(t, os.Rename(list, list+".away"))
			waiting := c.submit(k.linear(5))
			c.awaitLog(n, "the patients who have withdrawn")
			ok(t, os.Rename(list+".away", list))
			c.scoreOver(6, waiting)

			// K2: nor does a restore of the whole machine.
			c.awaitSaved(n, "701")
			n.Kill()
			ok(t, errors.Join(os.RemoveAll(n.Data()), os.Remove(list), os.WriteFile(n.Config(), oldSettings, 0o600), n.Start()))
			c.awaitLog(n, "3 patients had withdrawn from this hospital")
			c.fail("its list lacks some of them", withdraw("701")...)
			c.awaitSaved(n, "sepsis-0-5", "700")
			c.scoreOver(6, c.submit(k.linear(6)))
			c.expect("keep to the privacy budget", "audit")
		})
	}
}

func TestAWithdrawnPatientIsEnrolledInNoNewChallenge(t *testing.T) {
	k, exact := newTask("sepsis", 5).withDefaults().withWithdrawals(), newTask("stroke", 5)
	c := start(t, setup{tasks: []*task{k, exact}})
	n := c.Hospitals[0]
	c.scoreOver(5, c.submit(exact.linear(0))) // the command knows only the terms of sets that the node has served
	c.fail("stroke/test: its terms let no patient withdraw", "hospital", "withdraw", "--config", n.Config(), "700", "stroke-0-1")
	c.withdraw(n, "700")

	later := newTask("later", 1).withDefaults()
	later.sets[0].IDs[7] = "gone"
	list, err := os.OpenFile(filepath.Join(n.Folder, n.Name+".withdrawn.txt"), os.O_WRONLY|os.O_APPEND, 0)
	ok(t, err)
	defer list.Close()
	fmt.Fprint(list, "gone\r\n")
	path := filepath.Join(n.Folder, "training.csv")
	ok(t, later.sets[0].Save(path))
	c.editSettings(n, func(cfg *hospital.Config) { cfg.AddTraining("sepsis", hospital.Training{Records: path}) })
	c.fail("has 1 patients who have withdrawn, the first in row 8", "hospital", "enrol", "--config", n.Config())
}

// A score that was under way may have the patient or not. Either way it is exactly the others' counts with their noise, and none waits for ever.
func TestPatientsWithdrawWhileScoresAreUnderWayAndNodesDie(t *testing.T) {
	k := newTask("sepsis", 5).withDefaults().withWithdrawals()
	c := start(t, setup{tasks: []*task{k}})
	n := c.Hospitals[0]
	for round, victim := range []*local.Node{c.Members[1], n, c.Hospitals[2]} {
		id := fmt.Sprint(700 + round)
		underWay := c.submitAll(k.linears(20*round, 12)...)
		victim.Kill()
		c.withdraw(n, id)
		later := c.submitAll(k.linears(20*round+12, 3)...)
		c.restart(victim)
		withPatient := func(s submission) bool {
			r, err := c.Client.Wait(c.ctx, s.id, nil)
			ok(t, err)
			want := c.withTheirNoise(r.Score, func(h int) []uint64 { return slices.Concat(s.model.histogram(h)...) })
			return slices.Equal(slices.Concat(r.Score.Signed.Histogram...), want)
		}
		without := slices.DeleteFunc(underWay, withPatient)
		t.Logf("%d of 12 scores under way left the patient out", len(without))
		k.forget(0, id)
		c.scoreOver(5, append(without, later...)...)
	}
	c.expect("keep to the privacy budget", "audit")
}

func TestAWorkerLeavesOutAPatientWhoHasWithdrawn(t *testing.T) {
	t.Parallel()
	for name, k := range map[string]*task{"proved": newTask("sepsis", 5).withDefaults(), "sandboxed": newTask("sepsis", 5).withNoise(3, 100)} {
		t.Run(name, func(t *testing.T) {
			c, models := withOneCore(t, setup{tasks: []*task{k.withWithdrawals()}}), 0
			next := func() *model { models++; return k.linear(models) }
			n := c.Hospitals[0]
			w := c.addWorker(n, "annex", 2, 1)
			c.scoreUntilItHelps(w, next)
			c.withdraw(n, "700")
			k.forget(0, "700")
			c.scoreOver(5, c.submit(next()))
			c.scoreUntilItHelps(w, next)
		})
	}
}

// P600: reports that are queued on a node's line go on leaving until it has noticed.
func TestAWithdrawalSucceedsOnlyOnceARunningNodeHasHeededIt(t *testing.T) {
	k := newTask("sepsis", 5).withDefaults().withWithdrawals()
	c := start(t, setup{tasks: []*task{k}})
	n := c.Hospitals[0]
	withdraw := []string{"hospital", "withdraw", "--config", n.Config()}
	n.Pause()
	c.fail("the patients are withdrawn, but the running node", append(withdraw, "700", "--timeout", "10s")...)
	n.Resume()
	c.withdraw(n, "700")
	n.Kill()
	c.fail(notYetSaved, append(withdraw, "701")...)
	c.restart(n)
	k.forget(0, "700")
	k.forget(0, "701")
	c.scoreOver(5, c.submit(k.linear(0)))
}

// F140, F320.
func TestAWithdrawalThatHasSucceededOutlastsTheMachine(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(3, 20).withWithdrawals()
	c := start(t, setup{tasks: []*task{k}})
	n := c.Hospitals[0]
	restore := c.backUpSettings(n)
	c.scoreOver(5, c.submit(k.linear(0)))
	c.awaitSaved(n, "700")
	restore()
	c.awaitLog(n, "1 patients had withdrawn from this hospital")
	c.withdrawWhileRetired(n, restore)
}

func TestAWithdrawalAtAnIdleHospitalChangesNothingOnTheLedgerBeforeTheBeat(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(3, 20).withWithdrawals()
	c := start(t, setup{tasks: []*task{k}})
	n := c.Hospitals[0]
	time.Sleep(8 * time.Second) // for the memos of its start
	c.awaitSaved(n, "700")      // after which the next is half a minute away, at least
	before, _ := c.presence(k, 0)
	isSaved := c.withdraw(n, "701")
	time.Sleep(watchFor)
	if after, _ := c.presence(k, 0); isSaved || !proto.Equal(before, after) {
		t.Errorf("the withdrawal is saved: %t, and the ledger has last heard from its hospital at %d, and not %d", isSaved, after.HeardHeight, before.HeardHeight)
	}
}

// F432.
func TestAWithdrawalOutlastsTheMachineUnderTermsThatAllowNone(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(3, 20).withWithdrawals()
	k.file.Noise.Withdrawals = 0
	c := start(t, setup{tasks: []*task{k}})
	c.withdrawWhileRetired(c.Hospitals[0], c.backUpSettings(c.Hospitals[0]))
}

// backUpSettings returns what starts a hospital on today's settings, with no data folder and no list of withdrawals.
func (c *cluster) backUpSettings(n *local.Node) (restore func()) {
	oldSettings, err := os.ReadFile(n.Config())
	ok(c.t, err)
	return func() {
		n.Kill()
		ok(c.t, errors.Join(os.RemoveAll(n.Data()), os.Remove(filepath.Join(n.Folder, n.Name+".withdrawn.txt")), os.WriteFile(n.Config(), oldSettings, 0o600), n.Start()))
	}
}

func (c *cluster) withdrawWhileRetired(n *local.Node, restore func()) {
	n.Stop()
	c.editSettings(n, func(cfg *hospital.Config) { cfg.Challenges[0].Report = new(false) })
	c.succeed("", "hospital", "enrol", "--config", n.Config())
	c.withdraw(n, "700", "701")
	ok(c.t, n.Start())
	c.await(func() error {
		if !c.withdraw(n, "700", "701") {
			return errors.New("the memo of the node's start has yet to save it")
		}
		return nil
	})
	restore()
	c.fail("these records were retired", "hospital", "enrol", "--config", n.Config())
	c.rejoin(n, "sepsis")
	c.fail("2 patients had withdrawn from this hospital", "hospital", "enrol", "--config", n.Config())
}

// F450. Each start renews the memo, as the timer does.
func TestTheMemosOfAHospitalThatCannotReportDoNotEndItsAbsence(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(3, 20).withWithdrawals()
	c := start(t, setup{tasks: []*task{k}})
	n := c.Hospitals[0]
	n.Stop()
	c.submit(k.linear(0))
	var before *wire.Hospital
	c.await(func() (err error) {
		var absent bool
		before, absent = c.presence(k, 0)
		if !absent {
			err = errors.New("it is still awaited")
		}
		return err
	})
	cfg, err := settings.ReadConfig(n.Config())
	ok(t, err)
	ok(t, errors.Join(os.Remove(cfg.Challenges[0].Records), n.Start()))
	c.await(func() error {
		record, _ := c.presence(k, 0)
		if slices.Equal(record.Memo, before.Memo) {
			return errors.New("it has renewed no memo")
		}
		if record.AliveHeight != before.AliveHeight {
			t.Error("the memo has counted as a sign of life")
		}
		return nil
	})
}
