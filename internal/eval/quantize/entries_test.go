package quantize

import (
	_ "embed"
	"encoding/json"
	"flag"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/sklearntest"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

//go:embed testdata/entries.py
var entriesScript []byte

var entriesFile = flag.String("entries", "", "what testdata/entries.py printed, in place of running its short form")

// Each entry must be admitted within the default limits, and give its library's own class to 99.5% of a table's records.
func TestUsualEntriesAreProvable(t *testing.T) {
	var tables []*table
	if *entriesFile == "" {
		sklearntest.Python(t, entriesScript, &tables, t.TempDir())
	} else if err := json.Unmarshal(must(os.ReadFile(*entriesFile)), &tables); err != nil {
		t.Fatal(err)
	}
	for _, tb := range tables {
		scales := map[string][]*wire.Scale{"given": tb.scalesThatFit(), "default": tb.scales(false)}
		if len(tb.Shape) > 1 {
			scales = map[string][]*wire.Scale{"pixels": slices.Repeat([]*wire.Scale{{High: 255}}, count(tb.Shape))}
		}
		for _, entry := range tb.Models {
			t.Run(tb.Name+"/"+entry.Name, func(t *testing.T) {
				t.Parallel()
				admitted, err := model.Admit(must(os.ReadFile(entry.Path)), model.Task{Shape: tb.Shape, Classes: tb.Classes})
				if err != nil {
					t.Fatal(err)
				}
				for kind, scales := range scales {
					checkEntry(t, kind, admitted, scales, slices.Concat(tb.Records...), entry.Classes)
				}
			})
		}
	}
}

// scalesThatFit allow twice each column's greatest size.
func (tb *table) scalesThatFit() (scales []*wire.Scale) {
	for i := range tb.Records[0] {
		least, most := 0.0, 1.0
		for _, record := range tb.Records {
			least, most = min(least, 2*float64(record[i])), max(most, math.Ceil(2*float64(record[i])))
		}
		scales = append(scales, must(scale.Finest(least, most)))
	}
	return scales
}

func checkEntry(t *testing.T, kind string, admitted *model.Model, scales []*wire.Scale, features []float32, classes []int) {
	var bins *binning.Bins
	if admitted.Outputs.Classes == 2 {
		bins = binningtest.Equal(64)
	}
	start := time.Now()
	m, err := Convert(admitted, scales, bins)
	if err != nil {
		t.Errorf("%s scales: %v", kind, err)
		return
	}
	converting, program, outcomes, same := time.Since(start), must(compile.Model(m.Integer)), make([]uint16, len(classes)), 0.0
	program.Evaluate(integersOf(t, scales, features), outcomes)
	for i, outcome := range outcomes {
		if m.Integer.Class(int(outcome)) == classes[i] {
			same += 100 / float64(len(classes))
		}
	}
	t.Logf("%s | %s | same %.2f%% | drift %.1e %.1e | bits %d | terms %d | ns %d | file %d kB cost %d | %v", t.Name(), kind, same,
		m.Drift.Share, m.Drift.Origin, program.Bits, program.Terms(), m.Integer.Cost(), len(admitted.Runnable())>>10, admitted.Cost, converting.Round(time.Millisecond))
	if same < 99.5 {
		t.Errorf("%s scales: the same class for only %.2f%%", kind, same)
	}
	checkExport(t, kind, m, features[:64*len(scales)])
}
