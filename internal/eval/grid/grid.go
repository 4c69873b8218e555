// Package grid chooses the values on which a challenge counts a time or a number, to suit its sample.
//
// Each member works them out from the challenge's file, so no product that goes into them may be fused
// with a sum. journal/2027-01-04-outcomes.md has the measurements.
package grid

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Resolution returns the greatest of 1, 0.1, 0.01 and 0.001 of which every value is a multiple, or else 0.
func Resolution(values []float64) float64 {
	for _, resolution := range []float64{1, 0.1, 0.01, 0.001} {
		between := func(value float64) bool {
			return math.Abs(value-roundTo(value, resolution)) > max(1e-4*resolution, 1e-7*math.Abs(value))
		}
		if len(values) > 0 && !slices.ContainsFunc(values, between) {
			return resolution
		}
	}
	return 0
}

// OfTimes returns the ends of up to so many intervals of time, each with an equal share of a sample's events, of which there must be some.
// The C-index compares no two records in one interval, and that leaves out the fewest pairs.
func OfTimes(eventTimes []float64, steps int) []float32 {
	times := slices.Sorted(slices.Values(eventTimes))
	return fullestGrid(steps, 0, func(i, n int) float64 { return times[((i+1)*len(times)-1)/n] })
}

// OfValues returns up to so many values from least to most, to the nearest of which a true number is rounded.
// Their density is the cube root of a sample's, which gives the least squared error (Panter and Dite, 1951).
// With no sample they are evenly spaced, or closer near a least value of 0, as suits a stay, a cost or a dose.
func OfValues(values []float64, steps int, least, most, resolution float64) []float32 {
	at := func(share float64) float64 { return least + float64((most-least)*share) }
	switch {
	case len(values) > 0:
		at = cubeRootSpacing(slices.Sorted(slices.Values(values)), least, most)
	case least == 0:
		at = func(share float64) float64 { return most * share * share }
	}
	grid := fullestGrid(steps, resolution, func(i, n int) float64 { return at(float64(i) / float64(max(n-1, 1))) })
	grid[0], grid[len(grid)-1] = float32(least), float32(most)
	moveToHeaps(grid, values)
	return grid
}

// moveToHeaps moves each inner value of a grid to the one that most of its row's records have, if there is such a one, as when pressures are
// written down in tens. Otherwise all of those would be rounded the same way, which no number of records averages out.
func moveToHeaps(grid []float32, values []float64) {
	records, heaps, counted := make([]int, len(grid)), make([]float32, len(grid)), map[float32]int{}
	commonest := make([]int, len(grid))
	for _, value := range values {
		v := float32(value)
		if row, inside := target.Nearest(grid, v); inside {
			records[row]++
			counted[v]++
			if counted[v] > commonest[row] {
				heaps[row], commonest[row] = v, counted[v]
			}
		}
	}
	for row := 1; row < len(grid)-1; row++ {
		if commonest[row] >= 4 && 3*commonest[row] > 2*records[row] {
			grid[row] = heaps[row]
		}
	}
}

// fullestGrid rounds the values that at gives for i from 0 to n−1. Several can round to one, so it raises n while they fit in steps.
func fullestGrid(steps int, resolution float64, at func(i, n int) float64) (fullest []float32) {
	for n := steps; n <= 8*steps; n++ {
		grid := make([]float32, n)
		for i := range grid {
			grid[i] = float32(roundTo(at(i, n), resolution))
		}
		grid = slices.Compact(grid)
		if len(grid) > steps {
			break
		}
		if len(grid) > len(fullest) {
			fullest = grid
		}
	}
	return fullest
}

func roundTo(value, resolution float64) float64 {
	if resolution == 0 {
		return value
	}
	return math.Round(value/resolution) * resolution
}

// cubeRootSpacing maps the shares from 0 to 1 onto the range from least to most, so that equal steps land with
// the cube root of the sorted values' density. That is taken to be even between quantiles, and never quite 0.
func cubeRootSpacing(sorted []float64, least, most float64) func(share float64) float64 {
	knots := []float64{least, most}
	for _, perMille := range []int{0, 3, 10, 25, 50, 100, 150, 200, 250, 300, 350, 400, 450, 500} {
		i := perMille * (len(sorted) - 1) / 1000
		knots = append(knots, min(max(sorted[i], least), most), min(max(sorted[len(sorted)-1-i], least), most))
	}
	slices.Sort(knots)
	knots = slices.Compact(knots)
	upTo := func(knot float64) int {
		n, _ := slices.BinarySearch(sorted, math.Nextafter(knot, math.Inf(1)))
		return n
	}
	weights := make([]float64, len(knots)) // up to each knot
	for i := 1; i < len(knots); i++ {
		width, records := knots[i]-knots[i-1], max(float64(upTo(knots[i])-upTo(knots[i-1])), 0.5)
		weights[i] = weights[i-1] + math.Cbrt(records*width*width)
	}
	return func(share float64) float64 {
		weight := float64(share * weights[len(weights)-1])
		i, _ := slices.BinarySearch(weights, weight)
		if i == 0 {
			return least
		}
		return knots[i-1] + (knots[i]-knots[i-1])*(weight-weights[i-1])/(weights[i]-weights[i-1])
	}
}

// ErrorScale returns the finest scale that spans a number's grid in up to so many steps, or nil if none can.
func ErrorScale(grid []float32, mostSteps int) *wire.Scale {
	for decimals := scale.MaxDecimals; decimals >= -scale.MaxDecimals; decimals-- {
		s, err := scale.New(float64(grid[0]), float64(grid[len(grid)-1]), decimals)
		if err == nil && int(s.High-s.Low) <= mostSteps {
			return s
		}
	}
	return nil
}
