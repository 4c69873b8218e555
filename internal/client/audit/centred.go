package audit

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file follows "The centred round" in docs/reference/protocol/noise.md, and writes its numbers again.

func isSpare(t *wire.Tally) bool { return t.Step.GetKind() == wire.Step_KIND_SPARE }

// centredRounds works out again, from the published plaintexts, who was kept in each, the top class, the sensitivity, and so what each step cost.
// The check of the noise adds those costs up with the finalists'.
func (r *Record) centredRounds(tallies []*wire.Tally) Check {
	c, byPanel := Check{Name: "centred"}, map[string][]*wire.Tally{}
	for _, t := range tallies {
		if t.Carries || t.Step != nil {
			byPanel[t.Panel] = append(byPanel[t.Panel], t)
		}
	}
	for _, panel := range slices.Sorted(maps.Keys(byPanel)) {
		var previous *wire.Tally
		for _, t := range byPanel[panel] {
			if t.Step == nil {
				continue
			}
			published := slices.DeleteFunc(slices.Clone(byPanel[panel]), func(f *wire.Tally) bool {
				return f.Step != nil || f.Result == nil || f.Result.At.Height > t.Saved.Height
			})
			if flaw := r.flawOfStep(t, previous, published); flaw != "" {
				c.find("tally %d, a step of the centred round on %s, %s", t.Number, panel, flaw)
			}
			previous = t
		}
	}
	c.Claim = fmt.Sprintf("in each of %d centred rounds, those kept, the top class and the sensitivity follow from what had been decrypted; "+
		"each step has the finalists' cohort, and none has both centred sums and a spare", len(byPanel))
	return c
}

// flawOfStep takes the step before, or nil, and the finalists that were published when this one began.
func (r *Record) flawOfStep(t, previous *wire.Tally, finalists []*wire.Tally) string {
	spec := r.challenges[r.panels[t.Panel].GetChallenge()].GetSpec()
	if len(finalists) == 0 || !spec.GetCentredRound() {
		return "follows no first round that called for it"
	}
	cohort, steps, records := finalists[0].Seal.Cohort, int64(spec.Targets[0].Loss.Steps), int64(0)
	for _, seat := range cohort {
		records += int64(r.panels[t.Panel].Seats[seat].Records)
	}
	hospitals, k, due := int64(len(cohort)), int64(len(t.Step.Finalists)), &wire.Step{Kind: t.Step.Kind}
	var squared *big.Int // the sensitivity's square
	switch {
	case t.Step.Kind == wire.Step_KIND_LENGTHS && previous == nil:
		due.Finalists, squared = keptOf(spec, finalists, hospitals), times(1449, 1449) // 1,024·√2, rounded up
	case t.Step.Kind == wire.Step_KIND_SUMS && previous.GetStep().GetKind() == wire.Step_KIND_LENGTHS && previous.Result != nil:
		due.Finalists = previous.Step.Finalists
		due.Top, due.Weight = topOf(previous, hospitals, records)
		cut := up(times(k, k, steps, steps), times(393_216)).Int64() * int64(2+due.Top%2) << (due.Top / 2)
		delta := rootUp(up(times(4, cut), times(max(k, 1)))) + rootUp(times(4, k))
		squared = times(delta, delta)
	case isSpare(t) && (previous == nil || (previous.Dropped != nil && previous.Seal == nil)):
		due.Finalists, due.Weight, squared = lists.Map(finalists, (*wire.Tally).GetNumber), uint64(records), times(k, steps, steps)
	default:
		return "is out of order, or is a spare beside a step that was not dropped"
	}
	switch sigma := int64(t.NoiseWidth); {
	case string(wire.Encode(due)) != string(wire.Encode(t.Step)):
		return "has other finalists or weights than the earlier rounds give"
	case t.Seal == nil:
	case !isSpare(t) && !slices.Equal(t.Seal.Cohort, cohort):
		return "has another cohort than the finalists"
	case sigma < 32 || hospitals < 2 || up(squared.Mul(squared, times(500_000_000)), times(hospitals-1, sigma, sigma)).Cmp(new(big.Int).SetUint64(t.Seal.Cost)) != 0:
		return "was not charged what its sensitivity, its noise and its cohort cost"
	}
	return ""
}

// keptOf returns the proved finalists with bins whose summed loss is at most m + max(4σ√c + 14σ + W·steps, 6(m − q)), for the median m and the lower quartile q.
func keptOf(spec *wire.ChallengeSpec, finalists []*wire.Tally, hospitals int64) (kept []uint64) {
	proved := slices.DeleteFunc(slices.Clone(finalists), func(t *wire.Tally) bool {
		bins := submissionOf(t).Bins
		return t.Proof == nil || len(cmp.Or(bins.GetFinal(), bins).GetRisks()) == 0
	})
	if len(proved) == 0 {
		return nil
	}
	target, parts := spec.Targets[0], 1
	for _, grouping := range spec.Groupings {
		parts += len(grouping.Values)
	}
	loss := func(t *wire.Tally) int64 {
		return int64(t.Result.Counts[parts*2*int(cmp.Or(target.FinalBins, target.Bins))])
	}
	sorted := slices.Sorted(slices.Values(lists.Map(proved, loss)))
	fourTimes := func(quarters int) int64 {
		at := (len(sorted) - 1) * quarters
		return 4*sorted[at/4] + int64(at%4)*(sorted[(at+3)/4]-sorted[at/4])
	}
	steps, width := int64(target.Loss.Steps), int64(proved[0].NoiseWidth)
	sigma := max(rootUp(up(times(steps, steps, width, width), times(2, int64(target.Loss.Parts), 1024, 1024))), 32)
	for _, t := range proved {
		if 4*loss(t)-fourTimes(2) <= max(rootUp(times(256, hospitals, sigma, sigma))+4*(14*sigma+int64(spec.Noise.Withdrawals)*steps), 6*(fourTimes(2)-fourTimes(1))) {
			kept = append(kept, t.Number)
		}
	}
	return kept
}

// topOf returns the least top class that loses at most 5% of the records, and the weight that is left.
func topOf(lengths *wire.Tally, hospitals, records int64) (top uint32, weight uint64) {
	const record = 1024 * 256 // counts are in 1,024ths, and weights in 256ths
	for sigma := int64(lengths.NoiseWidth); ; top++ {
		var lost int64
		for class, plaintext := range lengths.Result.Counts {
			if count := int64(plaintext) - 14*sigma*hospitals; class > int(top) && count > 0 && times(count, count).Cmp(times(4, hospitals, sigma, sigma)) >= 0 {
				lost += count * (256 - 256>>((class-int(top)+3)/4))
			}
		}
		if 20*lost <= records*record {
			return top, uint64(records - lost/record)
		}
	}
}

func times(factors ...int64) *big.Int {
	product := big.NewInt(1)
	for _, factor := range factors {
		product.Mul(product, big.NewInt(factor))
	}
	return product
}

// up divides, and rounds up.
func up(above, below *big.Int) *big.Int {
	return above.Add(above, below).Sub(above, times()).Div(above, below)
}

func rootUp(square *big.Int) int64 {
	root := new(big.Int).Sqrt(square).Int64()
	return root + int64(square.Cmp(times(root, root)))
}
