package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A base has a tolerance only among more than mostWithoutTolerance hospitals, and then of at most one in toleranceShare of its records.
const mostWithoutTolerance, toleranceShare = 50, 10

func isRescore(t *wire.Tally) bool { return t.Rescores != 0 }

// epochsChanged lets a board move only forward, and not at all while it has a result.
func (r *Record) epochsChanged(at *wire.Checkpoint, panel string, old, next *wire.Epochs) {
	if from, to := old.GetRanked().GetEpoch(), next.GetRanked().GetEpoch(); to < from || (to > from && old.GetResult() && next.Result) {
		r.seals.find("the board of %s moved from epoch %d to %d at height %d, which is back, or after its result", panel, from, to, at.Height)
	}
}

// basesAt returns those of a panel that were the current one at some time in a block.
func (r *Record) basesAt(panel string, at *wire.Moment) (bases []*wire.Base) {
	for epoch := r.epochs[panel].GetCurrent().GetEpoch(); epoch > 0; epoch-- {
		base := r.bases[fmt.Sprint(panel, "/", epoch)]
		if base.GetBegan().GetHeight() <= at.GetHeight() {
			bases = append(bases, base)
		}
		if base.GetBegan().GetHeight() < at.GetHeight() {
			break
		}
	}
	return bases
}

// recordsOnlyIn returns how many a panel has at the seats that are in one rising list, and not in another.
func (r *Record) recordsOnlyIn(panel string, seats, others []uint32) (records uint64) {
	all := r.panels[panel].GetSeats()
	for _, seat := range seats {
		if _, isShared := slices.BinarySearch(others, seat); !isShared && uint64(seat) < uint64(len(all)) {
			records += all[seat].Records
		}
	}
	return records
}

// isOn reports whether a base ranks a tally.
func (r *Record) isOn(base *wire.Base, t *wire.Tally) bool {
	cohort := t.Seal.GetCohort()
	return cohort != nil && r.recordsOnlyIn(t.Panel, base.GetSeats(), cohort)+r.recordsOnlyIn(t.Panel, cohort, base.GetSeats()) <= base.GetTolerance()
}

// checkEpochs holds each base to its limits, and each score that was sealed under these rules against the base of its time.
func (r *Record) checkEpochs(scores []*wire.Tally) Check {
	c := Check{Name: "epochs", Claim: fmt.Sprintf("boards have had %d bases, each with no more tolerance than its size allows, and none for a result; no score summed a hospital outside the base of its time", len(r.bases))}
	for _, id := range slices.Sorted(maps.Keys(r.bases)) {
		base, panel := r.bases[id], id[:max(strings.LastIndex(id, "/"), 0)]
		if base.Tolerance > r.recordsOnlyIn(panel, base.Seats, nil)/toleranceShare || (base.Tolerance > 0 && len(r.panels[panel].GetSeats()) <= mostWithoutTolerance) {
			c.find("epoch %d of %s ranks scores that differ from its base by %d records", base.Epoch, panel, base.Tolerance)
		}
	}
	for _, panel := range slices.Sorted(maps.Keys(r.epochs)) {
		epochs, challenge := r.epochs[panel], r.challenges[r.panels[panel].GetChallenge()]
		if !proto.Equal(epochs.Ranked, r.bases[fmt.Sprint(panel, "/", epochs.Ranked.GetEpoch())]) {
			c.find("the board of %s ranks on a base that no epoch has had", panel)
		}
		isDecisive := !challenge.GetWithdrawn() && challenge.GetSpec().GetFinalPatienceMs() == 0
		if epochs.Result && (!challenge.GetClosed() || (isDecisive && epochs.Ranked.GetTolerance() > 0)) {
			c.find("%s has a result before its close, or one that is not on identical patients", panel)
		}
	}
	for _, t := range scores {
		isWithin := func(base *wire.Base) bool { return r.recordsOnlyIn(t.Panel, t.Seal.Cohort, base.GetSeats()) == 0 }
		if !isFinalist(t) && t.Seal.GetAt().GetHeight() > r.gap.Base && !slices.ContainsFunc(r.basesAt(t.Panel, t.Seal.At), isWithin) {
			c.find("tally %d sums a hospital outside the base of its time", t.Number)
		}
	}
	return c
}

// checkRescoring holds each second tally of a submission against the earlier ones. It takes no quota, so
// it must be nothing but that submission again, for a base that ranked none of those, and only once over each cohort.
func (r *Record) checkRescoring(scores []*wire.Tally) Check {
	c := Check{Name: "rescoring"}
	again, onPanel, sealed := map[uint64][]*wire.Tally{}, map[string]uint64{}, 0
	for _, t := range scores {
		if !isRescore(t) {
			continue
		}
		first := r.tallies[fmt.Sprint(t.Rescores)]
		earlier := append([]*wire.Tally{first}, again[t.Rescores]...)
		lacksOne := func(base *wire.Base) bool {
			return !slices.ContainsFunc(earlier, func(e *wire.Tally) bool { return e.Result != nil && r.isOn(base, e) })
		}
		switch {
		case first == nil || !isSubmission(first) || !proto.Equal(first.Submission, t.Submission) || first.Team != t.Team || first.Panel != t.Panel:
			c.find("tally %d is not the submission of tally %d again", t.Number, t.Rescores)
		case int(t.EarlierRescores) != len(earlier)-1 || slices.ContainsFunc(earlier, func(e *wire.Tally) bool { return repeats(t, e) }):
			c.find("tally %d scores submission %d once more, and not over a new cohort", t.Number, first.Number)
		case first.Result == nil || first.Result.At.GetHeight() > t.Saved.GetHeight():
			c.find("tally %d began when submission %d had no score", t.Number, first.Number)
		case t.Saved.GetHeight() > r.gap.Base && !slices.ContainsFunc(r.basesAt(t.Panel, t.Saved), lacksOne):
			c.find("tally %d began when submission %d had a score on its board's base", t.Number, first.Number)
		case t.Seal.GetAt().GetHeight() > r.gap.Base && !slices.ContainsFunc(r.basesAt(t.Panel, t.Seal.At), func(base *wire.Base) bool { return r.isOn(base, t) }):
			c.find("tally %d scores submission %d again, and is not ranked on the base of its time", t.Number, first.Number)
		}
		again[t.Rescores] = append(again[t.Rescores], t)
		onPanel[t.Panel]++
		if noise := r.challenges[r.panels[t.Panel].GetChallenge()].GetSpec().GetNoise(); noise != nil && onPanel[t.Panel] > uint64(noise.Teams)*uint64(noise.ScoresPerTeam) {
			c.find("tally %d is one more second score than the bounds of sampled proofs allow for", t.Number)
		}
		if t.Seal != nil {
			sealed++
		}
	}
	c.Claim = fmt.Sprintf("%d scores are of a submission again, unchanged and over a new cohort, for a base on which it had no rank", sealed)
	return c
}

// repeats reports whether a tally has the cohort of an earlier one of its submission, or collects beside it.
func repeats(t, earlier *wire.Tally) bool {
	if earlier.Seal == nil {
		return earlier.Dropped == nil
	}
	return slices.Equal(t.Seal.GetCohort(), earlier.Seal.Cohort)
}
