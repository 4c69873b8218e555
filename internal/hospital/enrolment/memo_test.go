package enrolment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// K2.
func TestARestoredMachineReportsNothingUntilItHasEveryWithdrawalAgain(t *testing.T) {
	const table = "[[challenge]]\nname = 'sepsis'\ntraining.records = 't'\n"
	panel := form.TrainingPanel("sepsis")
	set := lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", patients("", 0)), panel, ht.Spec("sepsis")))
	lost := keeperOf(t, new(settings.Config)).registrar
	record := &wire.Hospital{Duties: []*wire.Duty{{Panel: form.TestPanel("stroke")}, {Panel: panel}}}
	kept := lost.nextMemo(memo{}, record, draft{withdrawn: []string{"7", "8"}})
	for name, c := range map[string]struct {
		list, top, line             string
		hadLeft, lineIsOld, reports bool
	}{
		"no list":                   {},
		"an older list":             {list: "7"},
		"as many, and others":       {list: "7 9"},
		"the same":                  {list: "7 8", reports: true},
		"all again, among others":   {list: "x 08 y 7 8", reports: true},
		"overruled":                 {list: "7", top: fmt.Sprintf("withdrawn_replaces = '%x'\n", kept.Digest[:4]), reports: true},
		"overruled at another time": {list: "7", top: "withdrawn_replaces = '0123abcd'\n"},
		"it had left":               {list: "7 8", hadLeft: true},
		"an older report = true":    {list: "7 8", hadLeft: true, line: "report = true", lineIsOld: true},
		"and joins again":           {list: "7 8", hadLeft: true, line: "report = true", reports: true},
	} {
		last := lost.nextMemo(kept, record, draft{withdrawn: []string{"7", "8"}, leaves: map[string]bool{"sepsis": c.hadLeft}})
		record.Memo = last.seal(lost.site)
		cfg := lt.Must(settings.ReadConfig(ht.WriteFile(t, "hospital.toml", northTop+table)))
		k := keeperOf(t, cfg)
		k.registrar.site.Trust = lost.site.Trust
		k.registrar.memo = lt.Must(k.registrar.heedMemo(record, 9))
		if !c.lineIsOld {
			k.registrar.memory.IsRetired(k.listed[0], k.listed)
		}
		ht.WantError(t, os.WriteFile(cfg.Path, []byte(c.top+northTop+table+c.line), 0o600), "")
		surveyAlone(t, k, map[string]*recordset.Set{panel: set})
		ht.WantError(t, cfg.WriteWithdrawn(strings.Fields(c.list)), "")
		k.ConfirmConsent()
		if seats, _ := k.Seats.Get(); (seats.Ready(panel) != nil) != c.reports {
			t.Errorf("%s: it has %d seats", name, len(seats))
		}
		if !c.reports && k.registrar.nextMemo(last, record, k.draft) != last {
			t.Errorf("%s: its next memo forgets something", name)
		}
	}
}

func TestAMemoShowsNothing(t *testing.T) {
	s := keeperOf(t, new(settings.Config)).registrar.site
	empty, full := memo{}.seal(s), memo{}.with(marksOf(s, strings.Fields(patients("", 0)))).seal(s)
	if len(empty) != ledger.MemoBytes || len(full) != ledger.MemoBytes || bytes.Contains(memo{}.seal(s), empty[20:28]) {
		t.Errorf("memos have %d and %d bytes, or two are alike", len(empty), len(full))
	}
}

func TestAMemoMissesAnyOnePatientOfALongList(t *testing.T) {
	marks := marksOf(keeperOf(t, new(settings.Config)).registrar.site, strings.Fields(patients("a", 0)+patients("b", 0)+patients("c", 0)))
	for _, n := range []int{1, 96, 97, 300} {
		m := memo{}.with(marks[:n])
		if !m.isAmong(marks[:n]) || !m.isAmong(marks) {
			t.Errorf("a list with all %d is refused", n)
		}
		// F373: a new patient withdraws first, and the lost ones are entered again in another order.
		again := slices.Clone(marks[:n+1])
		slices.Reverse(again)
		if !m.isAmong(again) {
			t.Errorf("a list with all %d after a new one is refused", n)
		}
		for _, missing := range []int{0, n / 2, n - 1} {
			if m.isAmong(slices.Delete(slices.Clone(marks), missing, missing+1)) {
				t.Errorf("a list without number %d of %d passes", missing, n)
			}
		}
	}
}

