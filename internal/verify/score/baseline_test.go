package score

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestTheBaselineIsTheScoreOfAModelThatIgnoresThePatient(t *testing.T) {
	table := target.Tables([]*wire.Target{target.Numbered(3, 0)})[0]
	s, err := resultOf(&wire.Row{Figures: 2}, []metrics.Counts{{Table: table, Matrix: [][]uint64{{10, 5, 5}, {7, 50, 3}, {1, 2, 17}}}})
	if err != nil {
		t.Fatal(err)
	}
	constant, err := metrics.Counts{Matrix: [][]uint64{{0, 20, 0}, {0, 60, 0}, {0, 20, 0}}}.Metrics()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"accuracy", "balanced_accuracy", "macro_f1", "kappa"} {
		if got, want := *s.Baseline(name), *constant.Named(name); math.Abs(got-want) > 1e-12 {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}
