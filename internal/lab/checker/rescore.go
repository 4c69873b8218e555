package checker

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func isRescore(t *wire.Tally) bool { return t.GetRescores() != 0 }

// wasGivenUp reports whether a tally is a second score that the rules dropped by themselves.
func wasGivenUp(t *wire.Tally) bool {
	return isRescore(t) && t.Dropped != nil && t.Grounds == wire.Grounds_GROUNDS_UNSPECIFIED
}

// checkRescoring wants each second tally to be an earlier submission whose score left someone out, now over everyone, and
// so its last. Only after a lasting fault may one be over another cohort, which must be new to it. No hospital is revoked in a run.
func (q *inquiry) checkRescoring() {
	again := map[uint64][]*wire.Tally{} // by the first
	for _, t := range q.Ledger.Tallies {
		if !isRescore(t) {
			continue
		}
		if t.Rescores >= t.Number {
			q.broken(RescoredOnce, "tally %d scores tally %d again, which is not before it", t.Number, t.Rescores)
			continue
		}
		first, everyone := q.Ledger.Tallies[t.Rescores-1], q.Ledger.Panels[t.Panel].everyone()
		earlier, mayHaveMoved := append([]*wire.Tally{first}, again[first.Number]...), q.mayBeGone(t)
		again[first.Number] = append(again[first.Number], t)
		switch {
		case isRescore(first) || !bytes.Equal(t.Id, digest("rescore", earlier[len(earlier)-1].Id)) || t.Team != first.Team || t.Panel != first.Panel ||
			!proto.Equal(t.Submission, first.Submission) || !proto.Equal(t.Proof, first.Proof):
			q.broken(RescoredOnce, "tally %d is not submission %d again", t.Number, first.Number)
		case t.Seal != nil && slices.ContainsFunc(earlier, func(e *wire.Tally) bool { return slices.Equal(e.Seal.GetCohort(), t.Seal.Cohort) }):
			q.broken(RescoredOnce, "tally %d scores submission %d again, over a cohort that it has had", t.Number, first.Number)
		case first.Result != nil && mayHaveMoved:
		case first.Result == nil || len(first.Seal.GetCohort()) == len(everyone):
			q.broken(RescoredOnce, "tally %d scores submission %d again, which had no score that left a hospital out", t.Number, first.Number)
		case t.Seal != nil && !slices.Equal(t.Seal.Cohort, everyone):
			q.broken(RescoredOnce, "tally %d scores submission %d again, and leaves hospitals out too", t.Number, first.Number)
		case wasGivenUp(t) && !slices.ContainsFunc(q.Ledger.Lies, func(lie *wire.Lie) bool {
			return lie.Tally == t.Number && lie.Kind == wire.Misconduct_MISCONDUCT_TWO_COMMITMENTS
		}):
			q.broken(RescoredSoon, "tally %d was given up, and no hospital had used up its coin there", t.Number)
		}
	}
}

// mayBeGone reports whether, while a tally was collecting, a hospital of its panel had been faulty for its patience.
func (q *inquiry) mayBeGone(t *wire.Tally) bool {
	p, ended := q.Ledger.Panels[t.Panel], q.reached(cmp.Or(t.Dropped, t.Seal.GetAt())).Add(clockSlack)
	return slices.ContainsFunc(q.Schedule.Faults, func(f Fault) bool {
		for _, before := range slices.Backward(q.Schedule.Faults) { // one that follows another closely may be the same absence
			if before.Node == f.Node && before.From.Before(f.From) && before.To.Add(returnTime).After(f.From) {
				f.From = before.From
			}
		}
		f.From, f.To = f.From.Add(cmp.Or(time.Duration(p.Spec.GetPatienceMs())*time.Millisecond, 6*time.Hour)), f.To.Add(returnTime)
		isSeated := slices.ContainsFunc(p.Seats, func(s *wire.Seat) bool { return s.Hospital == f.Node })
		return isSeated && f.From.Before(f.To) && f.overlaps(timeOf(t.Saved), ended)
	})
}

// checkRescoringEnds wants the scores that left hospitals out to be scored again without a standstill,
// once the faults are over and no submission is ahead of them.
func (q *inquiry) checkRescoringEnds() {
	idle, second := q.Schedule.calm(), map[uint64]*wire.Tally{}
	for _, t := range q.Ledger.Tallies {
		if isRescore(t) {
			second[t.Rescores] = t
		} else if !isRound(t) && !isSetAside(t) {
			idle = slices.MaxFunc([]time.Time{idle, q.reached(t.Result.GetAt())}, time.Time.Compare)
		}
	}
	var waits []span
	for _, t := range q.Ledger.submissions() {
		if p := q.Ledger.Panels[t.Panel]; t.Result != nil && len(t.Seal.GetCohort()) < len(p.Seats) && (second[t.Number] != nil || q.hasBudgetFor(t)) {
			waits = append(waits, span{timeOf(t.Result.At), q.reached(cmp.Or(second[t.Number].GetDropped(), second[t.Number].GetResult().GetAt()))})
		}
	}
	q.findStandstill(RescoredSoon, "scores were ranked apart, and none was scored again", waits, []span{{idle, q.End}}, standstill)
}

// hasBudgetFor reports whether a submission's panel could still pay for all that teams may ask for, and for one more second score of each team
// that has a score. One alone will do while its team's best is ranked apart.
func (q *inquiry) hasBudgetFor(first *wire.Tally) bool {
	p := q.Ledger.Panels[first.Panel]
	noise := p.Spec.GetNoise()
	if noise == nil {
		return true
	}
	share, _ := p.noiseSize()
	needed, teams := share*uint64(noise.Teams)*uint64(noise.ScoresPerTeam), map[string]bool{}
	for _, t := range q.Ledger.scores() {
		if t.Panel != p.Name {
			continue
		}
		teams[t.Team] = true
		needed += max(t.Seal.GetCost(), share) // the most that it has ever held
		if !isRescore(t) {
			needed -= share
		}
	}
	return needed+share*uint64(len(teams)) <= p.ownBudget() || (needed+share <= p.ownBudget() && q.hasBestApart(first))
}

// hasBestApart reports whether the best of a submission's team is surely ranked apart, whichever that is. It is a proved model if the team
// has one, and never a pair. So no such model may have been scored over everyone, or have had a second score begun.
func (q *inquiry) hasBestApart(first *wire.Tally) bool {
	models := slices.DeleteFunc(q.Ledger.scores(), func(t *wire.Tally) bool {
		submission := new(wire.Submission)
		err := proto.Unmarshal(t.Submission.GetPayload(), submission)
		return t.Panel != first.Panel || t.Team != first.Team || (t.Result == nil && !isRescore(t)) || err != nil || submission.Bins.GetPair()
	})
	proved := slices.ContainsFunc(models, func(t *wire.Tally) bool { return t.Proof != nil })
	return len(models) > 0 && !slices.ContainsFunc(models, func(t *wire.Tally) bool {
		return (t.Proof != nil) == proved && (isRescore(t) || len(t.Seal.Cohort) == len(q.Ledger.Panels[t.Panel].Seats))
	})
}
