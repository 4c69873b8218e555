package enrolment

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/hospital/history"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// keeperOf returns a keeper on an empty data folder.
func keeperOf(t *testing.T, cfg *settings.Config) *Keeper {
	s := &site.Site{Key: ht.Key, Data: t.TempDir(), Trust: lt.New(4).Trust}
	s.Client = lt.Must(client.New(s.Trust, ht.Key, link.Routes{}))
	s.Verifier = s.Client.Verifier()
	t.Cleanup(s.Close)
	return NewKeeper(s, lt.Must(history.Open(s, true)), cfg, new(wait.Latest[*duties.State]), slog.New(slog.DiscardHandler), nil)
}

const (
	northTop    = "name = 'north'\nkey = 'k'\ntrust = 't'\ndata = 'd'\nallow_unproved_models = true\nallow_exact_counts = true\n"
	sepsisTable = "[[challenge]]\nname = 'sepsis'\nrecords = 'r'\nfinal_records = 'f'\n"
	onlyOwls    = "require_approval = true\napproved_teams = ['owls']\n"
)

func TestAFirstReportWaitsForASurveyUnderANewRequirement(t *testing.T) {
	test, final := form.TestPanel("sepsis"), form.FinalPanel("sepsis")
	for name, c := range map[string]struct {
		before          string
		surveyed, since string // the panel with a report, at the survey and after it
		scores          bool
	}{
		"no report":                  {},
		"only a round of training":   {since: form.TrainingPanel("sepsis")},
		"only another challenge":     {since: form.TestPanel("stroke")},
		"a report before the survey": {surveyed: test, scores: true},
		"a report since":             {since: test, scores: true},
		"a longer list":              {before: "require_approval = true\n", scores: true},
	} {
		path := ht.WriteFile(t, "hospital.toml", northTop+sepsisTable+c.before)
		w := keeperOf(t, lt.Must(settings.ReadConfig(path)))
		w.duties.Set(&duties.State{Record: &wire.Hospital{Duties: []*wire.Duty{{Panel: c.since, Delivered: 1}}}})
		var standings []*standing
		for _, l := range w.listed {
			standings = append(standings, &standing{Listing: l, set: &recordset.Set{Spec: ht.Spec("sepsis")}})
		}
		standings[0].duty = &wire.Duty{Panel: c.surveyed, Delivered: 1}
		w.publish(standings)

		ht.WantError(t, os.WriteFile(path, []byte(northTop+sepsisTable+onlyOwls), 0o600), "")
		lt.Must(w.readSettings())
		check := func(when string) {
			if now, _ := w.Seats.Get(); (now[test] != nil) != c.scores || (now[final] != nil) != c.scores {
				t.Errorf("%s, %s: it has %d seats", name, when, len(now))
			}
		}
		check("with the new settings")
		w.publish(standings)
		check("after a survey that began under the old ones")
	}
}

func TestTheLogCallsASetReadyOnlyWhileItCanReport(t *testing.T) {
	const table = "[[challenge]]\nname = 'sepsis'\nrecords = 'r'\n"
	path := ht.WriteFile(t, "hospital.toml", strings.Replace(northTop, "allow_exact_counts = true\n", "", 1)+table)
	k, log := keeperOf(t, lt.Must(settings.ReadConfig(path))), new(strings.Builder)
	k.log = slog.New(slog.NewTextHandler(log, nil))
	standings := []*standing{{Listing: k.listed[0], set: &recordset.Set{Spec: ht.Spec("sepsis")}, enrolment: new(wire.Enrolment)}}
	k.publish(standings)
	k.sayStandings(standings)
	if said := log.String(); !strings.Contains(said, "not reporting") || strings.Contains(said, Ready) {
		t.Errorf("of a set that is ruled out, it says %s", said)
	}

	log.Reset()
	ht.WantError(t, os.WriteFile(path, []byte(northTop+table), 0o600), "")
	lt.Must(k.readSettings())
	if seats, _ := k.Seats.Get(); len(seats) != 1 || !strings.Contains(log.String(), Ready) {
		t.Errorf("once the set is allowed, it has %d seats and says %s", len(seats), log)
	}
}

