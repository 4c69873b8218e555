package training

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// testPlan is for a network, or with no hidden units for softmax regression.
func testPlan(features, hidden, classes int, clipMilli uint32, roundCost uint64) *Plan {
	spec := &wire.JobSpec{
		Architecture: wire.Architecture_ARCHITECTURE_NETWORK, Hidden: uint32(hidden), Rounds: 1, LearningRateMilli: 1, ClipMilli: clipMilli,
		Centres: make([]float32, features), Scales: slices.Repeat([]float32{1}, features), RoundCost: roundCost,
	}
	if hidden == 0 {
		spec.Architecture = wire.Architecture_ARCHITECTURE_SOFTMAX
	}
	if roundCost > 0 {
		spec.Delta = 1e-6
	}
	p, err := NewPlan(spec, &wire.ChallengeSpec{Features: make([]string, features), Targets: []*wire.Target{{Classes: make([]string, classes)}}, MinHospitals: 5})
	if err != nil {
		panic(err)
	}
	return p
}

// Privacy rests on this, so it must hold for the worst weights and records that the rules allow.
func TestOneRecordMovesTheCountsNoFurtherThanTheSensitivity(t *testing.T) {
	shapes := [][3]int{{1, 0, 2}, {30, 0, 10}, {999, 0, 2}, {1, 666, 2}, {1997, 1, 2}, {30, 40, 10}, {1, 19, 98}}
	rapid.Check(t, func(t *rapid.T) {
		shape := rapid.SampledFrom(shapes).Draw(t, "shape")
		p := testPlan(shape[0], shape[1], shape[2], rapid.SampledFrom([]uint32{minClipMilli, 333, 2000, maxClipMilli}).Draw(t, "clip"), 0)
		p.Spec.Calibrated = rapid.Bool().Draw(t, "calibrated")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		weightLimit := rapid.SampledFrom([]int64{10, One, MaxWeight * One}).Draw(t, "weights")
		featureLimit := rapid.SampledFrom([]float32{0.001, 1, math.MaxFloat32}).Draw(t, "features")
		weights := make([]int64, p.Parameters)
		for i := range weights {
			weights[i] = clamp(random.Int64N(4*weightLimit)-2*weightLimit, weightLimit)
		}
		all := Records{Features: make([]float32, 4*shape[0]), Labels: []int{0, 1, 1, random.IntN(shape[2])}}
		for i := range all.Features {
			all.Features[i] = (2*random.Float32() - 1) * featureLimit
		}

		pass, exact, square := p.newPass(weights), make([]int64, p.Parameters), new(big.Int)
		pass.forward(all.Features[:shape[0]])
		pass.backward(all.Labels[3])
		pass.clipErrors()
		pass.addTo(exact)
		for _, entry := range exact {
			square.Add(square, new(big.Int).Mul(big.NewInt(entry), big.NewInt(entry)))
		}
		if limit := big.NewInt(p.clip * One); square.Cmp(limit.Mul(limit, limit)) > 0 {
			t.Fatalf("a clipped gradient has the squared norm %v, above %v", square, limit)
		}

		a := p.Counts(1, weights, Records{Features: all.Features[:3*shape[0]], Labels: all.Labels[:3]}, [32]byte{})
		b := p.Counts(1, weights, Records{Features: all.Features[shape[0]:], Labels: all.Labels[1:]}, [32]byte{})
		var moved uint64
		for i, bound := range p.Statement(nil, 1, 3).Bounds {
			moved += (a[i] - b[i]) * (a[i] - b[i])
			if a[i] > bound {
				t.Fatalf("count %d is %d, above its bound of %d", i, a[i], bound)
			}
		}
		if moved > p.sensitivity()*p.sensitivity() {
			t.Fatalf("one record moved the counts by %.1f, above %d", math.Sqrt(float64(moved)), p.sensitivity())
		}
	})
}

func TestTheLongestGradientDoesNotDependOnTheLabel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, shape := range slices.Repeat([][3]int{{5, 0, 2}, {5, 0, 4}, {5, 7, 2}, {5, 7, 4}}, 20) {
		p := testPlan(shape[0], shape[1], shape[2], 1000, 0)
		pass, record := p.newPass(make([]int64, p.Parameters)), make([]float32, shape[0])
		for i := range pass.weights {
			pass.weights[i], record[i%len(record)] = random.Int64N(2*One)-One, float32(random.NormFloat64())
		}
		pass.forward(record)
		own, found := make([]uint64, p.Classes), make([]uint64, p.Classes)
		for label := range p.Classes {
			pass.backward(label)
			pass.findLongest(label)
			found[label] = pass.longest
			for n := range p.Layers {
				own[label] += squaredNorm(dot(pass.errors[n], pass.errors[n]), dot(pass.inputs[n], pass.inputs[n]))
			}
		}
		if want := float64(slices.Max(own)); float64(slices.Min(found)) < 0.999*want || float64(slices.Max(found)) > 1.001*want {
			t.Fatalf("%v: the labels' gradients have %v, and the longest was taken for %v", shape, own, found)
		}
	}
}

