package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// recover runs the operators' commands, which give up the named members.
func (c *cluster) recover(without ...*local.Node) {
	c.t.Helper()
	var names []string
	for _, n := range without {
		names = append(names, n.Name)
	}
	ok(c.t, c.Recover(c.ctx, &wire.RecoverRequest{Without: names}))
}

// recoverAll is recover for operators who know that no block was lost.
func (c *cluster) recoverAll() {
	c.t.Helper()
	ok(c.t, c.Recover(c.ctx, &wire.RecoverRequest{NothingLost: true}))
}

// awaitStopped waits until a member asks for its operators.
func (c *cluster) awaitStopped(n *local.Node) {
	c.t.Helper()
	c.awaitProblem(n, "tallyboard member recover")
}

func (c *cluster) awaitProblem(n *local.Node, words string) {
	c.t.Helper()
	api := c.recoveryOf(slices.Index(c.Members, n))
	c.await(func() error {
		standing, err := api.GetStanding(c.ctx, new(wire.Empty))
		if err == nil && !strings.Contains(standing.Problem, words) {
			return fmt.Errorf("the problem of %s is %q", n.Name, standing.Problem)
		}
		return err
	})
}

// One member falls behind, two lose their disks, and the only one with every score is out of reach.
func TestTheLedgerStopsUntilOperatorsHaveHeardTheSurvivor(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 5)
		var first member.Config
		c := start(t, setup{tasks: []*task{k}, configure: func(c *local.Consortium, index int, cfg *member.Config) (err error) {
			if index == 0 {
				cfg.Monitor, cfg.Web.Listen = ledgertest.Must(c.ClaimAddress()), ledgertest.Must(c.ClaimAddress())
				first = *cfg
			}
			return nil
		}})
		survivor := c.Members[3]
		c.Members[0].Kill()
		saved := c.submit(k.linear(0))
		c.scoreOver(5, saved)
		survivor.Pause()
		each(c.Members[1:3], (*local.Node).Kill)
		each(c.Members[1:3], c.wipe)
		c.restart(c.Members[0])
		each(c.Members[:3], c.awaitStopped)
		if c.inviteWithin(watchFor) == nil {
			t.Fatal("the ledger went on")
		}
		doctor, _ := c.run("doctor", "--trust", "trust.json")
		for where, said := range map[string]string{"doctor": doctor, "the health check": c.bodyOf(first.Monitor + "/health/ready"), "the board": c.bodyOf(first.Web.Listen)} {
			if !strings.Contains(strings.Join(strings.Fields(said), " "), "tallyboard member recover") {
				t.Errorf("%s says:\n%s", where, said)
			}
		}
		c.await(func() error {
			if plan, _ := c.run("member", "recover", "--config", c.Members[0].Config()); !strings.Contains(plan, survivor.Name+" may still hold") {
				return errors.New(plan)
			}
			return nil
		})

		survivor.Resume()
		c.recoverAll()
		c.scoreOver(5, saved, c.submit(k.linear(1)))
		if len(c.Client.Generation()) != 1 {
			t.Error("the client knows of no recovery")
		}
		c.audit()
	})
}

func (c *cluster) bodyOf(address string) string {
	answer, err := http.Get("http://" + address)
	ok(c.t, err)
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	ok(c.t, err)
	return string(body)
}

// The operators give up the only member that has a ledger, and begin again from empty folders.
func TestARecoveryFromNothingStopsTheSurvivorAndRetiresTheRecords(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 5)
		c := start(t, setup{tasks: []*task{k}, mayStop: true})
		c.scoreOver(5, c.submit(k.linear(0)))
		each(c.nodes(), (*local.Node).Kill)
		survivor := c.Members[3]
		each(c.Members[:3], c.wipe)
		c.awaitProblem(c.Members[0], "no member in reach holds a ledger")
		c.recover(survivor)
		each(c.Members[:3], c.awaitReady)

		for range 2 { // the second time shows that it has kept its ledger
			c.restart(survivor)
			select {
			case stop := <-c.Crashes():
				if !strings.Contains(stop.Error(), "different histories") {
					t.Fatal(stop)
				}
			case <-c.ctx.Done():
				t.Fatal("the survivor runs on")
			}
		}
		c.wipe(survivor)
		c.awaitReady(survivor)

		c.forgetHistory()
		ok(t, errors.Join(c.StartMembers(c.ctx), c.Admit(c.ctx), os.RemoveAll(c.Hospitals[0].Data())))
		c.requireRetired(c.Hospitals[0])
	})
}

// Three snapshots that pass for the originals are more than f faults, so they fork the ledger. The fourth member must not go along.
func TestAMemberWithAnotherHistorySaysSoAndIsNotReady(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}, mayStop: true})
	each(c.Hospitals, (*local.Node).Stop)
	c.awaitRest()
	others, survivor := c.Members[:3], c.Members[3]
	goBack := c.takeSnapshots(others...)
	c.grow(3)
	first := c.Client.Seen()
	c.awaitReady(survivor)
	each(c.Members, (*local.Node).Kill)
	goBack()
	loseWitness(t, others...)
	c.restart(others...)
	c.forgetHistory()
	c.grow(10)

	c.restart(survivor)
	c.awaitLog(others[0], "different histories")
	c.awaitProblem(survivor, "different histories")
	if _, err := c.doors(nil)[3].Read(c.ctx, &wire.ReadRequest{Query: &wire.Query{About: &wire.Query_Lie{}}}); err == nil {
		t.Error("it answers")
	}

	// P80. The others stop too, and the operators can still keep the first history.
	each(others, c.awaitStopped)
	if c.inviteWithin(watchFor) == nil {
		t.Fatal("the others go on")
	}
	each(others, (*local.Node).Kill)
	each(others, c.wipe)
	c.recover()
	c.forgetHistory()
	c.Client.Remember(first)
	c.grow(1)
}