func TestATeamThatJoinedWhileApprovalWasLiftedIsNoticed(t *testing.T) {
	r, panel := keeperOf(t, new(settings.Config)).registrar, form.TestPanel("sepsis")
	check := func(required bool) error {
		st := &standing{Listing: settings.Listing{Challenge: "sepsis", Panel: panel, Path: "r", NeedsApproval: required, LiftsApproval: !required}, enrolment: new(wire.Enrolment)}
		st.consent = &wire.Consent{Policy: &wire.Policy{RequiresApproval: true}} // a lifting is posted after its survey
		return r.checkApproval(t.Context(), st, []*standing{st}, false)
	}
	ht.WantError(t, check(true), "")
	ht.WantError(t, check(false), "")
	r.joined.teams[panel] = []string{"larks"}
	ht.WantError(t, check(true), "not on this hospital's list: larks")
}

// No member is ever asked, and the registrar never runs: it may be waiting for them, or reading a large file.
func TestAWithdrawalHoldsWithoutTheLedger(t *testing.T) {
	const (
		top      = "name = 'north'\nkey = 'k'\ntrust = 't'\ndata = 'd'\nallow_unproved_models = true\n"
		table    = "[[challenge]]\nname = 'sepsis'\nrecords = 'r'\n"
		exact    = "allow_exact_counts = true\n"
		training = "[challenge.training]\nrecords = 't'\nallow_exact_sums = true\n"
		anyTeam  = "teams = ['*']\n"
	)
	for name, c := range map[string]struct {
		settings       string
		scores, trains bool
	}{
		"another change":  {top + table + exact + "max_epsilon = 3\n" + training + anyTeam, true, true},
		"a mistake":       {top + "[[chall", false, false},
		"misspelt":        {top + table + exact + "report = False\n" + training + anyTeam, false, false},
		"in UTF-16":       {"\xff\xfe" + strings.Join(strings.Split(top+table+exact, ""), "\x00") + "\x00", true, false},
		"no exact counts": {top + table + training + anyTeam, false, true},
		"no teams":        {top + table + exact + training, true, false},
		"no training":     {top + table + exact, true, false},
		"retired":         {top + table + exact + "report = false\n" + training + anyTeam, false, false},
		"not listed":      {top, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			path := ht.WriteFile(t, "hospital.toml", top+table+exact+training+anyTeam)
			cfg := lt.Must(settings.ReadConfig(path))
			w := keeperOf(t, cfg)
			w.found = Seats{}
			for _, l := range lt.Must(settings.Listings(cfg.Joined())) {
				w.found[l.Panel] = &Seat{Form: form.Form{Spec: ht.Spec("sepsis")}, Policy: l.Policy, Frozen: true}
			}
			w.Seats.Set(w.found)
			w.duties.Set(&duties.State{Record: &wire.Hospital{Duties: []*wire.Duty{{Owed: []uint64{1}}}}})
			go w.ConfirmWhileOwing(t.Context())

			ht.WantError(t, os.WriteFile(path, []byte(c.settings), 0o600), "")
			time.Sleep(lookEvery)
			synctest.Wait()
			now, _ := w.Seats.Get()
			seat := now.Ready(form.TrainingPanel("sepsis"))
			trains := seat != nil && ledger.Objects(seat.Policy, &wire.Job{Team: "owls", Spec: new(wire.JobSpec)}, 0) == ""
			if scores := now.Ready(form.TestPanel("sepsis")) != nil; scores != c.scores || trains != c.trains {
				t.Errorf("%s: it scores: %v; it trains: %v", name, scores, trains)
			}
		})
	}
}

