package workload

import (
	"github.com/tallyboard/tallyboard/internal/lab/draw"
)

// A Plan is all that a workload's seed decides about a run. Treat it as read-only.
type Plan struct {
	*Workload
	// TestRecords holds each hospital's number of records in one challenge, largest first. None is 0.
	TestRecords []int
	// TrainingRecords is the same for the further tenth that training jobs use.
	TrainingRecords []int
	// Arrivals are in the order in which they are due.
	Arrivals []Arrival
}

// Draw returns the plan of w. It fails if the teams' quota cannot cover the arrivals, or if faults that overlap need
// more nodes than there are.
func Draw(w *Workload) (*Plan, error) {
	if err := w.validate(); err != nil {
		return nil, err
	}
	arrivals, err := drawArrivals(w)
	if err != nil {
		return nil, err
	}
	if err := checkVictimsSuffice(w); err != nil {
		return nil, err
	}
	sizes := draw.Zipf(w.Hospitals.Count, w.Hospitals.SizeSkew)
	plan := &Plan{
		Workload:        w,
		TestRecords:     apportion(w.Hospitals.Records, sizes),
		TrainingRecords: apportion(max(w.Hospitals.Records/10, w.Hospitals.Count), sizes),
		Arrivals:        arrivals,
	}
	return plan, plan.checkWithdrawals()
}

// apportion splits total into parts of at least 1, and otherwise in proportion to weights, which must not rise.
func apportion(total int, weights []float64) []int {
	sum := 0.0
	for _, weight := range weights {
		sum += weight
	}
	parts := make([]int, len(weights))
	spare := total - len(parts)
	for i, weight := range weights {
		parts[i] = 1 + int(float64(spare)*weight/sum)
		total -= parts[i]
	}
	for i := range total { // what rounding down left over
		parts[i%len(parts)]++
	}
	return parts
}
