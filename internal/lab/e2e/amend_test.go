package e2e

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAChallengeIsAmendedAndThenWithdrawn(t *testing.T) {
	k := newTask("sepsis", 5)
	closes := time.Now().Add(48 * time.Hour).Truncate(time.Second).UTC()
	k.file.Closes, k.file.Final, k.file.MaxModelBytes = &challenge.Time{Time: closes}, new(false), uint32(len(k.linear(0).file)+8)
	c := start(t, setup{tasks: []*task{k}})
	amend := func(flags ...string) {
		for i, words := range []string{"1 of 2 approvals", "amended"} {
			c.succeed(words, slices.Concat([]string{"member", "amend", "sepsis", "--config", c.Members[i].Config()}, flags)...)
		}
	}
	first := c.submit(k.linear(0))
	before := c.score(first).Score

	// A longer description makes a larger file of the same model.
	large := k.linear(1)
	large.file = append(large.file, append([]byte{0x32, 100}, strings.Repeat("x", 100)...)...)
	if _, err := c.Client.Submit(c.ctx, c.Teams[0].Key, "sepsis", large.file, ""); wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL {
		t.Fatalf("a model over the limit gave %v", err)
	}
	for flag, value := range map[string]string{"--closes": closes.Add(-time.Hour).Format(time.RFC3339), "--max-model-bytes": "10"} {
		if out, code := c.run("member", "amend", "sepsis", "--config", c.Members[0].Config(), flag, value); code != 1 || !strings.Contains(out, "can only be") {
			t.Errorf("%s %s gave status %d and: %s", flag, value, code, out)
		}
	}
	later := closes.Add(240 * time.Hour)
	amend("--closes", later.Format(time.RFC3339), "--max-model-bytes", "100000", "--contact", "ask@example.org")
	c.succeed("ask@example.org", "challenge", "show", "sepsis", "--trust", "trust.json")
	view, err := c.Client.Consortium(c.ctx)
	ok(t, err)
	if agenda, _ := view.Agenda(); len(agenda.Timetable) != 1 || agenda.Timetable[0].DueMs != later.UnixMilli() {
		t.Errorf("the timetable is %v", agenda.Timetable)
	}
	c.scoreOver(5, c.submit(large)) // by hospitals that read the terms before the amendment

	// What is saved at the withdrawal is still scored.
	c.Hospitals[0].Pause()
	last := c.submit(k.linear(2))
	amend("--withdraw-challenge")
	c.Hospitals[0].Resume()
	c.scoreOver(5, last)
	if _, err := c.Client.Submit(c.ctx, c.Teams[0].Key, "sepsis", k.linear(3).file, ""); wire.ReasonOf(err) != wire.Reason_REASON_CLOSED {
		t.Errorf("a submission after the withdrawal gave %v", err)
	}
	if after := c.score(first).Score; !reflect.DeepEqual(before, after) {
		t.Errorf("a score changed from %+v to %+v", before, after)
	}
	c.audit()
}

func TestAHospitalApprovesTeamsAndSeesItsOwnResults(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(3, 20)
	c := start(t, setup{tasks: []*task{k}})
	strict := c.Hospitals[0]
	approve := func(revision uint32, teams ...string) {
		cfg, err := settings.ReadConfig(strict.Config())
		ok(t, err)
		cfg.Challenges[0].RequireApproval, cfg.Challenges[0].ApprovedTeams = true, teams
		ok(t, cfg.Write(strict.Config()))
		ok(t, c.Enrol(c.ctx, strict))
		c.await(func() error {
			view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: strict.Name}})
			ok(t, err)
			consent, _ := view.Consent(form.TestPanel("sepsis"), strict.Name)
			return atLeast(int(revision), int(consent.GetRevision()), "policies were posted")
		})
	}
	approve(1, c.Teams[0].Name)
	if _, err := c.Client.Submit(c.ctx, c.Teams[1].Key, "sepsis", k.linear(0).file, ""); wire.ReasonOf(err) != wire.Reason_REASON_NOT_ALLOWED {
		t.Errorf("a team without approval gave %v", err)
	}
	s := c.submit(k.linear(0))
	c.scoreOver(5, s)
	// A team that has joined needs no approval, and its scores still cover the hospital.
	approve(2)
	c.scoreOver(5, c.submit(k.linear(1)))

	out, code := c.run("hospital", "results", fmt.Sprint(s.tally), "--config", strict.Config(), "--json")
	var results []hospital.OwnResult
	if err := json.Unmarshal([]byte(out), &results); code != 0 || err != nil || len(results) != 1 {
		t.Fatalf("got status %d and: %s", code, out)
	}
	want := [][]uint64{{0, 0}, {0, 0}}
	for i, label := range k.sets[0].Labels {
		class, _ := s.predict(0, i)
		want[label][class]++
	}
	if !reflect.DeepEqual(results[0].Matrix, want) {
		t.Errorf("the hospital's own matrix is %v, want %v", results[0].Matrix, want)
	}
	c.succeed("Do not let them leave", "hospital", "results", "--board", "sepsis", "--config", strict.Config())
}
