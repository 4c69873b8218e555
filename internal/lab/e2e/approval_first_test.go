package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// approveOnly writes a hospital's list of teams for its first challenge.
func (c *cluster) approveOnly(n *local.Node, teams ...local.Team) {
	c.t.Helper()
	cfg, err := settings.ReadConfig(n.Config())
	ok(c.t, err)
	cfg.Challenges[0].RequireApproval, cfg.Challenges[0].ApprovedTeams = true, nil
	for _, team := range teams {
		cfg.Challenges[0].ApprovedTeams = append(cfg.Challenges[0].ApprovedTeams, team.Name)
	}
	ok(c.t, cfg.Write(n.Config()))
}

func TestAHospitalThatPostsItsListLateReportsForNoOtherTeam(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	strict := c.Hospitals[4]
	strict.Kill()
	c.approveOnly(strict, c.Teams[1])
	s := c.submitAs(0, k.linear(0))
	c.restart(strict)
	c.fail("not on this hospital's list: "+c.Teams[0].Name+";", "hospital", "enrol", "--config", strict.Config(), c.accepting(strict))
	if t.Failed() {
		return
	}
	c.awaitLog(strict, "not on this hospital's list")
	c.held(s, "4 of 5 hospitals")

	c.approveOnly(strict, c.Teams[:2]...)
	ok(t, c.Enrol(c.ctx, strict))
	c.scoreOver(5, s)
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
	c.succeed("sepsis", "hospital", "enrol", "--config", late.Config(), c.accepting(late))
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
	cfg, err := settings.ReadConfig(n.Config())
	ok(t, err)
	cfg.AllowUnprovedModels, cfg.Challenges[0].Records = true, ""
	ok(t, cfg.Write(n.Config()))
	c.fail("require_approval = true needs a test set", "hospital", "enrol", "--config", n.Config(), c.accepting(n))

	cfg.Challenges[0].Records = filepath.Join(n.Folder, "test.csv")
	ok(t, cfg.Write(n.Config()))
	c.succeed("final", "hospital", "enrol", "--config", n.Config(), c.accepting(n))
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
	cfg, err := settings.ReadConfig(late.Config())
	ok(t, err)
	_, err = enrolment.Enrol(c.ctx, cfg, local.Fingerprints(c.ctx, cfg), func(*enrolment.Exposure) {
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

// S222: just before the enrolment, another file becomes a pipe, which keeps the next survey for as long as a large file would.
func TestAFirstListOfTeamsDoesNotWaitForALargeFile(t *testing.T) {
	c := layOut(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	strict := c.Hospitals[4]
	c.approveOnly(strict, c.Teams[1])
	cfg, err := settings.ReadConfig(strict.Config())
	ok(t, err)
	path := filepath.Join(strict.Folder, "pipe.csv")
	cfg.AddTraining("sepsis", hospital.Training{Records: path})
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = enrolment.Enrol(c.ctx, cfg, local.Fingerprints(c.ctx, cfg), func(*enrolment.Exposure) { _ = syscall.Mkfifo(path, 0o600) })
	}()
	var pipe *os.File
	c.await(func() (err error) {
		pipe, err = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0) // which fails until the survey reads it
		return err
	})
	view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: strict.Name}})
	ok(t, errors.Join(err, os.Remove(path), pipe.Close()))
	<-ended
	if consent, err := view.Consent(form.TestPanel("sepsis"), strict.Name); !consent.GetPolicy().GetRequiresApproval() {
		t.Errorf("during the survey the ledger had %v: %v", consent, err)
	}
}
