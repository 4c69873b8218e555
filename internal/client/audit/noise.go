package audit

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// fewestScores is written again, like the other promises' numbers.
const fewestScores = 16

// noise works out what each score cost from its noise and its cohort, and holds
// the total against the challenge's budget and against the ledger's own account.
func (r *Record) noise(scores []*wire.Tally) Check {
	c := Check{Name: "noise"}
	accounts, used, noisy, unscored := map[string]*wire.Account{}, map[[2]string]uint32{}, 0, 0
	finalists, submitted, shares := map[string]uint64{}, map[string]uint64{}, map[string]uint64{} // by panel
	for _, t := range scores {
		if isFinalist(t) {
			finalists[t.Panel]++
		} else if t.ForFinal {
			unscored++
		}
	}
	for _, t := range scores {
		spec := r.challenges[r.panels[t.Panel].GetChallenge()].GetSpec()
		if spec.GetNoise() == nil || t.ForFinal {
			continue
		}
		noisy++
		if accounts[t.Panel] == nil {
			accounts[t.Panel] = new(wire.Account)
		}
		if isSubmission(t) {
			who := [2]string{t.Panel, t.Team}
			used[who]++
			submitted[t.Panel], shares[t.Panel] = submitted[t.Panel]+1, t.Reserved
			if used[who] > spec.Noise.ScoresPerTeam {
				c.find("tally %d is submission number %d of %s, and each team has %d", t.Number, used[who], t.Team, spec.Noise.ScoresPerTeam)
			}
		}
		isGaussian := spec.Noise.Study || (spec.SealedFinal && isFinalist(t))
		switch hospitals := len(t.Seal.GetCohort()); {
		case t.NoiseWidth < 2 || (isGaussian && t.NoiseWidth < 32):
			c.find("tally %d lacks the noise that its challenge calls for", t.Number)
		case t.Seal == nil && t.Dropped != nil:
		case t.Seal == nil:
			accounts[t.Panel].Reserved += t.Reserved
		case t.Step != nil: // whose cost is checked with its round
			accounts[t.Panel].Spent += t.Seal.Cost
		case hospitals < 2 || t.Seal.Cost != noiseCost(tablesOf(spec), hospitals, t.NoiseWidth, isGaussian):
			c.find("tally %d was not charged what its noise and its cohort cost", t.Number)
		case !isGaussian && t.Seal.Cost > ownBudget(spec)/fewestScores:
			c.find("tally %d takes more of the privacy budget than one score may", t.Number)
		case isFinalist(t) && t.Seal.Cost > ownBudget(spec)/finalists[t.Panel]:
			c.find("tally %d takes more than an equal share of its final's privacy budget", t.Number)
		default:
			accounts[t.Panel].Spent += t.Seal.Cost
		}
	}
	for _, panel := range slices.Sorted(maps.Keys(accounts)) {
		account, kept, challenge := accounts[panel], r.accounts[panel], r.challenges[r.panels[panel].GetChallenge()]
		if account.Spent+account.Reserved > ownBudget(challenge.Spec) {
			c.find("the scores on %s have taken more than its privacy budget", panel)
		}
		promised := uint64(challenge.Spec.Noise.Teams) * uint64(challenge.Spec.Noise.ScoresPerTeam)
		if left := promised - min(submitted[panel], promised); !challenge.Closed && account.Spent+account.Reserved+left*shares[panel] > ownBudget(challenge.Spec) {
			c.find("second scores and narrow ones on %s have taken more than its fund, so it cannot pay for the %d scores that teams have left", panel, left)
		}
		if r.finals[challenge.Spec.Name].GetCentred().GetGivenUp() && panel == form.PanelOfFinal(challenge.Spec) { // lost blocks may have spent the rest
			account.Spent = min(max(account.Spent, kept.GetSpent()), ownBudget(challenge.Spec))
		}
		if account.Spent != kept.GetSpent() || account.Reserved != kept.GetReserved() {
			c.find("the ledger's account of the privacy budget of %s is not the sum over its tallies", panel)
		}
		if challenge.Teams > challenge.Spec.Noise.Teams {
			c.find("%s has more teams than its privacy budget is for", challenge.Spec.Name)
		}
	}
	c.Claim = fmt.Sprintf("%d tallies on %d sets of records have noise, and together keep to the privacy budget of each, and leave what its teams were promised; the other %d are in challenges that chose exact counts",
		noisy, len(accounts), len(scores)-noisy-unscored)
	return c
}

func isSubmission(t *wire.Tally) bool { return !isFinalist(t) && !isRescore(t) && t.Step == nil }

// tablesOf returns in how many noised counts a record is: one for each target and each part of its loss, and one for each class that is
// set against the rest, both among all the records and in a subgroup of each grouping. Each region of a mask counts as a target.
func tablesOf(spec *wire.ChallengeSpec) (tables int) {
	for _, t := range spec.Targets {
		tables += (1 + int(t.Loss.GetParts())) * max(len(t.Mask.GetRegions()), 1)
		if len(t.Classes) > 2 && t.Bins > 0 {
			tables += len(t.Classes)
		}
	}
	return tables * (1 + len(spec.Groupings))
}

// noiseCost is 1.02·tables / ((hospitals − 1)·4a(a + 1)/3), in billionths and rounded up. In a study it is tables / ((hospitals − 1)·(a/1024)²).
func noiseCost(tables, hospitals int, width uint32, study bool) uint64 {
	a := int64(width)
	if study {
		return up(times(1_000_000_000, int64(tables), 1024, 1024), times(int64(hospitals-1), a, a)).Uint64()
	}
	return up(times(1_020_000_000, int64(tables), 3), times(int64(hospitals-1), 4, a, a+1)).Uint64()
}