// forgetHistory gives the organiser a client that has seen nothing.
func (c *cluster) forgetHistory() {
	c.Client.Close()
	c.Client = ledgertest.Must(client.New(c.Trust, ledgertest.Must(identity.ReadKey(c.OrganiserKey())), link.Routes{}))
}

// helpToJoin is for a lost disk beside an absent member, which of four is one fault more than f. The ledger must wait,
// and go on with no operator once the absent one has been back for long enough.
func (c *cluster) helpToJoin(wiped, absent *local.Node) {
	c.t.Helper()
	c.awaitStopped(wiped)
	joins := timesInLog(wiped, "has joined the ledger")
	c.restart(absent)
	c.await(func() error {
		return atLeast(joins+1, timesInLog(wiped, "has joined the ledger"), "starts have joined")
	})
	absent.Kill()
}

// awaitPlan waits until the members in reach of one hold the same ledger.
func (c *cluster) awaitPlan(n *local.Node) {
	c.t.Helper()
	c.await(func() error {
		_, err := member.Recover(c.ctx, ledgertest.Must(member.ReadConfig(n.Config())), new(wire.RecoverRequest))
		return err
	})
}

// backUpWhileCollecting stops the members, and backs them up with five of six reports on a score. The sixth hospital is about to report.
func backUpWhileCollecting(t *testing.T) (*cluster, submission) {
	k := newTask("sepsis", 6).withNoise(20, 2)
	c := start(t, setup{tasks: []*task{k}})
	c.Hospitals[5].Pause()
	pending := c.submitAs(0, k.linear(0))
	c.awaitReports(c.Members, pending, 5)
	c.grow(3) // for those to count
	each(c.Members, (*local.Node).Stop)
	for _, n := range c.Members {
		ok(t, os.CopyFS(n.Data()+"-backup", os.DirFS(n.Data())))
	}
	c.Hospitals[5].Resume()
	return c, pending
}

func (c *cluster) recoverFromBackups(sign func()) {
	for _, n := range c.Members {
		ok(c.t, errors.Join(os.RemoveAll(n.Data()), os.Rename(n.Data()+"-backup", n.Data())))
	}
	c.restart(c.Members...)
	sign()
	c.forgetHistory()
}

// loseScore has a score published over six hospitals, and then given up. Another over five would give the sixth away.
func (c *cluster) loseScore(s submission) {
	c.restart(c.Members...)
	c.scoreOver(6, s)
	each(c.nodes(), (*local.Node).Stop)
	c.recoverFromBackups(func() { c.recover() })
}

func TestWhatWasCollectingIsScoredAfterARecoveryThatLostNothing(t *testing.T) {
	c, pending := backUpWhileCollecting(t)
	c.recoverFromBackups(c.recoverAll)
	c.scoreOver(6, pending)
	c.audit()
}

func TestARecoverySumsNoReportFromBeforeIt(t *testing.T) {
	c, pending := backUpWhileCollecting(t)
	c.loseScore(pending)
	c.grow(3)
	view := ledgertest.Must(c.Client.Read(c.ctx, about(pending)))
	if progress := ledgertest.Must(view.Progress(pending.tally)); len(progress.Candidates) > 0 {
		t.Errorf("%d reports from before the recovery still count", len(progress.Candidates))
	}
}

func TestAHospitalThatSawNoLostBlockDoesNotReportAgainOnWhatTheyDecrypted(t *testing.T) {
	c, pending := backUpWhileCollecting(t)
	c.Hospitals[0].Stop()
	c.loseScore(pending)
	c.requireRetired(c.Hospitals[0])
}

// They cannot tell this from a ledger that went on while they were cut off.
func TestRunningHospitalsRetireAPendingScoresChallengeUnlessOperatorsSayThatNothingWasLost(t *testing.T) {
	c, pending := backUpWhileCollecting(t)
	c.recoverFromBackups(func() { c.recover() })
	for _, n := range c.Hospitals {
		c.awaitLog(n, "were retired")
	}
	c.grow(5)
	view := ledgertest.Must(c.Client.Read(c.ctx, about(pending)))
	if progress := ledgertest.Must(view.Progress(pending.tally)); len(progress.Candidates) > 0 {
		t.Errorf("%d hospitals reported again", len(progress.Candidates))
	}
}

func TestOneSignatureFromEachOfAQuorumRecoversALedgerThatWasAtRest(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.awaitRest()
	each(c.Members, (*local.Node).Stop)
	for _, n := range c.Members {
		ok(t, os.CopyFS(n.Data()+"-backup", os.DirFS(n.Data())))
	}
	c.recoverFromBackups(func() {
		for _, n := range c.Members[:3] {
			c.await(func() error {
				_, err := n.SignRecovery(c.ctx, new(wire.RecoverRequest))
				return err
			})
		}
	})
	c.scoreOver(5, c.submit(k.linear(0)))
}
