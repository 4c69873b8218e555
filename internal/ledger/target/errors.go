package target

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Counted returns every table that a report counts: those of [Tables], which a model predicts, and
// then a table of [Error] for each number that has an error scale, and two of [Digit] for each loss over classes.
func Counted(targets []*wire.Target) []Table {
	tables := Tables(targets)
	for of, t := range targets {
		if t.ErrorScale != nil {
			tables = append(tables, Table{Target: t, Of: of, Kind: Error, Rows: 1, Columns: 2*len(errorSizes(t.ErrorScale)) + 1})
		}
		if HasLossOverClasses(t) {
			tables = append(tables,
				Table{Target: t, Of: of, Kind: Digit, Rows: 1, Columns: int(t.Loss.Steps>>LowBits(t)) + 1},
				Table{Target: t, Of: of, Kind: Digit, IsLow: true, Rows: 1, Columns: 1 << LowBits(t)})
		}
	}
	return tables
}

// HasLossOverClasses reports whether a target has a log loss or a Brier score of more than two classes.
// That depends on a record's bin for every class, and so follows from no cell of the tables that a model predicts.
func HasLossOverClasses(t *wire.Target) bool {
	rule := t.GetLoss().GetRule()
	return len(t.GetClasses()) > 2 && (rule == wire.Loss_RULE_LOG_LOSS || rule == wire.Loss_RULE_BRIER)
}

// LowBits returns how many bits of such a loss are in its low digit.
func LowBits(t *wire.Target) int { return bits.Len32(t.Loss.Steps) / 2 }

// TruthScales returns the scales of the truths that some table reads, in the order of their targets.
func TruthScales(targets []*wire.Target) (scales []*wire.Scale) {
	for _, t := range targets {
		if s := TruthScale(t); s != nil {
			scales = append(scales, s)
		}
	}
	return scales
}

// TruthScale returns that of one target, or nil.
func TruthScale(t *wire.Target) *wire.Scale {
	if HasLossOverClasses(t) {
		return &wire.Scale{High: int32(len(t.Classes) - 1)}
	}
	return t.ErrorScale
}

// ErrorCuts returns the rising cuts of a table of [Error]. An error is a whole number of the scale's steps, and
// its column is the number of cuts that it is strictly above. The error 0 has the middle column to itself.
func ErrorCuts(s *wire.Scale) (cuts []int64) {
	sizes := errorSizes(s)
	for _, size := range slices.Backward(sizes) {
		cuts = append(cuts, -size-1)
	}
	return append(cuts, sizes...)
}

// An ErrorColumn has the least and the greatest error in one column of a table of [Error], in the number's unit, and the one that stands for them.
type ErrorColumn struct{ Least, Value, Most float64 }

// ErrorColumns lets the harmonic mean of a column's ends stand for it, since that is off by the same share at both.
func ErrorColumns(s *wire.Scale) (columns []ErrorColumn) {
	span, step := int64(s.High)-int64(s.Low), scale.Value(s, 1)
	least := -span
	for _, most := range append(ErrorCuts(s), span) {
		c := ErrorColumn{Least: float64(least) * step, Most: float64(most) * step}
		if most != 0 {
			c.Value = float64(2*least*most) / float64(least+most) * step
		}
		columns, least = append(columns, c), most+1
	}
	return columns
}

// errorSizes returns the greatest error of each column from the middle one up, but for the last, which ends at the scale's span.
// No column's greatest is over 4% above its least, so their harmonic mean is within 2% of every error in it.
func errorSizes(s *wire.Scale) (sizes []int64) {
	for size := int64(0); size < int64(s.High)-int64(s.Low); size = (size + 1) * 104 / 100 {
		sizes = append(sizes, size)
	}
	return sizes
}

// checkErrorScale takes a target that is otherwise sound.
func checkErrorScale(t *wire.Target) error {
	switch {
	case t.ErrorScale == nil:
		return nil
	case TypeOf(t) != Numeric || (t.Clipped && t.Loss == nil):
		return errors.New("only a number has an error scale, and a clipped one only with a loss")
	case scale.Check(t.ErrorScale) != nil:
		return fmt.Errorf("its error scale: %w", scale.Check(t.ErrorScale))
	}
	low, hasLow := scale.Round(t.ErrorScale, t.Grid[0])
	high, hasHigh := scale.Round(t.ErrorScale, t.Grid[len(t.Grid)-1])
	if !hasLow || !hasHigh || low != t.ErrorScale.Low || high != t.ErrorScale.High || t.ErrorScale.Missing {
		return errors.New("its error scale must run from the first value of its grid to the last, and allow no missing value")
	}
	return nil
}
