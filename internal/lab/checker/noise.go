package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file follows "Noise in a score" in docs/reference/protocol/noise.md. No workload has subgroups, latecomers or a final.

// falseAlarm is the chance, at most, that honest noise looks too narrow or too wide in one run.
const falseAlarm = 1e-10

// noiseCost returns what a seal over so many hospitals costs, where each adds noise of this width.
func (p *Panel) noiseCost(width uint32, hospitals int) uint64 {
	divisor := uint64(max(hospitals-1, 1)) * 4 * uint64(width) * uint64(width+1)
	return (3_060_000_000*p.tables() + divisor - 1) / divisor
}

// tables returns in how many of a report's tables each record is counted. A loss counts as its parts.
func (p *Panel) tables() (n uint64) {
	for _, target := range p.Spec.GetTargets() {
		n += 1 + uint64(target.Loss.GetParts())
		if len(target.Classes) > 2 && target.Bins > 0 {
			n += uint64(len(target.Classes))
		}
	}
	return max(n, 1)
}

// tableCounts returns a published tally's counts without the sums of losses, and without the offsets that make room for withdrawals.
func (l *Ledger) tableCounts(t *wire.Tally) []uint64 {
	spec, counts := l.Panels[t.Panel].Spec, slices.Clone(t.Result.Counts)
	for _, target := range spec.GetTargets() {
		if target.Loss != nil && spec.Noise != nil {
			counts = counts[:max(len(counts)-1-int(min(spec.Noise.Withdrawals, 1)), 0)] // those who remain have a sum too
		}
	}
	for i := range counts {
		counts[i] -= uint64(spec.GetNoise().GetWithdrawals()) * uint64(len(t.Seal.GetCohort()))
	}
	return counts
}

// noiseSize returns the share of the budget that each submission reserves, and the width of its noise on a base of so many hospitals.
func (p *Panel) noiseSize(hospitals int) (share uint64, width uint32) {
	noise := p.Spec.GetNoise()
	if noise == nil {
		return 0, 0
	}
	share = min(100*p.ownBudget()/(uint64(noise.Teams)*max(105*uint64(noise.ScoresPerTeam), 100*uint64(noise.ScoresPerTeam+noise.FundPerTeam))), p.ownBudget()/16)
	return share, p.widthFor(share, hospitals)
}

// widthFor returns the least width at which a share pays for nine tenths of so many hospitals.
func (p *Panel) widthFor(share uint64, hospitals int) (width uint32) {
	for width = 2; p.noiseCost(width, max(9*hospitals/10, p.k())) > max(share, 1); {
		width++
	}
	return width
}

// mayBeWidened reports whether a tally's noise is wider than its terms call for, by what some smaller cohort would need.
func (p *Panel) mayBeWidened(t *wire.Tally, width uint32) bool {
	for hospitals := p.k(); hospitals < len(p.Seats) && t.NoiseWidth > width; hospitals++ {
		if p.widthFor(t.Reserved, hospitals) == t.NoiseWidth {
			return true
		}
	}
	return false
}

// checkNoise holds a test panel's scores to the noise that its terms call for.
func (q *inquiry) checkNoise(p *Panel) {
	var sealed []*wire.Tally
	for _, t := range q.Ledger.scores() {
		share, width := p.noiseSize(len(p.Seats))
		for _, base := range p.basesAt(t.Saved) { // of which there are two only in the block that begins an epoch
			_, width = p.noiseSize(len(base.Seats))
			if width == t.NoiseWidth {
				break
			}
		}
		switch {
		case t.Panel != p.Name:
		case t.Reserved != share || (t.Widenings == 0 && t.NoiseWidth != width) || (t.Widenings > 0 && !p.mayBeWidened(t, width)):
			q.broken(NoiseAsSaid, "tally %d has noise of width %d for a share of %d, and its challenge calls for %d and %d", t.Number, t.NoiseWidth, t.Reserved, width, share)
		case width > 0 && t.Seal != nil:
			sealed = append(sealed, t)
		}
	}
	q.checkBudget(p, sealed)
	published := slices.DeleteFunc(sealed, func(t *wire.Tally) bool { return t.Result == nil })
	q.checkNoiseCoins(published)
	q.checkDraws(p, published)
}

