package score

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// pinnedFigures has a digest of all that the released programs gave for the scores of each kind that this file draws, by version of the figures from 1 on.
// Never remake them, nor change what is drawn.
var pinnedFigures = map[string][3]string{
	"a number":              {"d8dc8a6981c2a8c0e02fcf63", "d5a617579d7ebf5e2d45c321", "c177d3bc1a47e05fe990994d"},
	"a risk":                {"fc0a04df31c9484cae95d2be", "60c40bfb36675bdc70adcf3c", "fe0f716a58ad4bdddcea4e28"},
	"a risk for each class": {"7a42d3e1fecac37786792388", "ddacb3827635b74dbc96f4c2", "a8c7454ffabb50b5672df71d"},
	"a risk in other bins":  {"65b1db719a799c5bcb3c5189", "f26af41817533fb0b193f6d4", "91f9b5cbcf8f5e7dfb3007e7"},
	"a time":                {"7453d4e660bfd214879ae423", "a1986ee687299e606e7adac2", "62833d821d3e14037731de06"},
	"classes":               {"afed9870f332e5e566c61872", "5aeb6e0656864006cb59786d", "9c49af8e8a7a73722b86e86a"},
	"one of each":           {"729a617f1b60a71eba3c7829", "e4708fcd022ea761a3a6d2fa", "1553f7c37adda9b26f4321a0"},
	"several of a kind":     {"3f8b34218ee87707b425dbda", "a33397e9fa31c2fdd3ec385d", "73761b14bbd0864d87d37a10"},
}

// A drawnScore is one that is being drawn. Nothing in it rests on a function whose last bits differ by processor.
type drawnScore struct {
	*rand.Rand
	records int
	skill   float64
	sigma   float64
	bins    *wire.Bins
}

func anyOf[T any](d *drawnScore, choices ...T) T { return choices[d.IntN(len(choices))] }

// guess returns a share between 0 and 1 that follows a true one, as far as the model has skill.
func (d *drawnScore) guess(truth float64) float64 {
	if d.skill < 0 {
		truth = 1 - truth
	}
	weight := max(d.skill, -d.skill)
	return weight*truth + (1-weight)*(d.Float64()+d.Float64())/2
}

// addBins adds a table's bins, with each one's value somewhere inside it.
func (d *drawnScore) addBins(edges []float32, lowest, highest float32) {
	tiesSome, first := d.IntN(6) == 0, len(d.bins.Risks)
	ends := slices.Concat([]float32{lowest}, edges, []float32{highest})
	for bin := range len(edges) + 1 {
		d.bins.Risks = append(d.bins.Risks, ends[bin]+(ends[bin+1]-ends[bin])*anyOf[float32](d, 0.5, 0.5, 0.25, 0.75))
		if tiesSome && d.IntN(2) == 0 {
			d.bins.Tied = append(d.bins.Tied, uint32(first+bin))
		}
	}
	d.bins.Edges = append(d.bins.Edges, edges...)
}

// evenEdges divides a range into so many bins.
func evenEdges(bins int, from, to float32) (edges []float32) {
	for i := 1; i < bins; i++ {
		edges = append(edges, from+(to-from)*float32(i)/float32(bins))
	}
	return edges
}

// A drawnTarget gives a record's row and column in each of its tables.
type drawnTarget struct {
	*wire.Target
	record func() (cells [][2]int)
}

func binOf(edges []float32, x float64) int {
	bin, _ := slices.BinarySearch(edges, float32(x))
	return bin
}

func (d *drawnScore) classes(classes, bins int) drawnTarget {
	edges, rare, crowds := evenEdges(bins, 0, 1), anyOf(d, 0, 0, 0.6, 0.9, 0.99, 1), d.IntN(5) == 0
	for _, table := range target.Tables([]*wire.Target{target.Numbered(classes, bins)}) {
		if table.HasBins() {
			d.addBins(edges, 0, 1)
		}
	}
	risk := func(isSo bool) int {
		risk := d.guess(map[bool]float64{false: 0.3, true: 0.7}[isSo] + 0.6*(d.Float64()-0.5))
		if crowds {
			risk = risk * risk * risk * risk * risk
		}
		return binOf(edges, risk)
	}
	return drawnTarget{target.Numbered(classes, bins), func() [][2]int {
		truth, predicted := d.IntN(classes), d.IntN(classes)
		if d.Float64() < rare {
			truth = 0
		}
		if classes == 2 && bins > 0 {
			return [][2]int{{truth, risk(truth == 1)}}
		}
		if d.Float64() < d.skill {
			predicted = truth
		}
		cells := [][2]int{{truth, predicted}}
		for class := 0; class < classes && bins > 0; class++ {
			cells = append(cells, [2]int{map[bool]int{true: 1}[class == truth], risk(class == truth)})
		}
		return cells
	}}
}

