package quantize

import (
	_ "embed"
	"math"
	"os"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/sklearntest"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

//go:embed testdata/export.py
var exportScript []byte

type table struct {
	Name    string
	Classes int
	Shape   []int // of a record
	Records [][]float32
	Models  []struct {
		Name, Path string
		Classes    []int
		Risks      []float64
	}
}

// scales returns those of an organiser who gives none, or who allows ten times the greatest value.
func (tb *table) scales(given bool) (scales []*wire.Scale) {
	for i := range tb.Records[0] {
		least, most := -8000.0, 8000.0
		if given {
			least, most = 0, 0
			for _, record := range tb.Records {
				most = max(most, 10*float64(record[i]))
			}
		}
		scales = append(scales, must(scale.Finest(least, most)))
	}
	return scales
}

func outcomeOf(t *testing.T, e *intmodel.Evaluator, scales []*wire.Scale, record []float32) int {
	return e.Outcome(integersOf(t, scales, record))
}

func TestIntegerModelsAgreeWithScikitLearn(t *testing.T) {
	var tables []*table
	sklearntest.Python(t, exportScript, &tables, t.TempDir())
	const bins = 64
	for _, tb := range tables {
		for _, original := range tb.Models {
			admitted := must(model.Admit(must(os.ReadFile(original.Path)), model.Task{Shape: []int{len(tb.Records[0])}, Heads: model.Classifier(tb.Classes)}))
			for _, given := range []bool{true, false} {
				scales := tb.scales(given)
				m, err := inBins(admitted, scales, binningtest.Equal(bins))
				if err != nil {
					t.Errorf("%s, %s: %v", tb.Name, original.Name, err)
					break
				}
				integer := m.Integer
				evaluator, sameClass, sameBin := integer.Evaluator(), 0.0, 0.0
				for i, record := range tb.Records {
					outcome := outcomeOf(t, evaluator, scales, record)
					if integer.Heads[0].Class(outcome) == original.Classes[i] {
						sameClass += 100 / float64(len(tb.Records))
					}
					if original.Risks == nil || outcome == max(int(math.Ceil(original.Risks[i]*bins))-1, 0) {
						sameBin += 100 / float64(len(tb.Records))
					}
				}
				t.Logf("%-16s %-13s scales given: %-5t class %.2f%% bin %.2f%%", tb.Name, original.Name, given, sameClass, sameBin)
				// The default scale drops a fourth decimal, which can move a risk into the next bin.
				if sameClass < 99.5 || given && sameBin < 99.5 {
					t.Errorf("%s, %s, scales given %t: the same class for %.2f%%, and the same bin for %.2f%%", tb.Name, original.Name, given, sameClass, sameBin)
				}
			}
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