// The file is a pipe, which has the settings for its first reader, and is empty for any other.
func TestAFalseIsNotLostToASaveInPlace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hospital.toml")
	ht.WantError(t, syscall.Mkfifo(path, 0o600), "")
	go func() {
		_ = os.WriteFile(path, []byte(northTop+sepsisTable+"allow_exact_counts = false\n"), 0o600)
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			if pipe, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
				pipe.Close()
			}
		}
	}()
	if lt.Must(settings.ReadConfig(path)).Joined()[0].AllowExactCounts {
		t.Error("exact counts are allowed")
	}
}

func TestReportsGoOnOnceTheSettingsArePutRight(t *testing.T) {
	path := ht.WriteFile(t, "hospital.toml", northTop+sepsisTable)
	k, panel := keeperOf(t, lt.Must(settings.ReadConfig(path))), form.TestPanel("sepsis")
	k.found = Seats{panel: {Form: form.Form{Spec: ht.Spec("sepsis")}, Frozen: true}}
	for _, mistake := range []string{"[[", ""} {
		ht.WantError(t, os.WriteFile(path, []byte(northTop+sepsisTable+mistake), 0o600), "")
		k.ConfirmConsent()
		if seats, _ := k.Seats.Get(); (seats.Ready(panel) != nil) != (mistake == "") {
			t.Errorf("with %q it has %d seats", mistake, len(seats))
		}
	}
}

func TestTheLogCallsNoSetReadyWhileTheSettingsCannotBeRead(t *testing.T) {
	const sound = northTop + "[[challenge]]\nname = 'sepsis'\nrecords = 'r'\n"
	path := ht.WriteFile(t, "hospital.toml", sound)
	k, log := keeperOf(t, lt.Must(settings.ReadConfig(path))), new(strings.Builder)
	k.log = slog.New(slog.NewTextHandler(log, nil))
	ht.WantError(t, os.WriteFile(path, []byte("oops =\n"+sound), 0o600), "")
	_, err := k.readSettings()
	ht.WantError(t, err, "mend that line")
	standings := []*standing{{Listing: k.listed[0], set: &recordset.Set{Spec: ht.Spec("sepsis")}, enrolment: new(wire.Enrolment)}}
	k.publish(standings)
	k.sayStandings(standings)
	if strings.Contains(log.String(), Ready) {
		t.Errorf("with no settings, it says %s", log)
	}

	log.Reset()
	ht.WantError(t, os.WriteFile(path, []byte(sound), 0o600), "")
	lt.Must(k.readSettings())
	if !strings.Contains(log.String(), Ready) {
		t.Errorf("once they are mended, it says %q", log)
	}
}

// W800.
func TestAWithdrawalThatStopsASetAsksNoMemberAtThatMoment(t *testing.T) {
	k := keeperOf(t, lt.Must(settings.ReadConfig(ht.WriteFile(t, "hospital.toml", northTop+"[[challenge]]\nname = 'sepsis'\nrecords = 'r'\nallow_exact_counts = true\nallow_unproved_models = true\n"))))
	l, spec := k.listed[0], ht.Spec("sepsis")
	k.found = Seats{l.Panel: {Form: form.Form{Spec: spec}, Set: recordsettest.Of(t, "sepsis", "1,well", "2,ill"), surveyedUnder: l.Limits}}
	k.withdrawn = []string{"a"}
	k.setSeats()
	if !strings.Contains(k.refusals[l.Panel], "patients who withdraw") {
		t.Fatal(k.refusals)
	}
	if len(k.surveyDue) > 0 {
		t.Error("a survey of the members is due at once")
	}
}

func TestAnotherColumnOfIDsIsReadBeforeAnyoneWithdraws(t *testing.T) {
	k, _ := running(t, "", "")
	if !k.wouldReport() || len(k.surveyDue) > 0 {
		t.Fatalf("it has no seat, or %d surveys are due", len(k.surveyDue))
	}
	lt.Must(0, os.WriteFile(k.configPath, append([]byte("id_column = 'mrn'\n"), lt.Must(os.ReadFile(k.configPath))...), 0o600))
	if !k.wouldReport() || len(k.surveyDue) == 0 {
		t.Errorf("it has lost its seat, or %d surveys are due", len(k.surveyDue))
	}
}
