// Package scale is as much of ledger/scale as version 1 of the rules uses, frozen with them.
package scale

import (
	"errors"
	"fmt"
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
