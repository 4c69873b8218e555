package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// approveOnly writes a hospital's list of teams for its first challenge.
func (c *cluster) approveOnly(n *local.Node, teams ...local.Team) {
	c.t.Helper()
	cfg, err := hospital.ReadConfig(n.Config())
	ok(c.t, err)
	cfg.Challenges[0].RequireApproval, cfg.Challenges[0].ApprovedTeams = true, nil
	for _, team := range teams {
		cfg.Challenges[0].ApprovedTeams = append(cfg.Challenges[0].ApprovedTeams, team.Name)
	}
	ok(c.t, cfg.Write(n.Config()))
}

// dieBeforeTheList leaves what a node leaves that dies between its enrolment and its policy. Its settings approve only the second team.
func dieBeforeTheList(t *testing.T) (*cluster, *task, *local.Node) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	strict := c.Hospitals[4]
	strict.Kill()
	c.approveOnly(strict, c.Teams[1])
	return c, k, strict
}

func TestAHospitalThatDiedBeforeItPostedItsListReportsForNoOtherTeam(t *testing.T) {
	c, k, strict := dieBeforeTheList(t)
	s := c.submitAs(0, k.linear(0))
	c.restart(strict)
	c.fail("not on this hospital's list: "+c.Teams[0].Name+";", "hospital", "enrol", "--config", strict.Config())
	if t.Failed() {
		return
	}
	c.awaitLog(strict, "not on this hospital's list")
	c.held(s, "4 of 5 hospitals")

	c.approveOnly(strict, c.Teams[:2]...)
	c.scoreOver(5, s)
}

func TestATeamIsRefusedThoughAHospitalDiedBeforeItPostedItsList(t *testing.T) {
	if bugtest.StillOpen(t, "S197") {
		return
	}
	c, k, _ := dieBeforeTheList(t)
	c.isRefused(0, k.linear(0))
}

func TestALatecomerDoesNotEnrolBesideATeamThatItHasNotListed(t *testing.T) {
	k := newTask("sepsis", 5)
	c := layOut(t, setup{tasks: []*task{k}})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.enrolUpTo(4)
	ok(t, c.Invite(c.ctx))
	ok(t, c.Client.Open(c.ctx, "sepsis"))
	saved := []submission{c.submitAs(1, k.linear(0)), c.submitAs(0, k.linear(1))}

	late := c.Hospitals[4]
	c.approveOnly(late, c.Teams[1])
	for _, command := range []string{"check", "enrol"} {
		c.fail("not on this hospital's list: "+c.Teams[0].Name+";", "hospital", command, "--config", late.Config())
	}
	if _, panel, err := c.Client.Challenge(c.ctx, "sepsis"); err != nil || len(panel.Seats) != 4 {
		t.Fatalf("the panel is %v: %v", panel, err)
	}

	c.approveOnly(late, c.Teams[:2]...)
	c.succeed("sepsis", "hospital", "enrol", "--config", late.Config())
	c.restart(late)
	c.scoreOver(5, saved...)

	// Once it has reported, a shorter list changes nothing, even at a start.
	late.Kill()
	c.approveOnly(late)
	c.restart(late)
	c.scoreOver(5, c.submitAs(0, k.linear(2)))
}

func TestApprovalIsNotDroppedForWantOfATestSet(t *testing.T) {
	public, blind := newTask("sepsis", 1), newTask("sepsis-final", 1)
	c := layOut(t, setup{hospitals: 1})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.giveFinalRecords(public, blind)
	public.file.Closes, public.file.Final = &challenge.Time{Time: time.Now().Add(time.Hour)}, new(true)
	c.admitFile(public.file)

	n := c.Hospitals[0]
	c.approveOnly(n, c.Teams[1])
	cfg, err := hospital.ReadConfig(n.Config())
	ok(t, err)
	cfg.AllowUnprovedModels, cfg.Challenges[0].Records = true, ""
	ok(t, cfg.Write(n.Config()))
	c.fail("require_approval = true needs a test set", "hospital", "enrol", "--config", n.Config())

	cfg.Challenges[0].Records = filepath.Join(n.Folder, "test.csv")
	ok(t, cfg.Write(n.Config()))
	c.succeed("final", "hospital", "enrol", "--config", n.Config())
}

// The challenge opens and a team joins after the hospital has looked, and before it enrols.
func TestALatecomerLooksForTeamsAgainJustBeforeItEnrols(t *testing.T) {
	k := newTask("sepsis", 5)
	c := layOut(t, setup{tasks: []*task{k}})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.enrolUpTo(4)
	ok(t, c.Invite(c.ctx))

	late := c.Hospitals[4]
	c.approveOnly(late, c.Teams[1])
	cfg, err := hospital.ReadConfig(late.Config())
	ok(t, err)
	_, err = hospital.Enrol(c.ctx, cfg, func(*hospital.Exposure) {
		ok(t, c.Client.Open(c.ctx, "sepsis"))
		c.submitAs(0, k.linear(0))
	})
	if err == nil || !strings.Contains(err.Error(), "not on this hospital's list") {
		t.Errorf("enrolling gave %v", err)
	}
	if _, panel, err := c.Client.Challenge(c.ctx, "sepsis"); err != nil || len(panel.Seats) != 4 {
		t.Fatalf("the panel has %d seats: %v", len(panel.GetSeats()), err)
	}
}

