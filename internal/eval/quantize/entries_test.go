package quantize

import (
	_ "embed"
	"encoding/json"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/sklearntest"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	ledgerform "github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

//go:embed testdata/entries.py
var entriesScript []byte

// entriesFile has what testdata/entries.py printed, in place of running its short form. All the entries need PyTorch and CatBoost, so run make
// provable after a change to integer models. The gain was not measured. See journal/2027-01-04-one-integer-model.md.
var entriesFile = os.Getenv("ENTRIES")

const deepEntry = "rotterdam-size/PyTorch, 16 layers with batch normalisation"

// Each entry must be admitted within the default limits, and give 99.5% of a table's records
// the class that its library gives them, and the class that its file does.
func TestUsualEntriesAreProvable(t *testing.T) {
	checkEntries(t, func(name string) bool { return name != deepEntry })
}

func TestTheDeepestOfTheUsualEntriesIsProvable(t *testing.T) {
	if entriesFile == "" {
		t.Skip("it needs PyTorch: run make provable")
	}
	checkEntries(t, func(name string) bool { return name == deepEntry })
}

func checkEntries(t *testing.T, isWanted func(name string) bool) {
	var tables []*table
	if entriesFile == "" {
		sklearntest.Python(t, entriesScript, &tables, t.TempDir())
	} else if err := json.Unmarshal(must(os.ReadFile(entriesFile)), &tables); err != nil {
		t.Fatal(err)
	}
	for _, tb := range tables {
		scales := map[string][]*wire.Scale{"given": tb.scalesThatFit(), "default": tb.scales(false)}
		if len(tb.Shape) > 1 {
			scales = map[string][]*wire.Scale{"pixels": slices.Repeat([]*wire.Scale{{High: 255}}, count(tb.Shape))}
		}
		for _, entry := range tb.Models {
			if !isWanted(tb.Name + "/" + entry.Name) {
				continue
			}
			t.Run(tb.Name+"/"+entry.Name, func(t *testing.T) {
				t.Parallel()
				admitted, err := model.Admit(must(os.ReadFile(entry.Path)), model.Task{Shape: tb.Shape, Heads: model.Classifier(tb.Classes)})
				if err != nil {
					t.Fatal(err)
				}
				features := slices.Concat(tb.Records...)
				byFile := classesByFile(t, admitted, features)
				for kind, scales := range scales {
					checkEntry(t, kind, admitted, scales, features, entry.Classes, byFile)
					if tb.Classes > 2 {
						checkAgainstRest(t, kind, must(os.ReadFile(entry.Path)), tb, scales)
					}
				}
			})
		}
	}
}

func classesByFile(t *testing.T, m *model.Model, features []float32) (classes []int) {
	outputs := run(t, m.Runnable(), features, m.Shape...)
	for row := range slices.Chunk(outputs[0], len(outputs[0])*count(m.Shape)/len(features)) {
		if len(row) == 1 { // the libraries' files give their label first
			classes = append(classes, int(row[0]))
		} else {
			classes = append(classes, slices.Index(row, slices.Max(row)))
		}
	}
	return classes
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

func checkEntry(t *testing.T, kind string, admitted *model.Model, scales []*wire.Scale, features []float32, byLibrary, byFile []int) {
	var bins *binning.Bins
	if admitted.Outputs.Heads[0].Classes == 2 {
		bins = binningtest.Equal(64)
	}
	start := time.Now()
	m, err := inBins(admitted, scales, bins)
	if err != nil {
		t.Errorf("%s scales: %v", kind, err)
		return
	}
	converting, program, outcomes := time.Since(start), must(compile.Model(m.Integer)), make([]uint16, len(byFile))
	program.Evaluate(integersOf(t, scales, features), outcomes)
	same := func(classes []int) (percent float64) {
		for i, outcome := range outcomes {
			if m.Integer.Heads[0].Class(int(outcome)) == classes[i] {
				percent += 100 / float64(len(classes))
			}
		}
		return percent
	}
	t.Logf("%s | %s | same %.2f%% as the library, %.2f%% as the file | bits %d | terms %d | ns %d | file %d kB cost %d | %v", t.Name(), kind, same(byLibrary), same(byFile),
		program.Bits, program.Terms(), m.Integer.Cost(), len(admitted.Runnable())>>10, admitted.Cost, converting.Round(time.Millisecond))
	if least := min(same(byLibrary), same(byFile)); least < 99.5 {
		t.Errorf("%s scales: the same class for only %.2f%%", kind, least)
	}
	checkExport(t, kind, m, features[:64*len(scales)])
}

// checkAgainstRest requires the integer model to put 99% of the classes' risks in the bins that the file's are in.
func checkAgainstRest(t *testing.T, kind string, file []byte, tb *table, scales []*wire.Scale) {
	spec, features := &wire.ChallengeSpec{Targets: []*wire.Target{target.Numbered(tb.Classes, 32)}}, slices.Concat(tb.Records...)
	layout := must(ledgerform.LayoutWith(spec, new(wire.Bins)))
	admitted, err := model.Admit(file, model.Task{Shape: tb.Shape, Heads: model.TaskOf(spec).Heads})
	if err != nil {
		t.Fatal(err)
	}
	m, err := inBins(admitted, scales, layout.Binning...)
	if err != nil {
		t.Errorf("%s scales, against the rest: %v", kind, err)
		return
	}
	outputs, withoutLabel := run(t, admitted.Runnable(), features, admitted.Shape...), admitted.Outputs
	predictions, outcomes := make([]readout.Prediction, len(tb.Records)*len(layout.Tables)), make([]uint16, len(tb.Records)*len(layout.Tables))
	withoutLabel.Label = ""
	if err := readout.Predict(withoutLabel, predictions, nil, outputs[len(outputs)-1]); err != nil {
		t.Fatal(err)
	}
	m.Integer.Evaluator().Outcomes(integersOf(t, scales, features), outcomes)
	same := 0.0
	for i, p := range predictions {
		if int(outcomes[i]) == layout.Outcome(i%len(layout.Tables), p.Class, float32(p.Risk)) {
			same += 100 / float64(len(predictions))
		}
	}
	t.Logf("%s | %s | against the rest: same bin %.2f%%", t.Name(), kind, same)
	if same < 99 {
		t.Errorf("%s scales: the same bin against the rest for only %.2f%%", kind, same)
	}
}
