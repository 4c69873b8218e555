package quantize

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// batchNormalised returns a network of 16 layers of 128 ReLUs, each behind a batch normalisation that has the means and variances of some records.
func batchNormalised(rng *rand.Rand, classes int) []byte {
	const width, records = 128, 1000
	values := randomRecords(records)
	layer := func(g graph, x string, inputs, outputs int) (string, []float32) {
		weights, sums := make([]float32, inputs*outputs), make([]float32, records*outputs)
		for i := range weights {
			weights[i] = float32((2*rng.Float64() - 1) / math.Sqrt(float64(inputs)))
			for r := range records {
				sums[r*outputs+i%outputs] += float32(weights[i] * values[r*inputs+i/outputs])
			}
		}
		return g.op("MatMul", x, g.matrix(inputs, weights...)), sums
	}
	return file(func(g graph) string {
		x, inputs := g.x, 2
		for range 16 {
			x, values = layer(g, x, inputs, width)
			means, variances := make([]float32, width), make([]float32, width)
			for i, sum := range values {
				means[i%width] += sum / records
			}
			for i, sum := range values {
				variances[i%width] += (sum - means[i%width]) * (sum - means[i%width]) / records
			}
			for i, sum := range values {
				values[i] = max(sum-means[i%width], 0) / float32(math.Sqrt(float64(variances[i%width])+1e-5))
			}
			ones := g.list(slices.Repeat([]float32{1}, width)...)
			x, inputs = g.op("Relu", g.op("BatchNormalization", x, ones, g.list(make([]float32, width)...), g.list(means...), g.list(variances...))), width
		}
		x, _ = layer(g, x, width, classes)
		return x
	})
}

// The weights are drawn as PyTorch first draws them. This is the worst of the first 30 seeds.
func TestAWideNetworkOfSixteenNormalisedLayersIsProved(t *testing.T) {
	admitted, err := model.Admit(batchNormalised(rand.New(rand.NewPCG(9, 6)), 10), model.Task{Shape: []int{2}, Heads: model.Classifier(10)})
	if err != nil {
		bugtest.SetUpFailed(t, err)
	}
	wide := &wire.Scale{Decimals: 3, Low: -8_000_000, High: 8_000_000}
	if _, err := inBins(admitted, []*wire.Scale{wide, wide}, nil); err != nil {
		t.Error(err)
	}
}
