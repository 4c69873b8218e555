//go:build linux && cgo

package trial

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

// Seven records in ten are near 10, and the rest near 31. The order within each cluster matters more than a regression finds.
func TestAFeatureInTwoNarrowClustersLosesLittleAfterARefit(t *testing.T) {
	requireNearAfterARefit(t, 100, 0.14, -5, func(rng *rand.Rand) (x, logit float64) {
		z := rng.NormFloat64()
		return math.Round(1000*(10+z+20*one(z > 0.5))) / 1000, 2*z - 3
	})
}

// The feature is a saturation in whole percents, and the highest risks lie in its tail.
func TestTiesInTheTailOfAWholeNumberLoseLittleAfterARefit(t *testing.T) {
	requireNearAfterARefit(t, 100, -0.4, 35, func(rng *rand.Rand) (x, logit float64) {
		x = 100 - 4*rng.ExpFloat64()
		return math.Round(x), 35 - 0.4*x
	})
}

// The same saturation, given as a share of 1.
func TestTiesInTheTailOfOtherStepsLoseLittleAfterARefit(t *testing.T) {
	requireNearAfterARefit(t, 100, -40, 35, func(rng *rand.Rand) (x, logit float64) {
		x = 100 - 4*rng.ExpFloat64()
		return math.Round(x) / 100, 35 - 0.4*x
	})
}

// The feature is a percentile, so its values stop short at 100, and the highest risks crowd just below that.
func TestAFeatureWithAHardEndLosesLittleAfterARefit(t *testing.T) {
	requireNearAfterARefit(t, 300, 0.12, -13.5, func(rng *rand.Rand) (x, logit float64) {
		z := rng.NormFloat64()
		return 50 * math.Erfc(-z/math.Sqrt2), 2.4*z - 5.5
	})
}

// The feature is the logarithm of a count, so its steps shrink along its tail.
func TestTiesInTheTailOfUnevenStepsLoseLittleAfterARefit(t *testing.T) {
	requireNearAfterARefit(t, 100, 4, -10, func(rng *rand.Rand) (x, logit float64) {
		count := math.Round(4 * rng.ExpFloat64())
		return math.Round(1000*math.Log1p(count)) / 1000, 0.4*count - 5
	})
}

// requireNearAfterARefit tries a regression on one feature, with exact counts, on five samples.
func requireNearAfterARefit(t *testing.T, inSample int, slope, intercept float32, record func(*rand.Rand) (x, logit float64)) {
	spec, b := termsOfOneFeature(0), onnx.NewBuilder()
	scaled := b.Op("Mul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{slope}))})
	b.Output(b.Op("Sigmoid", []string{b.Op("Add", []string{scaled, b.Constant(onnx.NewTensor([]float32{intercept}))})}), onnx.DataType_FLOAT, 1)
	for seed := range uint64(5) {
		rng := rand.New(rand.NewPCG(seed, 2))
		draw := func(count int) *records.Set {
			set := &records.Set{Schema: challenge.Schema(spec)}
			for range count {
				x, logit := record(rng)
				set.Features, set.Labels = append(set.Features, float32(x)), append(set.Labels, int(one(rng.Float64() < 1/(1+math.Exp(-logit)))))
			}
			return set
		}
		requireNear(t, refitted(t, spec, b.Model().Bytes(), draw(inSample), draw(20_000)))
	}
}
