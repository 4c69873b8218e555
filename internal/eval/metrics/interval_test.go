package metrics

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A population is many records, from which test sets are drawn.
type population struct {
	name          string
	classes, bins int
	draw          func(*rand.Rand) (label, predicted int, risk float64)
}

// patients are scored by a calibrated model, whose scores for the two classes are skill apart.
func patients(prevalence, skill float64) population {
	return population{fmt.Sprintf("prevalence %v, skill %v", prevalence, skill), 2, 64, func(r *rand.Rand) (int, int, float64) {
		label := one(r.Float64() < prevalence)
		risk := 1 / (1 + (1-prevalence)/prevalence*math.Exp(-skill*(skill*(label-0.5)+r.NormFloat64())))
		return int(label), int(one(risk > 0.5)), risk
	}}
}

func unevenClasses(classes int, right float64) population {
	return population{fmt.Sprintf("%d classes, %v right", classes, right), classes, 0, func(r *rand.Rand) (int, int, float64) {
		label := min(r.IntN(classes), r.IntN(2*classes))
		if r.Float64() < right {
			return label, label, 0
		}
		return label, r.IntN(classes), 0
	}}
}

func (p population) sample(r *rand.Rand, records int) (matrix, histogram [][]uint64) {
	for range p.classes {
		matrix = append(matrix, make([]uint64, p.classes))
		if p.bins > 0 {
			histogram = append(histogram, make([]uint64, p.bins))
		}
	}
	for range records {
		label, predicted, risk := p.draw(r)
		matrix[label][predicted]++
		if p.bins > 0 {
			histogram[label][min(int(risk*float64(p.bins)), p.bins-1)]++
		}
	}
	return matrix, histogram
}

func (p population) compute(matrix, histogram [][]uint64) (Metrics, error) {
	return Counts{Matrix: matrix, Histogram: histogram, Bins: binningtest.Equal(p.bins)}.Metrics()
}

var populations = []population{patients(0.5, 1), patients(0.1, 1.5), patients(0.3, 3.5), unevenClasses(3, 0.5), unevenClasses(10, 0.9)}

// An interval must hold the population's figure about 95 times in 100. On few records it may be
// cautious, but on many it must not be, or an interval from 0 to 1 would pass.
func TestCoverage(t *testing.T) {
	const trials = 1000
	for _, p := range populations {
		r := rand.New(rand.NewPCG(1, 2))
		truth, _ := p.compute(p.sample(r, 2_000_000))
		for _, size := range []struct {
			records int
			most    float64
		}{{100, 1}, {3000, 0.98}} {
			held, tried := map[string]float64{}, map[string]float64{}
			for range trials {
				matrix, histogram := p.sample(r, size.records)
				for name, interval := range must(p.compute(matrix, histogram)).Intervals {
					tried[name]++
					held[name] += one(interval[0] <= *truth.Named(name) && *truth.Named(name) <= interval[1])
				}
			}
			line := ""
			for _, m := range All {
				if !m.Applies(target.Tables([]*wire.Target{target.Numbered(p.classes, p.bins)})...) || m.Name == "calibration_error" {
					continue
				}
				coverage := held[m.Name] / tried[m.Name]
				line += fmt.Sprintf(" %s %.1f", m.Name, 100*coverage)
				if !(0.925 <= coverage && coverage <= size.most) {
					t.Errorf("%s, %d records: the interval of %s covers %.3f", p.name, size.records, m.Name, coverage)
				}
			}
			t.Logf("%s, %d records:%s", p.name, size.records, line)
		}
	}
}

func TestSlopesAreDerivatives(t *testing.T) {
	for _, p := range populations {
		matrix, histogram := p.sample(rand.New(rand.NewPCG(3, 4)), 300)
		bins := binningtest.Equal(p.bins)
		if bins != nil {
			bins.Tied = []uint32{3, 20, 40}
		}
		for _, m := range All {
			if !m.Applies(target.Tables([]*wire.Target{target.Numbered(p.classes, p.bins)})...) {
				continue
			}
			counts, pad := matrix, padMatrix
			if m.source == riskHistogram {
				counts, pad = histogram, padHistogram
			}
			requireDerivatives(t, p.name, m, func() *table { return samplesOf(counts, bins, pad).padded })
		}
	}
}

func requireDerivatives(t *testing.T, setting string, m Metric, fresh func() *table) {
	const step = 1e-4
	at := func(i, j int, by float64) float64 {
		moved := fresh()
		moved.add(i, j, by)
		value, _ := m.formula(moved)
		return value
	}
	_, slope := m.formula(fresh())
	for i, row := range fresh().cells {
		for j := 0; slope != nil && j < len(row); j++ {
			// This takes no count below its own, and is of the second order.
			if difference := (4*at(i, j, step) - at(i, j, 2*step) - 3*at(i, j, 0)) / (2 * step); !(math.Abs(difference-slope(i, j)) < 1e-6) {
				t.Fatalf("%s, %s at %d, %d: slope %v, difference %v", setting, m.Name, i, j, slope(i, j), difference)
			}
		}
	}
}

// Tables that are mostly zeros are where a formula divides by one.
func TestEveryIntervalHoldsItsFigureAndHasWidth(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	for trial := range 5000 {
		p := populations[trial%len(populations)]
		matrix, histogram := p.sample(r, r.IntN(6))
		m, _ := p.compute(matrix, histogram)
		for _, metric := range All {
			value, interval := m.Named(metric.Name), m.Intervals[metric.Name]
			if value != nil && metric.Name != "calibration_error" &&
				!(metric.least <= interval[0] && interval[0] <= *value && *value <= interval[1] && (interval[1] <= 1 || metric.unbounded) && interval[0] < interval[1]) {
				t.Fatalf("%v: %s is %v in %v", matrix, metric.Name, *value, interval)
			}
		}
	}
}

func BenchmarkCompute(b *testing.B) {
	for _, p := range []population{populations[0], populations[4]} {
		matrix, histogram := p.sample(rand.New(rand.NewPCG(7, 8)), 50_000)
		b.Run(p.name, func(b *testing.B) {
			for b.Loop() {
				p.compute(matrix, histogram)
			}
		})
	}
}
