//go:build linux && cgo

package trial

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// Seven records in ten are near 10, and the rest near 31. The order within each cluster matters more than a regression finds.
func TestAFeatureInTwoNarrowClustersIsStoppedOrRight(t *testing.T) {
	if bugtest.StillOpen(t, "W480") {
		return
	}
	requireStoppedOrRight(t, 100, 0.14, -5, func(rng *rand.Rand) (x, logit float64) {
		z := rng.NormFloat64()
		return math.Round(1000*(10+z+20*one(z > 0.5))) / 1000, 2*z - 3
	})
}

// The feature is a saturation in whole percents, and the highest risks lie in its tail.
func TestTiesInTheTailOfAWholeNumberAreStoppedOrRight(t *testing.T) {
	requireStoppedOrRight(t, 100, -0.4, 35, func(rng *rand.Rand) (x, logit float64) {
		x = 100 - 4*rng.ExpFloat64()
		return math.Round(x), 35 - 0.4*x
	})
}

// The same saturation, given as a share of 1.
func TestTiesInTheTailOfOtherStepsAreStoppedOrRight(t *testing.T) {
	requireStoppedOrRight(t, 100, -40, 35, func(rng *rand.Rand) (x, logit float64) {
		x = 100 - 4*rng.ExpFloat64()
		return math.Round(x) / 100, 35 - 0.4*x
	})
}

// The feature is a percentile, so its values stop short at 100, and the highest risks crowd just below that.
func TestAFeatureWithAHardEndIsStoppedOrRight(t *testing.T) {
	if bugtest.StillOpen(t, "W490") {
		return
	}
	requireStoppedOrRight(t, 300, 0.12, -13.5, func(rng *rand.Rand) (x, logit float64) {
		z := rng.NormFloat64()
		return 50 * math.Erfc(-z/math.Sqrt2), 2.4*z - 5.5
	})
}

// The feature is the logarithm of a count, so its steps shrink along its tail.
func TestTiesInTheTailOfUnevenStepsAreStoppedOrRight(t *testing.T) {
	if bugtest.StillOpen(t, "W481") {
		return
	}
	requireStoppedOrRight(t, 100, 4, -10, func(rng *rand.Rand) (x, logit float64) {
		count := math.Round(4 * rng.ExpFloat64())
		return math.Round(1000*math.Log1p(count)) / 1000, 0.4*count - 5
	})
}

// requireStoppedOrRight tries a regression on one feature, with exact counts, on five samples.
func requireStoppedOrRight(t *testing.T, inSample int, slope, intercept float32, record func(*rand.Rand) (x, logit float64)) {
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
		tried := must(Run(t.Context(), spec, b.Model().Bytes(), draw(inSample), nil))
		if tried.FarOff != nil {
			continue
		}
		r := must(Run(t.Context(), spec, b.Model().Bytes(), draw(20_000), tried.Bins))
		for _, limit := range limits {
			if published := *r.Metrics.Named(limit.name); math.Abs(published-r.Exact[limit.name]) > limit.most {
				t.Errorf("on seed %d, %s would be published as %.4f, and is %.4f", seed, limit.name, published, r.Exact[limit.name])
			}
		}
	}
}
