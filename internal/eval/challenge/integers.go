package challenge

import (
	"cmp"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Integers returns a set's features on the scales of a challenge that proves inference, record by record.
// Values that are off their scales give a [*records.BadCells], which does not quote them.
func Integers(spec *wire.ChallengeSpec, set *records.Set) ([]int32, error) {
	integers := make([]int32, 0, len(set.Features))
	if err := EachIntegers(spec, set, func(some []int32) { integers = append(integers, some...) }); err != nil {
		return nil, err
	}
	return integers, nil
}

// EachIntegers is [Integers] for a set that need not fit in memory. It calls use with a few records at a time, which use must not keep.
func EachIntegers(spec *wire.ChallengeSpec, set *records.Set, use func([]int32)) error {
	var bad records.BadCells
	var integers []int32
	scales, row, lastBad := form.Scales(spec), 0, 0
	err := set.EachValues(len(scales), func(values []float32) {
		integers = integers[:0]
		for record := range slices.Chunk(values, len(scales)) {
			row++
			for f, value := range record {
				n, inside := scale.Round(scales[f], value)
				integers = append(integers, n)
				if !inside && (set.Stored == nil || lastBad != row) { // a large record is one cell
					bad.Add(&records.RowError{Row: row, Column: form.FeatureName(spec, f), Err: records.OffScale(scales[f])})
					lastBad = row
				}
			}
		}
		use(integers)
	})
	return cmp.Or(err, bad.Err())
}

// Values returns the features that those integers stand for, which are what a model sees if it is not proved.
func Values(spec *wire.ChallengeSpec, integers []int32) []float32 {
	values := make([]float32, len(integers))
	for i, n := range integers {
		values[i] = float32(scale.Value(spec.Scales[i%len(spec.Scales)], n))
	}
	return values
}

// Committed returns a function that adds to each record's integers the truths whose errors or losses are counted, which a hospital
// commits to as its last features. It takes the integers of all the set's records in order, in one call or several.
func Committed(spec *wire.ChallengeSpec, set *records.Set) func(integers []int32) []int32 {
	scales := target.TruthScales(spec.Targets)
	if scales == nil {
		return func(integers []int32) []int32 { return integers }
	}
	var truths [][]float32
	for place, t := range spec.Targets {
		if target.TruthScale(t) != nil {
			truths = append(truths, set.TruthsOf(place))
		}
	}
	record, width := 0, form.RecordWidth(spec)
	return func(integers []int32) []int32 {
		committed := make([]int32, 0, len(integers)/width*(width+len(scales)))
		for features := range slices.Chunk(integers, width) {
			committed = append(committed, features...)
			for i, s := range scales {
				committed = append(committed, scale.Clip(s, truths[i][record]))
			}
			record++
		}
		return committed
	}
}