// checkBudget charges each seal again, for the cohort that it really has.
func (q *inquiry) checkBudget(p *Panel, sealed []*wire.Tally) {
	// One block can seal several, in any order.
	slices.SortStableFunc(sealed, func(a, b *wire.Tally) int {
		return cmp.Or(cmp.Compare(a.Seal.At.GetHeight(), b.Seal.At.GetHeight()), cmp.Compare(a.Seal.Spent, b.Seal.Spent))
	})
	var spent uint64
	for _, t := range sealed {
		cost, budget := p.noiseCost(t.NoiseWidth, len(t.Seal.Cohort)), p.ownBudget()
		spent += cost
		if t.Seal.Cost != cost || t.Seal.Spent != spent {
			q.broken(BudgetHolds, "tally %d was charged %d, which made %d; it costs %d, which makes %d", t.Number, t.Seal.Cost, t.Seal.Spent, cost, spent)
		} else if spent > budget || cost > budget/16 {
			q.broken(BudgetHolds, "tally %d costs %d, which makes %d, and the budget is %d", t.Number, cost, spent, budget)
		}
	}
}

// checkNoiseCoins wants a new coin for each of these tallies. A hospital that knew one beforehand could aim its noise.
func (q *inquiry) checkNoiseCoins(published []*wire.Tally) {
	tossedFor := map[string]uint64{}
	for _, t := range published {
		if earlier := tossedFor[string(t.Result.Coin)]; earlier != 0 || len(t.Result.Coin) == 0 {
			q.broken(FreshCoin, "tally %d has no coin of its own, but %x", t.Number, t.Result.Coin)
		}
		tossedFor[string(t.Result.Coin)] = t.Number
	}
}

// checkDraws takes the counts in the clear from the published ones, as an attacker who knew them would, and looks at
// what is left. It must be as wide as was paid for, and new in each score, or near copies would average it away.
// The benchmark's judge draws each hospital's noise again with the product's own code, so it would miss both.
func (q *inquiry) checkDraws(p *Panel, published []*wire.Tally) {
	var squares, draws float64
	drawnFor, alike := map[string]uint64{}, map[string][]uint64{}
	for _, t := range published {
		sum, counts := q.sumInTheClear(t), q.Ledger.tableCounts(t)
		if len(sum) < len(counts) {
			continue
		}
		width, hospitals := float64(t.NoiseWidth), float64(len(t.Seal.Cohort))
		var sizes []float64 // which are the same if a coin changes all the signs alike
		var parities []byte
		for i, exact := range sum[len(sum)-len(counts):] {
			noise := float64(counts[i]) - float64(exact) - 4*width*hospitals
			sizes, parities = append(sizes, math.Abs(noise)), append(parities, byte((counts[i]-exact)%2))
			squares += noise * noise / (hospitals * 4 * width * (width + 1) / 3)
			draws++
		}
		if earlier := drawnFor[fmt.Sprint(sizes)]; earlier != 0 {
			q.broken(FreshNoise, "tallies %d and %d have the same noise, but for its signs", earlier, t.Number)
		}
		drawnFor[fmt.Sprint(sizes)], alike[string(parities)] = t.Number, append(alike[string(parities)], t.Number)
	}
	q.checkParities(alike, len(published))
	// This is Chernoff's bound on both tails of a chi-squared distribution.
	if ratio := squares / draws; draws > 0 && draws/2*(ratio-1-math.Log(ratio)) > math.Log(2/falseAlarm) {
		q.broken(NoiseAsSaid, "the noise in %.0f counts of %s has %.2f times the variance that was paid for", draws, p.Name, ratio)
	}
}

// checkParities finds draws that were used again, although each hospital's signs differ from score to score. Mirroring
// keeps a number odd or even. So such scores agree on which counts have odd noise, and fresh ones do so only by chance.
func (q *inquiry) checkParities(alike map[string][]uint64, scores int) {
	for parities, tallies := range alike {
		// The chance that any k of n scores agree on m fair bits is below n^k / 2^(m(k-1)).
		k, m := float64(len(tallies)), float64(len(parities))
		if k*math.Log2(float64(scores))-m*(k-1) < math.Log2(falseAlarm) {
			q.broken(FreshNoise, "the tallies %v have odd noise on the same counts, so their hospitals drew the same noise", tallies)
		}
	}
}
