package training

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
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

// A count's range must hold the noise, and nothing keeps a liar from sending the end of that range in every round.
func TestALiarCannotAimItsNoise(t *testing.T) {
	if bugtest.StillOpen(t, "P8") {
		return
	}
	const records = 100
	p := testPlan(199, 0, 10, 1000, 20_000_000)
	furthest := int64(p.Statement(nil, 1, records).Bounds[0]) - p.offset(records)
	if aimed := furthest - p.reach(records); aimed > int64(p.sigma) {
		t.Errorf("beyond the share of its records, it can move each count by %d sigma in a direction that it chooses", aimed/int64(p.sigma))
	}
}
