package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The members' backups are older than the challenge "lost", so the new history has never heard of it. Each hospital was
// stopped before the disaster, and then follows the new history with other settings.
func TestNoSettingsLetAHospitalSpendItsRecordsAgainAfterAFork(t *testing.T) {
	old, lost, next := newTask("sepsis", 5), newTask("lost", 5), newTask("next", 5)
	c := start(t, setup{tasks: []*task{old}})
	backupOf := func(n *local.Node) string { return filepath.Join(n.Folder, "backup") }
	each(c.Members, (*local.Node).Stop)
	for _, n := range c.Members {
		ok(t, os.CopyFS(backupOf(n), os.DirFS(n.Data())))
	}
	c.restart(c.Members...)

	entry := func(h int, name string, records *task, report *bool) hospital.Challenge {
		path := filepath.Join(c.Hospitals[h].Folder, records.file.Name+"-records.csv")
		if _, err := os.Stat(path); err != nil {
			ok(t, records.sets[h].Save(path))
		}
		return hospital.Challenge{Name: name, Records: path, Report: report}
	}
	list := func(h int, challenges ...hospital.Challenge) *hospital.Config {
		cfg, err := settings.ReadConfig(c.Hospitals[h].Config())
		ok(t, err)
		cfg.Challenges, cfg.AllowExactCounts, cfg.AllowUnprovedModels = challenges, true, true
		ok(t, cfg.Write(c.Hospitals[h].Config()))
		return cfg
	}
	c.admitFile(lost.file)
	for h := range c.Hospitals {
		list(h, entry(h, "sepsis", old, nil), entry(h, "lost", lost, nil))
	}
	ok(t, c.Enrol(c.ctx, c.Hospitals...))
	c.await(func() error {
		_, panel, err := c.Client.Challenge(c.ctx, "lost")
		ok(t, err)
		return atLeast(5, len(panel.Seats), "hospitals have enrolled")
	})
	ok(t, c.Client.Invite(c.ctx, "lost", c.Teams[0].Key.TeamCard(c.Teams[0].Name)))
	ok(t, c.Client.Open(c.ctx, "lost"))
	c.scoreOver(5, c.submitAs(0, old.linear(0)), c.submitAs(0, lost.linear(0)))

	each(c.Hospitals, (*local.Node).Stop)
	each(c.Members, (*local.Node).Kill)
	for _, n := range c.Members {
		ok(t, os.RemoveAll(n.Data()))
		ok(t, os.Rename(backupOf(n), n.Data()))
	}
	ok(t, os.RemoveAll(filepath.Join(c.Dir, "home")))
	c.restart(c.Members...)
	c.recover()
	c.admitFile(next.file)

	yes, no := new(true), new(false)
	wantSeats := func(why string, cfg *hospital.Config, refusal string, want ...string) {
		t.Helper()
		enrolments, err := enrolment.Enrol(c.ctx, cfg, local.Fingerprints(c.ctx, cfg), func(*enrolment.Exposure) {})
		var got []string
		for _, e := range enrolments {
			got = append(got, e.Challenge)
		}
		if !slices.Equal(got, want) || (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("%s, a hospital is ready for %v, with the error %v", why, got, err)
		}
	}
	follow := func(h int, meetsTheFork bool, challenges ...hospital.Challenge) *hospital.Config {
		cfg := list(h, challenges...)
		if meetsTheFork {
			if _, err := enrolment.Enrol(c.ctx, cfg, local.Fingerprints(c.ctx, cfg), nil); wire.ReasonOf(err) != wire.Reason_REASON_FORK {
				t.Fatalf("hospital %d met no fork: %v", h, err)
			}
		}
		ok(t, os.Remove(filepath.Join(c.Hospitals[h].Data(), "seen")))
		return cfg
	}
	wantSeats("having only been told of the fork", follow(0, false, entry(0, "sepsis", old, nil)), "were retired")
	wantSeats("with report = true from before", follow(1, true, entry(1, "sepsis", old, yes)), "were retired")
	wantSeats("with that line taken out", list(1, entry(1, "sepsis", old, nil)), "were retired")
	wantSeats("with that line written anew", list(1, entry(1, "sepsis", old, yes)), "were retired")
	ok(t, c.Hospitals[1].Start())
	c.rejoin(c.Hospitals[1], "sepsis")
	c.Hospitals[1].Stop()
	wantSeats("having rejoined", list(1, entry(1, "sepsis", old, nil)), "", "sepsis")
	wantSeats("with the lost records for the next challenge",
		follow(2, true, entry(2, "sepsis", old, no), entry(2, "lost", lost, no), entry(2, "next", lost, nil)), "shares records")
	wantSeats("with those, and the lost challenge left out", follow(3, true, entry(3, "sepsis", old, no), entry(3, "next", lost, nil)), "cannot check")
	wantSeats("with those, and others listed in their place",
		list(3, entry(3, "sepsis", old, no), entry(3, "lost", next, no), entry(3, "next", lost, nil)), "cannot check")
	wantSeats("following the guide", follow(4, true, entry(4, "sepsis", old, no), entry(4, "lost", lost, no), entry(4, "next", next, nil)), "", "next")
}
