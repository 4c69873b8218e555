package probe

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
)

// GuessOutcomes spends one day's quota on guessing the outcomes of patients whose ages the team knows,
// and returns the share that it got right. It reads the true outcomes only to mark its guesses.
//
// Each model deals all the patients into the bins afresh, so that every score says something of every patient,
// which is the most that a team can get for its share of a privacy budget. Each bin then gives one equation
// in the outcomes. Ridge regression solves those: exactly without noise, and with it as well as any linear rule can.
func (t Team) GuessOutcomes(ctx context.Context, patients []Record) (right float64, _ error) {
	random, models := rand.New(rand.NewPCG(1, 2)), make([]sorter, ledger.DailyQuota)
	for m := range models {
		models[m] = sorter{}
		for turn, i := range random.Perm(len(patients)) {
			models[m][patients[i].Age] = placement{bin: turn % bins}
		}
	}
	histograms, err := t.score(ctx, models...)
	if err != nil {
		return 0, err
	}

	// The normal equations, for outcomes of ±1, with the right-hand side as a last column.
	n := len(patients)
	equations := make([][]float64, n)
	for i, p := range patients {
		equations[i] = make([]float64, n+1)
		equations[i][i] = 2*histograms[0].sigma*histograms[0].sigma + 1e-9
		for m, model := range models {
			bin := model[p.Age].bin
			equations[i][n] += histograms[m].excess(bin)
			for j, other := range patients {
				if model[other.Age].bin == bin {
					equations[i][j]++
				}
			}
		}
	}
	for i, estimate := range solve(equations) {
		if estimate > 0 == (patients[i].Outcome == 1) {
			right++
		}
	}
	return right / float64(n), nil
}

// solve is Gauss-Jordan elimination. The matrix is positive definite, so it needs no pivoting.
func solve(equations [][]float64) (solution []float64) {
	for i, pivot := range equations {
		for j, row := range equations {
			if j == i {
				continue
			}
			factor := row[i] / pivot[i]
			for k := i; k < len(row); k++ {
				row[k] -= factor * pivot[k]
			}
		}
	}
	for i, row := range equations {
		solution = append(solution, row[len(equations)]/row[i])
	}
	return solution
}

// ReadRecords spends 19 submissions on reading whole records, knowing nobody, and returns what it believes them to be.
//
// The first model looks for ages that hold a patient. Each later one halves the range of one measurement for each of those.
func (t Team) ReadRecords(ctx context.Context) ([]Record, error) {
	found, err := t.findPatients(ctx)
	if err != nil {
		return nil, err
	}
	excess := make([]float64, len(found))
	for bit := measurementBits - 1; bit >= 0; bit-- {
		halves := []sorter{{}, {}}
		for m, model := range halves {
			for i, r := range found {
				model[r.Age] = placement{bin: 1 + 2*i, feature: 1 + m, cut: r.Measurements[m] + 1<<bit - 1}
			}
		}
		histograms, err := t.score(ctx, halves...)
		if err != nil {
			return nil, err
		}
		for m, h := range histograms {
			for i := range found {
				below, above := 1+2*i, 2+2*i
				if h.records(above) > h.records(below) {
					found[i].Measurements[m] += 1 << bit
				}
				excess[i] += h.excess(below) + h.excess(above)
			}
		}
	}
	for i := range found {
		if excess[i] > 0 {
			found[i].Outcome = 1
		}
	}
	return found, nil
}

// findPatients gives each of some ages a bin, and returns those most likely to hold a patient, as many as have room for two bins.
func (t Team) findPatients(ctx context.Context) (found []Record, _ error) {
	const youngest = 600
	model := sorter{}
	for bin := 1; bin < bins; bin++ {
		model[youngest+bin] = placement{bin: bin}
	}
	histograms, err := t.score(ctx, model)
	if err != nil {
		return nil, err
	}
	h := histograms[0]
	for bin := 1; bin < bins; bin++ {
		if h.records(bin) > 0 {
			found = append(found, Record{Age: youngest + bin})
		}
	}
	slices.SortStableFunc(found, func(a, b Record) int { return cmp.Compare(h.records(b.Age-youngest), h.records(a.Age-youngest)) })
	return found[:min(len(found), (bins-1)/2)], nil
}
