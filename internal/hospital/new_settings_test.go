package hospital

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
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
		path := writeFile(t, "hospital.toml", northTop+sepsisTable+c.before)
		h := &hospital{site: &site{data: t.TempDir(), trust: new(identity.Trust)}, seats: new(latest[seats]), duties: new(latest[*duties])}
		h.duties.set(&duties{record: &wire.Hospital{Duties: []*wire.Duty{{Panel: c.since, Delivered: 1}}}})
		w := newWatcher(h, must(ReadConfig(path)))
		var standings []*standing
		for _, l := range must(listings(w.listed)) {
			standings = append(standings, &standing{listing: l, set: &recordSet{spec: testSpec("sepsis")}})
		}
		standings[0].duty = &wire.Duty{Panel: c.surveyed, Delivered: 1}
		w.publish(standings)

		wantError(t, os.WriteFile(path, []byte(northTop+sepsisTable+onlyOwls), 0o600), "")
		must(w.readSettings())
		check := func(when string) {
			if now, _ := h.seats.get(); (now[test] != nil) != c.scores || (now[final] != nil) != c.scores {
				t.Errorf("%s, %s: it has %d seats", name, when, len(now))
			}
		}
		check("with the new settings")
		w.publish(standings)
		check("after a survey that began under the old ones")
	}
}

func TestATeamThatJoinedWhileApprovalWasLiftedIsNoticed(t *testing.T) {
	r, panel := newRegistrar(new(site), 1, nil), ledger.TestPanel("sepsis")
	check := func(required bool) error {
		st := &standing{listing: listing{challenge: "sepsis", panel: panel, path: "r", needsApproval: required, liftsApproval: !required}, enrolment: new(wire.Enrolment)}
		st.consent = &wire.Consent{Policy: &wire.Policy{RequiresApproval: true}} // a lifting is posted after its survey
		return r.checkApproval(t.Context(), st, []*standing{st}, false)
	}
	wantError(t, check(true), "")
	wantError(t, check(false), "")
	r.joined.teams[panel] = []string{"larks"}
	wantError(t, check(true), "not on this hospital's list: larks")
}

func TestAnEnrolmentIsGivenUpIfTheSettingsChange(t *testing.T) {
	for settings, want := range map[string]string{
		northTop:                             "the settings have changed",
		northTop + sepsisTable + onlyOwls:    "the settings have changed",
		northTop + sepsisTable + "# a note.": "",
		northTop + "[[chall":                 "",
	} {
		synctest.Test(t, func(t *testing.T) {
			path := writeFile(t, "hospital.toml", northTop+sepsisTable)
			w := newWatcher(&hospital{seats: new(latest[seats])}, must(ReadConfig(path)))
			st := &standing{listing: listing{panel: ledger.TestPanel("sepsis"), path: writeFile(t, "records.csv", "x,y\n1,well\n")}}
			w.registrar.files[st.panel] = recordsFile{stamp: stampOf(st.path)}
			time.AfterFunc(time.Second, func() { wantError(t, os.WriteFile(path, []byte(settings), 0o600), "") })
			wantError(t, w.registrar.awaitStill(t.Context(), st, stillFor), want)

			// The next try goes by the last good settings, even if the file has a mistake by then.
			wantError(t, os.WriteFile(path, []byte("[[chall"), 0o600), "")
			w.log = slog.New(slog.DiscardHandler)
			w.look()
			wantError(t, w.registrar.awaitStill(t.Context(), st, 0), "")
		})
	}
}

// The file is a pipe, which has the settings for its first reader, and is empty for any other.
func TestAFalseIsNotLostToASaveInPlace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hospital.toml")
	wantError(t, syscall.Mkfifo(path, 0o600), "")
	go func() {
		_ = os.WriteFile(path, []byte(northTop+sepsisTable+"allow_exact_counts = false\n"), 0o600)
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			if pipe, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
				pipe.Close()
			}
		}
	}()
	if must(ReadConfig(path)).joined()[0].AllowExactCounts {
		t.Error("exact counts are allowed")
	}
}

// R280: each try at a list that the ledger refuses leads to a survey, which sets the seats.
func TestAListThatIsRefusedIsNotTriedWithoutAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, tries := &watcher{hospital: &hospital{seats: new(latest[seats])}}, 0
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		w.atEachChange(ctx, func() bool {
			tries++
			time.Sleep(time.Millisecond)
			w.seats.set(seats{})
			return false
		})
		if tries < 10 || tries > 60 {
			t.Errorf("it tried %d times in a minute", tries)
		}
	})
}

// P280: an enrolment may post the list that came between.
func TestAListThatIsPutBackAfterAFailedTryIsPostedToo(t *testing.T) {
	path := writeFile(t, "hospital.toml", northTop+sepsisTable+onlyOwls)
	cfg := must(ReadConfig(path))
	trust := must(identity.NewTrust(&wire.Genesis{Name: "solo", Threshold: 1, Members: []*wire.Card{identity.NewKey().MemberCard("first", "localhost:1", "localhost:2")}}))
	wantError(t, errors.Join(trust.Write(cfg.Trust), testKey.Write(cfg.Key), os.Mkdir(cfg.Data, 0o700)), "")
	w := newWatcher(&hospital{site: must(openSite(cfg)), seats: new(latest[seats])}, cfg)
	defer w.close()
	ended, end := context.WithCancel(t.Context())
	end() // so that each try fails
	handled := maps.Clone(w.registrar.atStart)
	for _, list := range []string{"require_approval = true\napproved_teams = ['larks', 'owls']\n", onlyOwls} {
		wantError(t, os.WriteFile(path, []byte(northTop+sepsisTable+list), 0o600), "")
		must(w.readSettings())
		if w.postNewLists(ended, handled) {
			t.Errorf("it did not try to post %q", list)
		}
	}
}
