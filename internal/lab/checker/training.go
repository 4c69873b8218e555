package checker

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// roundLimit is what each round that a job has left adds to the time that it may take after the last fault.
const roundLimit = 2 * time.Second

// A JobCall is a training job as its team saw it. A time is zero if that moment never came.
type JobCall struct {
	// Job is its id, if the team was told that it had started.
	Job  []byte
	Sent time.Time
	// Checked is when the team held the model, with a receipt that it had checked in full.
	Checked time.Time
}

// readTraining adds the jobs and the panels that the ledger's rounds belong to.
func (w *Watcher) readTraining(ctx context.Context, l *Ledger) error {
	for _, t := range l.Tallies {
		if !isRound(t) || l.Jobs[string(t.Job)] != nil {
			continue
		}
		job, panel := new(wire.Job), new(wire.Panel)
		err := errors.Join(
			w.readAny(ctx, 0, &wire.Query{About: &wire.Query_Job{Job: t.Job}}, func(s *state) { s.read(job, "job/%x", t.Job) }),
			w.readAny(ctx, 0, &wire.Query{About: &wire.Query_Tally{Tally: t.Number}}, func(s *state) { s.read(panel, "panel/%s", t.Panel) }))
		tests := l.Panels[testPanel(panel.Challenge)]
		if err != nil || tests == nil {
			return errors.Join(fmt.Errorf("the round in tally %d belongs to no job or challenge", t.Number), err)
		}
		l.Jobs[string(t.Job)] = job
		l.Panels[t.Panel] = &Panel{Name: t.Panel, Spec: tests.Spec, Seats: panel.Seats, Patched: len(panel.Patches) > 0}
	}
	return nil
}

// roundsOf returns a job's tallies, in order.
func (l *Ledger) roundsOf(job []byte) []*wire.Tally {
	return slices.DeleteFunc(slices.Clone(l.Tallies), func(t *wire.Tally) bool { return !isRound(t) || string(t.Job) != string(job) })
}

// asksEveryone reports whether every seat of a tally's panel owes it a report.
func (l *Ledger) asksEveryone(t *wire.Tally) bool {
	return !isRound(t) || len(l.Jobs[string(t.Job)].GetSeats()) == len(l.Panels[t.Panel].Seats)
}

// checkJobs wants each job to be one unbroken chain of rounds. In a run, nobody stops a job, withdraws or is revoked.
func (q *inquiry) checkJobs() {
	for id, job := range q.Ledger.Jobs {
		rounds := q.Ledger.roundsOf([]byte(id))
		for i, t := range rounds {
			if t.Round != uint32(i) || i > 0 && t.Saved.GetHeight() != rounds[i-1].Result.GetAt().GetHeight() {
				q.broken(JobsGoOn, "tally %d is not round %d of job %.6x, begun in the block that published the one before", t.Number, i, id)
			}
		}
		switch last := rounds[len(rounds)-1]; {
		case job.Stopped != nil && *job.Stopped != wire.Cause_CAUSE_DIVERGENCE:
			q.broken(JobsGoOn, "job %.6x was stopped, with %v", id, job.Stopped)
		case job.Stopped == nil && last.Result != nil && last.Round != job.Spec.GetRounds():
			q.broken(JobsGoOn, "job %.6x has no round after %d, of %d", id, last.Round, job.Spec.GetRounds())
		}
	}
	for _, c := range q.Jobs {
		if c.Job != nil && q.Ledger.Jobs[string(c.Job)] == nil {
			q.broken(NeverLost, "job %.6x had started, and is gone", c.Job)
		}
	}
}

// checkNoiseInRounds follows "Noise" under "Training" in docs/reference/protocol/training.md: each round has the σ that its job pays for, and a coin of its own.
func (q *inquiry) checkNoiseInRounds() {
	var tossed []*wire.Tally
	for _, t := range q.Ledger.Tallies {
		if !isRound(t) || t.Result == nil {
			continue
		}
		var sigma uint64
		if cost := q.Ledger.Jobs[string(t.Job)].GetSpec().GetRoundCost(); cost > 0 && t.Round > 0 {
			sensitivity := 2049 + uint64(math.Ceil(math.Sqrt(float64(len(t.Result.Counts)))))
			variance := sensitivity * sensitivity * 500_000_000 / cost / uint64(q.Ledger.Panels[t.Panel].k()-1)
			sigma, tossed = max(uint64(math.Sqrt(float64(variance)))+1, 32), append(tossed, t)
		}
		if uint64(t.NoiseWidth) != sigma {
			q.broken(NoiseAsSaid, "tally %d has noise with a σ of %d, and its job calls for %d", t.Number, t.NoiseWidth, sigma)
		}
	}
	q.checkNoiseCoins(tossed)
}

// checkRounds finds jobs that stood still while a quorum and a cohort were up.
func (q *inquiry) checkRounds(up func([]Fault) bool) {
	for _, c := range q.Jobs {
		start := span{c.Sent, q.reached(q.Ledger.Jobs[string(c.Job)].GetStarted())}
		q.findStandstill(JobsGoOn, "a job waited, and was not started", []span{start}, q.spans(q.harm(), up), standstill)
	}
	for _, t := range q.Ledger.Tallies {
		if p := q.Ledger.Panels[t.Panel]; isRound(t) && t.Dropped == nil {
			good, limit := q.sealingTimes(p, up)
			wait := span{q.turnOf(t, p.stall()/3), q.reached(t.Seal.GetAt())}
			q.findStandstill(JobsGoOn, fmt.Sprintf("round %d of job %.6x waited, and was not sealed", t.Round, t.Job), []span{wait}, good, limit)
		}
	}
}

// turnOf returns when the submissions that go before a round had been sealed.
func (q *inquiry) turnOf(round *wire.Tally, headStart time.Duration) time.Time {
	turn := timeOf(round.Saved)
	for _, t := range q.Ledger.Tallies {
		if !isRound(t) && !isRescore(t) && t.Seal != nil && timeOf(t.Saved).Before(timeOf(round.Saved).Add(headStart)) && timeOf(t.Seal.At).After(turn) {
			turn = timeOf(t.Seal.At)
		}
	}
	return turn
}

// checkJobsEnd wants each team to hold its model soon after the faults and the arrivals are over.
func (q *inquiry) checkJobsEnd() {
	calm := q.Schedule.calm()
	if calm.IsZero() {
		return // the run measures speed, and may be loaded beyond any bound
	}
	for _, c := range q.Calls {
		if c.Kind == Submit && c.Member == AnyMember && c.Sent.After(calm) {
			calm = c.Sent
		}
	}
	for _, c := range q.Jobs {
		from := slices.MaxFunc([]time.Time{calm, c.Sent}, time.Time.Compare)
		left := int(q.Ledger.Jobs[string(c.Job)].GetSpec().GetRounds()) + 1
		for _, t := range q.Ledger.roundsOf(c.Job) {
			if q.reached(t.Result.GetAt()).Before(from) {
				left--
			}
		}
		done := c.Checked
		if done.IsZero() {
			done = q.End
		}
		if done.Sub(from) > backlogLimit+time.Duration(left)*roundLimit {
			q.broken(JobsGoOn, "job %.6x had %d rounds left at %s, when all was calm, and its team had no model until %s", c.Job, left, q.when(from), q.when(done))
		}
	}
}
