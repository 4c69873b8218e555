package training

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital in a cohort of exactly K knows its own noise, and the sums are public. Scores allow for that.
func TestAJobKeepsItsEpsilonAgainstOneOfItsOwnHospitals(t *testing.T) {
	const cost, others = 20_000_000, 4
	p := testPlan(199, 0, 10, 1000, cost)
	sensitivity, variance := float64(p.sensitivity()), others*float64(p.sigma)*float64(p.sigma)
	if rho := 1e9 * sensitivity * sensitivity / (2 * variance); rho > cost {
		t.Errorf("against one of its five hospitals a round costs %.0f, and %d is charged", rho, cost)
	}
}

// A liar can send the end of a count's range in every round, so that range must have no room for noise.
func TestALiarCannotAimItsNoise(t *testing.T) {
	const records = 100
	p := testPlan(199, 0, 10, 1000, 20_000_000)
	furthest := int64(p.Statement(nil, 1, records).Bounds[0]) - p.reach(records) // which is the count of a gradient of zero
	if aimed := furthest - p.reach(records); aimed > int64(p.sigma) {
		t.Errorf("beyond the share of its records, it can move each count by %d sigma in a direction that it chooses", aimed/int64(p.sigma))
	}
}

func TestVectorsOfARoundsNoise(t *testing.T) {
	var file struct {
		Cases []struct {
			Parameters   int
			MinHospitals uint32 `json:"min_hospitals"`
			RoundCost    uint64 `json:"round_cost"`
			Records      uint64
			NoiseWidth   uint32 `json:"noise_width"`
			CountBound   uint64 `json:"count_bound"`
			NoiseBound   uint64 `json:"noise_bound"`
			Offset       int64
		}
	}
	vectors.Read(t, "testdata/noise.json", &file)
	for _, v := range file.Cases {
		features := v.Parameters - 1
		p, err := NewPlan(&wire.JobSpec{
			Architecture: wire.Architecture_ARCHITECTURE_LOGISTIC, Rounds: 1, LearningRateMilli: 1, ClipMilli: milli, RoundCost: v.RoundCost, Delta: 1e-6,
			Centres: make([]float32, features), Scales: slices.Repeat([]float32{1}, features),
		}, &wire.ChallengeSpec{Features: make([]string, features), Targets: []*wire.Target{{Classes: make([]string, 2)}}, MinHospitals: v.MinHospitals})
		if err != nil {
			t.Fatal(err)
		}
		bounds := slices.Concat(slices.Repeat([]uint64{v.CountBound}, v.Parameters), slices.Repeat([]uint64{v.NoiseBound}, v.Parameters))
		if p.Sigma(0) != 0 || p.Sigma(1) != v.NoiseWidth || p.offset(v.Records) != v.Offset || !slices.Equal(p.Statement(nil, 1, v.Records).Bounds, bounds) {
			t.Errorf("%+v: got a σ of %d and an offset of %d, or other bounds", v, p.Sigma(1), p.offset(v.Records))
		}
	}
}
