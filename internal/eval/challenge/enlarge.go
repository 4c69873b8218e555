package challenge

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A sample of fewer than fewRecords is too small to show where a model's highest risks lie, and is enlarged to enlargedRecords.
// A larger one gains as many.
const fewRecords, enlargedRecords = 2000, 4096

// ForBins returns the records to fit a model's bins to. Of images, that is the sample itself.
//
// Of a table it makes more, which reach further than the sample does, and which the model cannot know by heart. Each mixes two of the sample's records
// and stretches the result about the mean, as in a smoothed bootstrap. A feature with few values only takes that of one or the other,
// and a value that a tenth of the records share, such as a count of 0, stays as it is. So does one that would go below 0 where the sample never does.
// If a model's risk is highest at the least count or length, the finest bins would otherwise go to risks that no real record has.
// With noise that holds only for a long tail, since its few bins were spaced on other features that did go below 0.
// Nor does a value pass any other end of the sample from which a long tail leads away.
// A feature that comes in even steps keeps them, so that the bins of its rarer values are marked as tied.
func ForBins(spec *wire.ChallengeSpec, sample *records.Set) *records.Set {
	if len(spec.Shape) > 0 {
		return sample
	}
	const fewValues, kept = 10, 0.9
	rng, width, size := rand.New(rand.NewPCG(0, 0)), len(spec.Features), sample.Len()
	means, discrete, bounds, shared := make([]float64, width), make([]bool, width), make([][2]float32, width), make([][]float32, width)
	steps := make([]evenSteps, width)
	for f, column := range ledger.Dictionary(spec) {
		var values []float32
		for i := f; i < len(sample.Features); i += width {
			if value := sample.Features[i]; value == value {
				values, means[f] = append(values, value), means[f]+float64(value)
			}
		}
		means[f] /= float64(len(values))
		slices.Sort(values)
		for i, tenth := 0, max(size/10, 2); i+tenth < len(values); i++ {
			if values[i] == values[i+tenth] && !slices.Contains(shared[f], values[i]) {
				shared[f] = append(shared[f], values[i])
			}
		}
		bounds[f] = boundsOf(values, means[f], spec.Noise != nil)
		steps[f] = stepsOf(values)
		discrete[f] = len(column.Categories) > 0 || len(slices.Compact(values)) <= fewValues
	}
	set := &records.Set{Schema: sample.Schema}
	if size >= fewRecords {
		set.Features = slices.Clone(sample.Features)
	}
	for i := range enlargedRecords {
		first, second, stretch := sample.Features[i*max(size, enlargedRecords)/enlargedRecords%size*width:], sample.Features[rng.IntN(size)*width:], 0.85+rng.ExpFloat64()/4
		for f, mean := range means {
			value := first[f]
			mixed := float32(mean + stretch*(kept*(float64(value)-mean)+math.Sqrt(1-kept*kept)*(float64(second[f])-mean)))
			mixed = steps[f].nearest(mixed)
			switch {
			case discrete[f] && rng.Float64() > kept:
				value = second[f]
			case discrete[f] || mixed != mixed || slices.Contains(shared[f], value) || mixed < bounds[f][0] || mixed > bounds[f][1]:
			case len(spec.Scales) == 0:
				value = mixed
			default:
				if n, inside := scale.Round(spec.Scales[f], mixed); inside {
					value = float32(scale.Value(spec.Scales[f], n))
				}
			}
			set.Features = append(set.Features, value)
		}
	}
	return set
}

// boundsOf returns the least and the greatest value to make up for a feature, whose values are sorted.
// A tail is long if the standard deviation is over three quarters of the way from the mean to the other end.
func boundsOf(values []float32, mean float64, withNoise bool) [2]float32 {
	bounds := [2]float32{float32(math.Inf(-1)), float32(math.Inf(1))}
	if len(values) == 0 {
		return bounds
	}
	var squares float64
	for _, value := range values {
		squares += (float64(value) - mean) * (float64(value) - mean)
	}
	isNear := func(end float32) bool {
		return math.Sqrt(squares/float64(len(values))) > 0.75*math.Abs(mean-float64(end))
	}
	least, greatest := values[0], values[len(values)-1]
	switch {
	case least >= 0 && isNear(0):
		bounds[0] = 0
	case isNear(least):
		bounds[0] = least
	case least >= 0 && !withNoise:
		bounds[0] = 0
	}
	if isNear(greatest) {
		bounds[1] = greatest
	}
	return bounds
}