// running returns a keeper that has a seat for training, and the hospital's record on the ledger.
func running(t *testing.T, top, line string) (*Keeper, *wire.Hospital) {
	panel := form.TrainingPanel("sepsis")
	set := lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", patients("", 0)), panel, ht.Spec("sepsis")))
	k := keeperOf(t, lt.Must(settings.ReadConfig(ht.WriteFile(t, "hospital.toml", top+northTop+"[[challenge]]\nname = 'sepsis'\ntraining.records = 't'\n"+line))))
	k.publish([]*standing{{Listing: k.listed[0], open: true, enrolment: set.AsEnrolled(), set: set}})
	return k, &wire.Hospital{Duties: []*wire.Duty{{Panel: panel}}}
}

func (k *Keeper) wouldReport() bool {
	k.ConfirmConsent()
	seats, _ := k.Seats.Get()
	return len(seats) > 0
}

// F321.
func TestARunningNodeHeedsALaterMemo(t *testing.T) {
	for i, later := range []draft{{}, {withdrawn: []string{"7"}}, {leaves: map[string]bool{"sepsis": true}}} {
		for _, line := range []string{"", "report = true"} {
			k, record := running(t, "", line)
			record.Memo = k.registrar.nextMemo(memo{}, record, later).seal(k.registrar.site)
			k.duties.Set(&duties.State{Height: 9, Record: record})
			if k.wouldReport() != (i == 0) {
				t.Errorf("with %q, after the memo %v, it reports: %t", line, later, i != 0)
			}
		}
	}
}

// F322.
func TestARefusalOfAnOutgrownKeyIsCheckedAgainAtAChangeOfMembers(t *testing.T) {
	for top, waits := range map[string]bool{"": false, "allow_outgrown_key = false\n": true} {
		k, _ := running(t, top, "")
		if !k.wouldReport() {
			t.Fatal("it has no seat")
		}
		k.since.roster++
		k.setSeats()
		if seats, _ := k.Seats.Get(); (len(seats) == 0) != waits || (len(k.surveyDue) > 0) != waits {
			t.Errorf("with %q, it has %d seats, and %d surveys are due", top, len(seats), len(k.surveyDue))
		}
	}
}

// F323.
func TestAReportTrueUndoesOnlyTheRetirementsBeforeIt(t *testing.T) {
	k, record := running(t, "", "report = true")
	r := k.registrar
	lt.Must(0, r.memory.Retire("sepsis"))
	left := r.nextMemo(memo{}, record, draft{})
	if !left.isRetired(0) {
		t.Fatal("the memo lacks a retirement that only the data folder has")
	}
	for i, step := range []struct {
		memo    memo
		height  uint64
		reports bool
	}{{left, 5, true}, {memo{}, 6, true}, {left, 5, true}, {left, 7, false}} {
		seen := &duties.State{Height: step.height, Record: &wire.Hospital{Duties: record.Duties, Memo: step.memo.seal(r.site)}}
		if step.memo != left {
			lt.Must(r.offerMemo(t.Context(), seen, k.drafted(), false))
		}
		k.duties.Set(seen)
		k.ConfirmConsent()
		if k.registrar.memory.IsRetired(k.listed[0], k.listed) == step.reports {
			t.Errorf("at step %d, it reports: %t", i, !step.reports)
		}
	}
}

// F380.
func TestTheMemoGivesANewFolderTheChoiceOfPixels(t *testing.T) {
	spec := &wire.ChallengeSpec{Shape: []uint32{3, 224, 224}}
	record := &wire.Hospital{Duties: []*wire.Duty{{Panel: form.TestPanel("tables")}, {Panel: form.TestPanel("scans")}, {Panel: form.FinalPanel("scans")}}}
	chosen := map[string]bool{form.TestPanel("scans"): true, form.FinalPanel("scans"): false}
	lost, next := keeperOf(t, new(settings.Config)).registrar, keeperOf(t, new(settings.Config)).registrar
	next.site.Trust = lost.site.Trust
	for panel, first := range chosen {
		path := filepath.Join(lost.site.Data, "first-pixels", panel)
		lt.Must(0, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, fmt.Append(nil, first), 0o600)))
	}
	kept := lost.nextMemo(memo{}, record, draft{})
	if next.nextMemo(kept, record, draft{}) != kept {
		t.Error("an empty folder's memo forgets the choice")
	}
	record.Memo = kept.seal(lost.site)
	lt.Must(next.heedMemo(record, 9))
	noLedger, cancel := context.WithCancel(t.Context())
	cancel()
	for panel, want := range chosen {
		if first, err := next.site.KeepsFirstPixels(noLedger, panel, spec); err != nil || first != want {
			t.Errorf("on %s it chooses %t, with the error %v", panel, first, err)
		}
	}
}

