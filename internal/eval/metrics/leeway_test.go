package metrics

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A liar moves records between the bins or predictions of their true class, in a few large groups,
// which is what moves a figure furthest. No figure may move by more than its leeway.
func TestNoLieMovesAFigureBeyondItsLeeway(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	reached := map[string]float64{}
	for range 6000 {
		classes, width := 2, 8
		if rng.IntN(3) == 0 {
			classes = 3 + rng.IntN(3)
			width = classes
		}
		table, most := make([][]uint64, classes), make([]uint64, classes)
		for label := range table {
			size := 1 + rng.Uint64N(1<<rng.IntN(14))
			for range width {
				table[label] = append(table[label], rng.Uint64N(size))
			}
			most[label] = 20 + 80*rng.Uint64N(2)
		}
		shown, matrix := figuresOf(t, table)
		leeway := shown.Leeway(matrix, most)

		groups := 1 + rng.Uint64N(3)
		for range groups {
			label, from, to := rng.IntN(classes), rng.IntN(width), rng.IntN(width)
			moved := min(most[label]/groups, table[label][from])
			table[label][from] -= moved
			table[label][to] += moved
		}
		truth, _ := figuresOf(t, table)
		for name, bound := range leeway {
			if truth.Named(name) == nil {
				continue
			}
			move := math.Abs(*truth.Named(name) - *shown.Named(name))
			if move > bound+1e-12 {
				t.Fatalf("%s moved by %g, and its leeway is %g, with %v of %v", name, move, bound, most, matrix)
			}
			if bound < 0.1 {
				reached[name] = max(reached[name], move/bound)
			}
		}
	}
	// TestMisreportedRecordsStayWithinTheLeeway does the same for a time and a number.
	for _, metric := range Of(target.Tables([]*wire.Target{target.Numbered(2, 2)})) {
		if reached[metric.Name] < 0.15 && !metric.unbounded {
			t.Errorf("no lie used more than %.2f of the leeway of %s, so that says little", reached[metric.Name], metric.Name)
		}
	}
}

// figuresOf takes a matrix, or for two classes a histogram.
func figuresOf(t *testing.T, table [][]uint64) (_ Metrics, matrix [][]uint64) {
	var histogram [][]uint64
	var binning *binning.Bins
	matrix = table
	if len(table) == 2 {
		histogram, matrix = table, [][]uint64{{0, 0}, {0, 0}}
		binning = binningtest.Equal(len(table[0]))
		for label, bins := range histogram {
			for bin, count := range bins {
				matrix[label][2*bin/len(bins)] += count
			}
		}
	}
	m, err := Counts{Matrix: matrix, Histogram: histogram, Bins: binning}.Metrics()
	if err != nil {
		t.Fatal(err)
	}
	return m, matrix
}