func TestAnyKHospitalsAddTheStatedNoise(t *testing.T) {
	const cost = 20_000_000
	noisy, exact := testPlan(199, 0, 10, 1000, cost), testPlan(199, 0, 10, 1000, 0)
	weights, records := make([]int64, noisy.Parameters), Records{Features: make([]float32, 199), Labels: []int{3}}
	noiseOf := func(records Records, secret byte) (noise []float64) {
		clean, counts := exact.Counts(1, weights, records, [32]byte{}), noisy.Counts(1, weights, records, [32]byte{secret})
		for i := range clean {
			count := counts[i] + counts[len(clean)+i] // as it is summed
			noise = append(noise, float64(int64(count)-noisy.offset(1)-(int64(clean[i])-exact.offset(1))))
		}
		return noise
	}
	sum := make([]float64, noisy.Parameters)
	for hospital := range byte(4) { // the fifth knows its own
		for i, x := range noiseOf(records, hospital) {
			sum[i] += x
		}
	}
	var variance float64
	for _, x := range sum {
		variance += x * x / float64(len(sum))
	}
	// Replacing a record moves the sum by two clipping norms, and ρ = Δ²/2σ².
	if rho := 1e9 * (2 * clipUnits) * (2 * clipUnits) / (2 * variance); rho > 1.08*cost || rho < 0.85*cost {
		t.Errorf("the noise of four hospitals costs %.0f, and the job says %d", rho, cost)
	}
	if !slices.Equal(noiseOf(records, 0), noiseOf(records, 0)) {
		t.Error("a second report has fresh noise, which would average out")
	}
	if slices.Equal(noiseOf(records, 0), noiseOf(Records{Features: records.Features, Labels: []int{4}}, 0)) {
		t.Error("two gradients got the same noise, so their difference would be exact")
	}
}

func TestTheLargestCountsCanBeProvedAndDecrypted(t *testing.T) {
	p := testPlan(1, 0, 2, 1000, 0)
	p.sigma = privacy.MaxSigma
	const seats = 4096
	if 2*p.offset(MaxRecords) > 1<<32 || seats*2*p.offset(MaxPanelRecords/seats) > 1<<36 {
		t.Error("the limits allow counts that a tally cannot hold")
	}
}

func TestALiarsPullIsBounded(t *testing.T) {
	p := testPlan(199, 0, 10, 1000, 0)
	p.Spec.LearningRateMilli = milli
	zero := State{Weights: make([]int64, p.Parameters), Velocity: make([]int64, p.Parameters)}
	// The liar has a tenth of the records, and sends every count at its bound. The others' gradient is 0.
	sum := p.Statement(nil, 1, 100).Bounds
	for i := range sum {
		sum[i] += uint64(p.offset(900))
	}
	next, err := p.Advance(zero, 1, sum, []uint64{100, 900})
	if step := math.Sqrt(float64(dot(next.Weights, next.Weights))) / One; err != nil || step > 0.4 {
		t.Errorf("the liar moved the weights by %.2f clipping norms (%v)", step, err)
	}
}

func TestDecay(t *testing.T) {
	for x := int64(0); x < 40*One; x += 997 {
		if got, want := float64(decay(x))/(1<<30), math.Exp(-float64(x)/One); math.Abs(got-want) > 1e-6 {
			t.Fatalf("exp(-%v) is %v, not %v", float64(x)/One, want, got)
		}
	}
}

func TestAWithdrawnRecordIsInNoGradientAndNoNoise(t *testing.T) {
	p := testPlan(1, 0, 2, 1000, 1_000_000)
	countsOf := func(feature float32, label int, withdrawn ...int) []uint64 {
		return p.Counts(1, make([]int64, p.Parameters), Records{Features: []float32{0.5, feature, -1}, Labels: []int{1, label, 0}, Withdrawn: withdrawn}, [32]byte{1})
	}
	if !slices.Equal(countsOf(2, 0, 1), countsOf(-3, 1, 1)) || slices.Equal(countsOf(2, 0, 1), countsOf(2, 0)) {
		t.Error("the counts depend on a withdrawn record, or withdrawing changes nothing")
	}
}