// F453. The memo of the report = false reaches the ledger only after the node has read report = true.
func TestAMemoThatIsStillOnItsWayVoidsNoReportTrue(t *testing.T) {
	k, record := running(t, "", "report = true")
	r, leaving := k.registrar, draft{leaves: map[string]bool{"sepsis": true}}
	noLedger, cancel := context.WithCancel(t.Context())
	cancel()
	lt.Must(0, r.memory.Retire("sepsis"))
	late, _ := r.offerMemo(noLedger, &duties.State{Height: 5, Record: record}, leaving, false)
	if next, _ := r.offerMemo(noLedger, &duties.State{Height: 5, Record: record}, k.drafted(), false); next == nil {
		t.Error("no memo follows the one that is on its way")
	}
	k.duties.Set(&duties.State{Height: 6, Record: &wire.Hospital{Duties: record.Duties, Memo: late, HeardHeight: 6}})
	k.ConfirmConsent()
	if r.memory.IsRetired(k.listed[0], k.listed) {
		t.Error("the challenge is retired again")
	}
}

// An edit is one saving of the settings: their line on reporting, and the file's time in hours.
type edit struct {
	line string
	hour int64
}

// reportsAfter has a node read each in turn.
func reportsAfter(t *testing.T, edits ...edit) bool {
	const text = northTop + "[[challenge]]\nname = 'sepsis'\ntraining.records = 't'\n"
	k := keeperOf(t, lt.Must(settings.ReadConfig(ht.WriteFile(t, "hospital.toml", text))))
	for _, e := range edits {
		lt.Must(0, errors.Join(os.WriteFile(k.configPath, []byte(text+e.line), 0o600), os.Chtimes(k.configPath, time.Time{}, time.Unix(e.hour*3600, 0))))
		k.ConfirmConsent()
	}
	return !k.registrar.memory.IsRetired(k.listed[0], k.listed)
}

const leaves, rejoins = "report = false\n", "report = true\n"

// F682.
func TestAReportTrueInOlderSettingsUndoesNoRetirement(t *testing.T) {
	for name, c := range map[string]struct {
		edits   []edit
		reports bool
	}{
		"written afterwards":                 {[]edit{{rejoins, 1}, {leaves, 2}, {rejoins, 3}}, true},
		"files that all have one time":       {[]edit{{rejoins, 0}, {leaves, 0}, {rejoins, 0}}, true},
		"restored":                           {[]edit{{rejoins, 1}, {leaves, 2}, {rejoins, 1}}, false},
		"restored after the line was gone":   {[]edit{{rejoins, 1}, {leaves, 2}, {"", 3}, {rejoins, 1}}, false},
		"restored, and edited elsewhere":     {[]edit{{rejoins, 1}, {leaves, 2}, {rejoins, 1}, {rejoins + "# a remark", 3}}, false},
		"restored, taken out and written":    {[]edit{{rejoins, 1}, {leaves, 2}, {rejoins, 1}, {"", 3}, {rejoins, 4}}, true},
		"restored after it had joined again": {[]edit{{rejoins, 1}, {leaves, 2}, {rejoins, 3}, {rejoins, 1}}, true},
		"restored, and it never left":        {[]edit{{rejoins, 1}, {"", 2}, {rejoins, 1}}, true},
		"restored after an older leaving":    {[]edit{{leaves, 1}, {rejoins, 2}, {leaves, 3}, {leaves, 1}, {rejoins, 2}}, false},
		"restored after an older silence":    {[]edit{{"", 1}, {rejoins, 2}, {leaves, 3}, {"", 1}, {rejoins, 2}}, false},
		"left while the clock was ahead":     {[]edit{{leaves, 900}, {rejoins, 2}, {"", 3}, {rejoins, 4}}, true},
	} {
		if reportsAfter(t, c.edits...) != c.reports {
			t.Errorf("%s: it reports: %t", name, !c.reports)
		}
	}
}

// F683. A plain cp gives the old settings a new time.
func TestACopyOfOlderSettingsUndoesNoRetirement(t *testing.T) {
	if bugtest.StillOpen(t, "F683") {
		return
	}
	if reportsAfter(t, edit{rejoins, 1}, edit{leaves, 2}, edit{rejoins, 3}) {
		t.Error("it reports on a challenge that it has left")
	}
}
