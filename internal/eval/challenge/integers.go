package challenge

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Integers returns a set's features on the scales of a challenge that proves inference, record by record.
// A value that is off its scale gives a [*records.RowError], which does not quote it.
func Integers(spec *wire.ChallengeSpec, set *records.Set) ([]int32, error) {
	integers, width := make([]int32, len(set.Features)), len(spec.Scales)
	for i, value := range set.Features {
		s, inside := spec.Scales[i%width], false
		if integers[i], inside = scale.Round(s, value); !inside {
			err := fmt.Errorf("the challenge's scale runs from %v to %v; check the value and its unit", scale.Value(s, s.Low), scale.Value(s, s.High))
			return nil, &records.RowError{Row: i/width + 1, Column: spec.Features[i%width], Err: err}
		}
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
