package bench

import (
	"math"
	"slices"
	"strconv"
	"time"
)

// A Figure is a measurement. It is infinite for a wait that never ended, and not a number
// where there was nothing to measure. JSON has null for both.
type Figure float64

// MarshalJSON keeps six decimal places.
func (f Figure) MarshalJSON() ([]byte, error) {
	if x := float64(f); !math.IsInf(x, 0) && !math.IsNaN(x) {
		return strconv.AppendFloat(nil, math.Round(x*1e6)/1e6, 'f', -1, 64), nil
	}
	return []byte("null"), nil
}

// show returns the figure with its unit, for people.
func (f Figure) show(decimals int, unit string) string {
	switch x := float64(f); {
	case math.IsNaN(x):
		return "none"
	case math.IsInf(x, 0):
		return "endless"
	default:
		return strconv.FormatFloat(x, 'f', decimals, 64) + unit
	}
}

func ratio[A, B int | int64 | float64](a A, b B) Figure {
	if b == 0 {
		return Figure(math.NaN())
	}
	return Figure(a) / Figure(b)
}

// waits are lengths of time in seconds.
type waits []Figure

// add adds an endless wait if until is 0.
func (w *waits) add(from, until time.Duration) {
	if until == 0 {
		*w = append(*w, Figure(math.Inf(1)))
	} else {
		*w = append(*w, Figure((until - from).Seconds()))
	}
}

// percentile returns the least wait that so many in a hundred do not exceed.
func (w waits) percentile(p int) Figure {
	if len(w) == 0 {
		return Figure(math.NaN())
	}
	return slices.Sorted(slices.Values(w))[(len(w)*p+99)/100-1]
}