func (d *drawnScore) survival() drawnTarget {
	intervals, bins, step := anyOf(d, 3, 8, 9, 16, 24, 40), anyOf(d, 4, 12, 16, 24, 32, 64), anyOf[float32](d, 1, 3, 7, 30)
	t := &wire.Target{Label: "time", Event: "died", Bins: uint32(bins), Resolution: anyOf[float32](d, 0, 1, 1, step), Heaped: d.IntN(3) == 0}
	for i := range intervals {
		t.Grid = append(t.Grid, step*float32(i+1))
	}
	edges, censored, early, leavesAtOnce := evenEdges(bins, 0, 1), anyOf(d, 0, 0.2, 0.5, 0.95), anyOf(d, 0, 0, 0, 0.2, 0.9), d.IntN(8) == 0
	d.addBins(edges, 0, 1)
	narrow := anyOf(d, 1.0, 1, 1, 0.05)
	return drawnTarget{t, func() [][2]int {
		time, event := d.Float64(), 1
		if d.Float64() < early {
			time /= float64(intervals + 1)
		}
		bin := binOf(edges, narrow*d.guess(1-time))
		if d.Float64() < censored {
			time, event = time*map[bool]float64{false: d.Float64()}[leavesAtOnce], 0
		}
		return [][2]int{{2*int(time*float64(intervals+1)) + event, bin}}
	}}
}

func (d *drawnScore) number() drawnTarget {
	rows, bins, step := anyOf(d, 5, 16, 32, 60), anyOf(d, 4, 16, 32, 32, 64), anyOf[float32](d, 0.1, 1, 10)
	t := &wire.Target{Label: "stay", Bins: uint32(bins), Resolution: anyOf(d, 0, step, step/10, step/10), Clipped: d.IntN(4) == 0, Heaped: d.IntN(4) == 0}
	for i := range rows {
		t.Grid = append(t.Grid, step*float32(i))
	}
	span, reach := t.Grid[rows-1], anyOf[float32](d, 0, 0.1, 0.1, 0.2, 20)
	edges := evenEdges(bins, -reach*span, span+reach*span)
	switch {
	case bins >= 32 && d.IntN(2) == 0: // three spare bins at either end
		edges = slices.Concat([]float32{-span, -span / 4, -span / 16, 0}, evenEdges(bins-8, 0, span), []float32{span, span * 1.0625, span * 1.25, span * 2})
	case bins >= 16 && d.IntN(4) == 0: // a long tail
		edges = append(evenEdges(bins-2, -span/8, span/2), span*anyOf[float32](d, 0.6, 0.9), span*1.4)
	case d.IntN(6) == 0: // the grid's own
		t.Bins, edges = uint32(rows), evenEdges(rows, -step/2, span+step/2)
	}
	d.addBins(edges, edges[0]-step, edges[len(edges)-1]+step)
	isSkewed, wild, heaps := d.IntN(2) == 0, anyOf(d, 0, 0, 0, 0.001, 0.05), anyOf(d, 1, 1, 1, 3)
	return drawnTarget{t, func() [][2]int {
		truth := d.Float64()
		if isSkewed {
			truth *= truth * truth
		}
		prediction := d.guess(truth)
		if d.Float64() < wild {
			prediction *= anyOf(d, 1.2, 1.5, -0.3, 3)
		}
		return [][2]int{{int(truth*float64(rows-1)+0.5) / heaps * heaps, binOf(edges, prediction*float64(span))}}
	}}
}

var drawnTargets = map[string]func(*drawnScore) []drawnTarget{
	"classes": func(d *drawnScore) []drawnTarget { return []drawnTarget{d.classes(anyOf(d, 2, 2, 3, 7), 0)} },
	"a risk":  func(d *drawnScore) []drawnTarget { return []drawnTarget{d.classes(2, anyOf(d, 2, 8, 16, 32, 64))} },
	// With a power of two, the share of the noise that comes off each cell is exact, and the order of a sum does not show.
	"a risk in other bins": func(d *drawnScore) []drawnTarget { return []drawnTarget{d.classes(2, anyOf(d, 6, 10, 24, 50))} },
	"a risk for each class": func(d *drawnScore) []drawnTarget {
		return []drawnTarget{d.classes(anyOf(d, 3, 4), anyOf(d, 8, 32))}
	},
	"a time":   func(d *drawnScore) []drawnTarget { return []drawnTarget{d.survival()} },
	"a number": func(d *drawnScore) []drawnTarget { return []drawnTarget{d.number()} },
	"several of a kind": func(d *drawnScore) []drawnTarget {
		one := anyOf(d, d.number, d.number, d.survival, func() drawnTarget { return d.classes(2, 32) })
		return []drawnTarget{one(), one(), one()}
	},
	"one of each": func(d *drawnScore) []drawnTarget {
		return []drawnTarget{d.classes(2, 16), d.number(), d.classes(3, anyOf(d, 0, 8)), d.survival()}
	},
}

