package challenge

import (
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Integers returns a set's features on the scales of a challenge that proves inference, record by record.
// Values that are off their scales give a [*records.BadCells], which does not quote them.
func Integers(spec *wire.ChallengeSpec, set *records.Set) ([]int32, error) {
	integers, width := make([]int32, len(set.Features)), len(spec.Scales)
	var bad records.BadCells
	for i, value := range set.Features {
		s, inside := spec.Scales[i%width], false
		integers[i], inside = scale.Round(s, value)
		if !inside {
			bad.Add(&records.RowError{Row: i/width + 1, Column: spec.Features[i%width], Err: records.OffScale(s)})
		}
	}
	if err := bad.Err(); err != nil {
		return nil, err
	}
	return integers, nil
}

// Values returns the features that those integers stand for, which are what a model sees if it is not proved.
func Values(spec *wire.ChallengeSpec, integers []int32) []float32 {
	values := make([]float32, len(integers))
	for i, n := range integers {
		values[i] = float32(scale.Value(spec.Scales[i%len(spec.Scales)], n))
	}
	return values
}
