package enrolment

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	northTop    = "name = 'north'\nkey = 'k'\ntrust = 't'\ndata = 'd'\nallow_unproved_models = true\nallow_exact_counts = true\n"
	sepsisTable = "[[challenge]]\nname = 'sepsis'\nrecords = 'r'\nfinal_records = 'f'\n"
	onlyOwls    = "require_approval = true\napproved_teams = ['owls']\n"
)

func TestAFirstReportWaitsForASurveyUnderANewRequirement(t *testing.T) {
	test, final := ledger.TestPanel("sepsis"), ledger.FinalPanel("sepsis")
	for name, c := range map[string]struct {
		before          string
		surveyed, since string // the panel with a report, at the survey and after it
		scores          bool
	}{
		"no report":                  {},
		"only a round of training":   {since: ledger.TrainingPanel("sepsis")},
		"only another challenge":     {since: ledger.TestPanel("stroke")},
		"a report before the survey": {surveyed: test, scores: true},
		"a report since":             {since: test, scores: true},
		"a longer list":              {before: "require_approval = true\n", scores: true},
	} {
		path := ht.WriteFile(t, "hospital.toml", northTop+sepsisTable+c.before)
		w := watcherOf(t, lt.Must(settings.ReadConfig(path)))
		w.duties.Set(&duties.State{Record: &wire.Hospital{Duties: []*wire.Duty{{Panel: c.since, Delivered: 1}}}})
		var standings []*standing
		for _, l := range lt.Must(settings.Listings(w.listed)) {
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

func TestATeamThatJoinedWhileApprovalWasLiftedIsNoticed(t *testing.T) {
	r, panel := newRegistrar(new(site.Site), nil, new(settings.Config), nil), ledger.TestPanel("sepsis")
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

func TestAnEnrolmentIsGivenUpIfTheSettingsChange(t *testing.T) {
	for text, want := range map[string]string{
		northTop:                             "the settings have changed",
		northTop + sepsisTable + onlyOwls:    "the settings have changed",
		northTop + sepsisTable + "# a note.": "",
		northTop + "[[chall":                 "",
	} {
		synctest.Test(t, func(t *testing.T) {
			path := ht.WriteFile(t, "hospital.toml", northTop+sepsisTable)
			w := watcherOf(t, lt.Must(settings.ReadConfig(path)))
			st := &standing{Listing: settings.Listing{Panel: ledger.TestPanel("sepsis"), Path: ht.WriteFile(t, "records.csv", "x,y\n1,well\n")}}
			w.registrar.files[st.Panel] = recordsFile{stamp: stampOf(st.Path)}
			time.AfterFunc(time.Second, func() { ht.WantError(t, os.WriteFile(path, []byte(text), 0o600), "") })
			ht.WantError(t, w.registrar.awaitStill(t.Context(), st, stillFor), want)

			// The next try goes by the last good settings, even if the file has a mistake by then.
			ht.WantError(t, os.WriteFile(path, []byte("[[chall"), 0o600), "")
			w.log = slog.New(slog.DiscardHandler)
			w.look()
			ht.WantError(t, w.registrar.awaitStill(t.Context(), st, 0), "")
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

// R280: each try at a list that the ledger refuses leads to a survey, which sets the seats.
func TestAListThatIsRefusedIsNotTriedWithoutAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, tries := &Watcher{Seats: new(wait.Latest[Seats])}, 0
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		w.atEachChange(ctx, func() bool {
			tries++
			time.Sleep(time.Millisecond)
			w.Seats.Set(Seats{})
			return false
		})
		if tries < 10 || tries > 60 {
			t.Errorf("it tried %d times in a minute", tries)
		}
	})
}

// P280: an enrolment may post the list that came between.
func TestAListThatIsPutBackAfterAFailedTryIsPostedToo(t *testing.T) {
	path := ht.WriteFile(t, "hospital.toml", northTop+sepsisTable+onlyOwls)
	cfg := lt.Must(settings.ReadConfig(path))
	w := watcherOf(t, cfg)
	ended, end := context.WithCancel(t.Context())
	end() // so that each try fails
	handled := maps.Clone(w.registrar.atStart)
	for _, list := range []string{"require_approval = true\napproved_teams = ['larks', 'owls']\n", onlyOwls} {
		ht.WantError(t, os.WriteFile(path, []byte(northTop+sepsisTable+list), 0o600), "")
		lt.Must(w.readSettings())
		if w.postNewLists(ended, handled) {
			t.Errorf("it did not try to post %q", list)
		}
	}
}