func (c *cluster) isRefused(team int, m *model) {
	c.t.Helper()
	if _, err := c.Client.Submit(c.ctx, c.Teams[team].Key, "sepsis", m.file, ""); wire.ReasonOf(err) != wire.Reason_REASON_NOT_ALLOWED {
		c.t.Errorf("a team without approval gave %v", err)
	}
}

// Two files are pipes. The first shows that the node has begun to read, and the second keeps it for as long as a large file would.
func TestANewListOfTeamsDoesNotWaitForALargeFile(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k, newTask("stroke", 5)}})
	strict := c.Hospitals[4]
	c.scoreOver(5, c.submitAs(1, k.linear(0)))

	cfg, err := hospital.ReadConfig(strict.Config())
	ok(t, err)
	pipeOf := func(name string) string { return filepath.Join(strict.Folder, name+"-pipe.csv") }
	for _, name := range []string{"sepsis", "stroke"} {
		ok(t, syscall.Mkfifo(pipeOf(name), 0o600))
		cfg.AddTraining(name, hospital.Training{Records: pipeOf(name)})
	}
	cfg.Challenges[0].RequireApproval, cfg.Challenges[0].ApprovedTeams = true, []string{c.Teams[0].Name}
	ok(t, cfg.Write(strict.Config()))
	letPass := func(name string) {
		c.await(func() error {
			pipe, err := os.OpenFile(pipeOf(name), os.O_WRONLY|syscall.O_NONBLOCK, 0)
			if err != nil {
				return err
			}
			return errors.Join(os.Remove(pipeOf(name)), pipe.Close())
		})
	}
	letPass("sepsis")

	c.approveOnly(strict, c.Teams[2])
	posted := func() *wire.Consent {
		view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: strict.Name}})
		ok(t, err)
		consent, err := view.Consent(ledger.TestPanel("sepsis"), strict.Name)
		ok(t, err)
		return consent
	}
	c.await(func() error {
		if teams := posted().GetPolicy().GetTeams(); !slices.Equal(teams, []string{c.Teams[2].Name}) {
			return fmt.Errorf("the ledger's list is %v", teams)
		}
		return nil
	})
	c.isRefused(0, k.linear(1))
	c.scoreOver(5, c.submitAs(1, k.linear(2)))

	// The reading ends, under the settings of its start. Those must not let the first team in.
	revision := posted().Revision
	letPass("stroke")
	c.awaitLog(strict, "not reporting")
	if now := posted(); now.Revision != revision {
		t.Errorf("the ledger's list became %v", now)
	}
}

func TestATeamIsRefusedThoughAHospitalCannotPostItsNewList(t *testing.T) {
	if bugtest.StillOpen(t, "S220") {
		return
	}
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	strict := c.Hospitals[4]
	strict.Pause()
	defer strict.Resume()
	c.approveOnly(strict, c.Teams[1])
	c.isRefused(0, k.linear(0))
}

// S222: just before the enrolment, another file becomes a pipe, which keeps the next survey for as long as a large file would.
func TestAFirstListOfTeamsDoesNotWaitForALargeFile(t *testing.T) {
	c := layOut(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	strict := c.Hospitals[4]
	c.approveOnly(strict, c.Teams[1])
	cfg, err := hospital.ReadConfig(strict.Config())
	ok(t, err)
	path := filepath.Join(strict.Folder, "pipe.csv")
	cfg.AddTraining("sepsis", hospital.Training{Records: path})
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = hospital.Enrol(c.ctx, cfg, func(*hospital.Exposure) { _ = syscall.Mkfifo(path, 0o600) })
	}()
	var pipe *os.File
	c.await(func() (err error) {
		pipe, err = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0) // which fails until the survey reads it
		return err
	})
	view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: strict.Name}})
	ok(t, errors.Join(err, os.Remove(path), pipe.Close()))
	<-ended
	if consent, err := view.Consent(ledger.TestPanel("sepsis"), strict.Name); !consent.GetPolicy().GetRequiresApproval() {
		t.Errorf("during the survey the ledger had %v: %v", consent, err)
	}
}

// P280: a pipe keeps the node's survey, and a command enrols the set meanwhile, under the settings from before the list.
func TestAListThatIsSavedBeforeItsSetIsEnrolledDoesNotWaitForALargeFile(t *testing.T) {
	c := layOut(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	strict := c.Hospitals[4]
	earlier, errEarlier := hospital.ReadConfig(strict.Config())
	cfg, err := hospital.ReadConfig(strict.Config())
	path := filepath.Join(strict.Folder, "pipe.csv")
	ok(t, errors.Join(errEarlier, err, syscall.Mkfifo(path, 0o600)))
	cfg.AddTraining("sepsis", hospital.Training{Records: path})
	ok(t, cfg.Write(strict.Config()))
	ok(t, strict.Start())
	c.awaitLog(strict, "hospital started")
	defer func() {
		if pipe, err := os.OpenFile(path, os.O_RDWR, 0); err == nil { // which lets the survey go on
			ok(t, errors.Join(os.Remove(path), pipe.Close()))
		}
	}()

	c.approveOnly(strict, c.Teams[1])
	time.Sleep(5 * time.Second) // for the node to see the list first; if it is slower, this test only shows less
	_, err = hospital.Enrol(c.ctx, earlier, func(*hospital.Exposure) {})
	ok(t, err)
	c.await(func() error {
		view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: strict.Name}})
		ok(t, err)
		if consent, _ := view.Consent(ledger.TestPanel("sepsis"), strict.Name); !consent.GetPolicy().GetRequiresApproval() {
			return errors.New("the ledger has no list")
		}
		return nil
	})
}
