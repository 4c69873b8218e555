// Package scale turns features into integers, in a challenge that proves inference.
//
// An organiser's bounds become a scale with [New]. A hospital calls [Round] on each value, and
// proves things about the result; [Value] is what a model that is not proved sees in its place.
// Each step is one IEEE 754 operation, so every machine gives the same answer.
package scale

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// MaxInteger bounds the size of a feature's integer. A float32 has no finer steps than that.
	MaxInteger = 1<<23 - 1
	// MaxDecimals bounds a scale's decimals, of either sign. A float32 times 10^12 is still exact in a float64.
	MaxDecimals = 12
)

// New returns the scale that runs from least to most, in steps of 10^-decimals.
func New(least, most float64, decimals int) (*wire.Scale, error) {
	if decimals < -MaxDecimals || decimals > MaxDecimals {
		return nil, errDecimals
	}
	s := &wire.Scale{Decimals: int32(decimals)}
	low, high := steps(s, least), steps(s, most)
	if !(max(-low, high) <= MaxInteger && low < high) {
		return nil, errBounds
	}
	s.Low, s.High = int32(low), int32(high)
	return s, nil
}

// Finest is [New] with as many decimals as fit.
func Finest(least, most float64) (s *wire.Scale, err error) {
	for decimals := MaxDecimals; decimals >= -MaxDecimals && s == nil; decimals-- {
		s, err = New(least, most, decimals)
	}
	return s, err
}

var (
	errDecimals = fmt.Errorf("decimals must be from %d to %d", -MaxDecimals, MaxDecimals)
	errBounds   = errors.New("min must be below max, and neither more than " + strconv.Itoa(MaxInteger) + " steps from 0; narrow them, or keep fewer decimals")
)

// Check refuses a scale that [New] would not return.
func Check(s *wire.Scale) error {
	switch {
	case s.GetDecimals() < -MaxDecimals || s.GetDecimals() > MaxDecimals:
		return errDecimals
	case s.GetLow() < -MaxInteger || s.GetHigh() > MaxInteger || s.GetLow() >= s.GetHigh():
		return errBounds
	}
	return nil
}

// Ranges returns the ranges of the integers on some scales.
func Ranges(scales []*wire.Scale) []intmodel.Range {
	ranges := make([]intmodel.Range, len(scales))
	for i, s := range scales {
		ranges[i] = intmodel.Range{Min: s.Low, Max: s.High}
		if s.Missing {
			ranges[i].Min = Missing(s)
		}
	}
	return ranges
}

// Missing returns the integer that stands for a missing value, on a scale that allows one.
func Missing(s *wire.Scale) int32 { return s.Low - 1 }

// Round returns the integer nearest to a value's number of steps, and in a tie the even one.
// It reports false if that lies outside the scale. NaN is a missing value.
func Round(s *wire.Scale, value float32) (int32, bool) {
	n := steps(s, float64(value))
	if !(float64(s.Low) <= n && n <= float64(s.High)) {
		if s.Missing && math.IsNaN(n) {
			return Missing(s), true
		}
		return 0, false
	}
	return int32(n), true
}

// Clip is [Round] for a prediction, which gets the nearer end of the scale if it lies outside. NaN counts as 0.
func Clip(s *wire.Scale, value float32) int32 {
	if value != value {
		value = 0
	}
	return int32(min(max(steps(s, float64(value)), float64(s.Low)), float64(s.High)))
}

// Value returns the value that an integer stands for, which is NaN for a missing one.
func Value(s *wire.Scale, n int32) float64 {
	if s.Missing && n == Missing(s) {
		return math.NaN()
	}
	return shift(float64(n), -s.Decimals)
}

func steps(s *wire.Scale, value float64) float64 { return math.RoundToEven(shift(value, s.Decimals)) }

// shift returns x·10^places. It divides for negative places, since only whole powers of ten are exact.
func shift(x float64, places int32) float64 {
	if places < 0 {
		return x / math.Pow10(int(-places))
	}
	return float64(x * math.Pow10(int(places)))
}
