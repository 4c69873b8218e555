package enrolment

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// K2.
func TestARestoredMachineReportsNothingUntilItHasEveryWithdrawalAgain(t *testing.T) {
	const table = "[[challenge]]\nname = 'sepsis'\ntraining.records = 't'\n"
	panel := ledger.TrainingPanel("sepsis")
	set := lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", patients("", 0)), panel, ht.Spec("sepsis")))
	lost := keeperOf(t, new(settings.Config)).registrar
	record := &wire.Hospital{Duties: []*wire.Duty{{Panel: ledger.TestPanel("stroke")}, {Panel: panel}}}
	kept := lost.nextMemo(memo{}, record, draft{withdrawn: []string{"7", "8"}})
	for name, c := range map[string]struct {
		list, top, line  string
		hadLeft, reports bool
	}{
		"no list":                   {},
		"an older list":             {list: "7"},
		"as many, and others":       {list: "7 9"},
		"the same":                  {list: "7 8", reports: true},
		"all again, among others":   {list: "x 08 y 7 8", reports: true},
		"overruled":                 {list: "7", top: fmt.Sprintf("withdrawn_replaces = '%x'\n", kept.Digest[:4]), reports: true},
		"overruled at another time": {list: "7", top: "withdrawn_replaces = '0123abcd'\n"},
		"it had left":               {list: "7 8", hadLeft: true},
		"and joins again":           {list: "7 8", hadLeft: true, line: "report = true", reports: true},
	} {
		last := lost.nextMemo(kept, record, draft{withdrawn: []string{"7", "8"}, leaves: map[string]bool{"sepsis": c.hadLeft}})
		record.Memo = last.seal(lost.site)
		cfg := lt.Must(settings.ReadConfig(ht.WriteFile(t, "hospital.toml", northTop+table)))
		k := keeperOf(t, cfg)
		k.registrar.site.Trust = lost.site.Trust
		ht.WantError(t, k.registrar.heedMemo(record), "")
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
		for _, missing := range []int{0, n / 2, n - 1} {
			if m.isAmong(slices.Delete(slices.Clone(marks), missing, missing+1)) {
				t.Errorf("a list without number %d of %d passes", missing, n)
			}
		}
	}
}
