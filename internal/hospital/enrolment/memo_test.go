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
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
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
		list, top, line           string
		hadLeft, rejoins, reports bool
	}{
		"no list":                   {},
		"an older list":             {list: "7"},
		"as many, and others":       {list: "7 9"},
		"the same":                  {list: "7 8", reports: true},
		"all again, among others":   {list: "x 08 y 7 8", reports: true},
		"overruled":                 {list: "7", top: fmt.Sprintf("withdrawn_replaces = '%x'\n", kept.Digest[:4]), reports: true},
		"overruled at another time": {list: "7", top: "withdrawn_replaces = '0123abcd'\n"},
		"it had left":               {list: "7 8", hadLeft: true},
		"an older report = true":    {list: "7 8", hadLeft: true, line: "report = true"},
		"and joins again":           {list: "7 8", hadLeft: true, rejoins: true, reports: true},
	} {
		last := kept
		if c.hadLeft {
			last.Retired.add(1)
		}
		record.Memo = last.seal(lost.site)
		cfg := lt.Must(settings.ReadConfig(ht.WriteFile(t, "hospital.toml", northTop+table)))
		k := keeperOf(t, cfg)
		k.registrar.site.Trust = lost.site.Trust
		k.registrar.memo = lt.Must(k.registrar.heedMemo(record))
		if c.rejoins {
			lt.Must(0, k.registrar.memory.Rejoin("sepsis", 9))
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
	for i, later := range []memo{{}, {Patients: 1, Digest: [32]byte{7}}, {Retired: dutySet{1}}} {
		for _, line := range []string{"", "report = true"} {
			k, record := running(t, "", line)
			record.Memo = later.seal(k.registrar.site)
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

// F323 and F453. A memo that the ledger had taken by the time of the command is older than that, however late the node reads it.
func TestRejoiningUndoesOnlyTheRetirementsBeforeIt(t *testing.T) {
	k, record := running(t, "", "")
	r := k.registrar
	lt.Must(0, r.memory.Retire("sepsis"))
	left := r.nextMemo(memo{}, record, draft{})
	if !left.isRetired(0) {
		t.Fatal("the memo lacks a retirement that only the data folder has")
	}
	lt.Must(0, r.memory.Rejoin("sepsis", 5))
	for i, step := range []struct {
		memo    memo
		heard   uint64
		reports bool
	}{{left, 5, true}, {memo{}, 6, true}, {left, 4, true}, {left, 7, false}, {memo{}, 8, false}} {
		k.duties.Set(&duties.State{Height: 9, Record: &wire.Hospital{Duties: record.Duties, Memo: step.memo.seal(r.site), HeardHeight: step.heard}})
		if k.wouldReport() != step.reports {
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
	lost.site.Trust = lt.FoundedUnder(1, 4).Trust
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
	lt.Must(0, next.site.DoubtPixels(form.TestPanel("scans")))
	lt.Must(next.heedMemo(record))
	noLedger, cancel := context.WithCancel(t.Context())
	cancel()
	for panel, want := range chosen {
		if first, err := next.site.KeepsFirstPixels(noLedger, panel, spec, ""); err != nil || first != want {
			t.Errorf("on %s it chooses %t, with the error %v", panel, first, err)
		}
	}
}

// F682 and F683. Nothing tells an operator's edit from a copy of old settings.
func TestNoSettingsUndoARetirement(t *testing.T) {
	k, _ := running(t, "", "report = true")
	old := lt.Must(os.ReadFile(k.configPath))
	for i, text := range [][]byte{old, bytes.Replace(old, []byte("report = true"), []byte("report = false"), 1), bytes.TrimSuffix(old, []byte("report = true")), old} {
		lt.Must(0, os.WriteFile(k.configPath, text, 0o600))
		if k.wouldReport() != (i == 0) {
			t.Errorf("after edit %d, it reports: %t", i, i != 0)
		}
	}
}

func TestMemosFollowOnlyTheClockAndTheWork(t *testing.T) {
	const soon, gap, beat = time.Second, memoGap, memoEvery
	for name, c := range map[string]struct {
		then func(*Keeper, *wire.Duty)
		want time.Duration
	}{
		"nothing": {func(*Keeper, *wire.Duty) {}, beat},
		"a withdrawal": {func(k *Keeper, _ *wire.Duty) {
			lt.Must(0, lt.Must(settings.ReadConfig(k.configPath)).WriteWithdrawn([]string{"7"}))
		}, beat},
		"a wait":   {func(_ *Keeper, duty *wire.Duty) { duty.IdleMs = 1000 }, beat},
		"a task":   {func(_ *Keeper, duty *wire.Duty) { duty.Owed = []uint64{1, 2} }, gap},
		"a report": {func(_ *Keeper, duty *wire.Duty) { duty.Owed, duty.Delivered = nil, 1 }, gap},
		"leaving": {func(k *Keeper, _ *wire.Duty) {
			lt.Must(0, os.WriteFile(k.configPath, append(lt.Must(os.ReadFile(k.configPath)), "report = false"...), 0o600))
		}, soon},
	} {
		synctest.Test(t, func(t *testing.T) {
			k, record := running(t, "", "")
			record.Duties[0].Owed = []uint64{1}
			before, began := &duties.State{Record: record}, time.Now()
			k.duties.Set(before)
			<-k.memoDue
			time.AfterFunc(soon, func() {
				now := proto.CloneOf(record)
				c.then(k, now.Duties[0])
				k.duties.Set(&duties.State{Record: now})
				k.ConfirmConsent()
			})
			k.awaitNextMemo(t.Context(), before, beat)
			if got := time.Since(began); got != c.want {
				t.Errorf("after %s, the next memo comes in %v", name, got)
			}
		})
	}
}