// counted returns a table's counts as a score has them, with noise if there is any.
func (d *drawnScore) counted(c metrics.Counts, cells [][]int64, isWhole bool) metrics.Counts {
	for _, row := range cells {
		for i := 0; i < len(row) && d.sigma > 0; i++ {
			row[i] += int64(2 * d.sigma * (d.Float64() + d.Float64() + d.Float64() - 1.5))
		}
	}
	matrix, histogram := cells, [][]int64(nil)
	if c.HasBins() {
		matrix, histogram = nil, cells
	}
	if c.Kind == target.Risk {
		matrix = [][]int64{{0, 0}, {0, 0}}
		for truth, row := range cells {
			for bin, count := range row {
				matrix[truth][c.Bins.Class(bin)] += count
			}
		}
	}
	unsigned := func(signed [][]int64) (rows [][]uint64) {
		for i, row := range signed {
			rows = append(rows, nil)
			for _, count := range row {
				rows[i] = append(rows[i], uint64(max(count, 0)))
			}
		}
		return rows
	}
	c.Matrix, c.Histogram = unsigned(matrix), unsigned(histogram)
	if d.sigma > 0 {
		c.Signed = &metrics.Noisy{Matrix: matrix, Histogram: histogram, Sigma: d.sigma}
	}
	if d.sigma > 0 && isWhole {
		c.Signed.Records = uint64(d.records)
	}
	return c
}

// writeFigures draws a score, and writes all that a reader can ask of it.
func writeFigures(t *testing.T, w io.Writer, version uint32, seed uint64, drawTargets func(*drawnScore) []drawnTarget) {
	d := &drawnScore{Rand: rand.New(rand.NewPCG(seed, 3)), bins: new(wire.Bins)}
	d.records, d.skill = anyOf(d, 0, 3, 30, 300, 300, 2000, 2000, 8000, 8000, 30000), anyOf(d, -0.5, 0, 0.1, 0.3, 0.5, 0.5, 0.7, 0.9, 0.99, 1)
	d.sigma = anyOf(d, 0, 0, 0, 0, 0.7, 2, 6, 25)
	spec, targets := new(wire.ChallengeSpec), drawTargets(d)
	for _, drawn := range targets {
		spec.Targets = append(spec.Targets, drawn.Target)
	}
	if d.IntN(30) == 0 {
		d.bins = binning.Waived()
	}
	tables := target.Tables(spec.Targets)
	bins, err := binning.All(tables, d.bins)
	if err != nil {
		t.Fatal(seed, err)
	}
	cells := make([][][]int64, len(tables))
	for i, table := range tables {
		for range table.Rows {
			cells[i] = append(cells[i], make([]int64, table.Columns))
		}
	}
	for range d.records {
		table := 0
		for _, drawn := range targets {
			for _, cell := range drawn.record() {
				cells[table][cell[0]][cell[1]]++
				table++
			}
		}
	}
	counts, isWhole := make([]metrics.Counts, len(tables)), d.IntN(3) > 0
	for i, table := range tables {
		counts[i] = d.counted(metrics.Counts{Table: table, Bins: bins[i]}, cells[i], isWhole)
		if counts[i].Signed != nil && seed%5 == 0 { // a later amendment may allow withdrawals
			counts[i].Signed.Withdrawable = 10
		}
	}
	scored, formulas, err := applyFormulas(&wire.Row{Figures: version, Bins: d.bins}, counts)
	if err != nil {
		t.Fatal(seed, err)
	}
	write := func(values ...any) {
		if err := json.NewEncoder(w).Encode(values); err != nil {
			fmt.Fprintln(w, err) // a figure is not finite
		}
	}
	most := []uint64{uint64(1 + d.IntN(40))}
	for class := 1; len(targets) == 1 && class < len(targets[0].Classes); class++ {
		most = append(most, uint64(1+d.IntN(40)))
	}
	each, overall := formulas.Leeway(most)
	write(formulas.Overall(), each, overall)
	for i := range scored {
		write(scored[i].Figures, scored[i].Survival, scored[i].Observed, scored[i].Curves())
	}
	for _, name := range []string{
		"accuracy", "balanced_accuracy", "macro_f1", "mcc", "kappa", "sensitivity", "f1", "auroc", "average_precision", "brier", "calibration_error",
		"c_index", "mae", "rmse", "r2", "mean_error", "clipped_mae", "clipped_rmse", "clipped_r2",
	} {
		if !metrics.Find(name).Applies(tables...) {
			continue
		}
		merit := formulas.Merit(name)
		write(formulas.Baseline(name), merit.Figure, merit.Deviation, merit.Standing, merit.Summed, merit.Blind, merit.BlindVariance)
	}
}

func TestDrawnScoresOfReleasedVersionsKeepTheirFigures(t *testing.T) {
	if testing.Short() || runtime.GOARCH != "amd64" {
		t.Skip("it scores thousands of tables, and elsewhere only a release's build fuses no products")
	}
	for name, drawTargets := range drawnTargets {
		for i, scores := range []uint64{1000, 150, 50} { // later versions take longer
			t.Run(fmt.Sprint(name, " in version ", i+1), func(t *testing.T) {
				t.Parallel()
				digest := sha256.New()
				for seed := range scores {
					writeFigures(t, digest, uint32(i+1), seed, drawTargets)
				}
				if got := fmt.Sprintf("%x", digest.Sum(nil)[:12]); got != pinnedFigures[name][i] {
					t.Errorf("got %q, want %q", got, pinnedFigures[name][i])
				}
			})
		}
	}
}
