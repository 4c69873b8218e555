package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// standstill is how long a step may go without being taken for anything that awaits it.
	// It is no measure of speed: a queue of any length passes, so long as it moves.
	standstill = 30 * time.Second
	// backlogLimit is how long after the last fault anything may be pending, unless the queue is long.
	backlogLimit = time.Minute
	// faultSlack allows for a fault that takes hold or lets go a moment away from its recorded time.
	faultSlack = time.Second
)

// checkOutages finds what was confirmed while too few members could take part.
func (q *inquiry) checkOutages() {
	certain := slices.Clone(q.Schedule.Faults)
	for i, f := range certain {
		certain[i].From = f.From.Add(max(f.Took-faultSlack, 0)) // the slack is added below
	}
	outages := q.spans(certain, func(faults []Fault) bool {
		return q.quorumsUp(faults, true) == 0
	})
	firstSent := q.firstSent()
	for _, outage := range outages {
		outage = span{outage.from.Add(faultSlack), outage.to.Add(-faultSlack)}
		for _, c := range q.Calls {
			switch {
			case !c.answered() || !outage.holds(c.Returned):
			case c.Kind == Submit && outage.holds(firstSent[c.Submission]):
				q.broken(SavedByQuorum, "%s confirmed it while no quorum was up", q.describe(&c))
			case c.Kind != Submit && c.Kind != Receipt && c.Checkpoint != nil && outage.holds(c.Sent) && !q.byLiar(&c):
				q.broken(NeverBackInTime, "%s answered while no quorum was up to confirm that it was current", q.describe(&c))
			case c.Tally.GetResult() != nil && outage.holds(timeOf(c.Tally.Result.At)):
				q.broken(WaitsWhileDown, "%s showed a score that was published while no quorum was up", q.describe(&c))
			}
		}
	}
}

// firstSent returns when each submission was first sent.
func (q *inquiry) firstSent() map[string]time.Time {
	times := map[string]time.Time{}
	for _, c := range q.Calls {
		if first, seen := times[c.Submission]; c.Kind == Submit && (!seen || c.Sent.Before(first)) {
			times[c.Submission] = c.Sent
		}
	}
	return times
}

// reached returns the time of a step, or the end of the run if it was never taken.
func (q *inquiry) reached(m *wire.Moment) time.Time {
	if m == nil {
		return q.End
	}
	return timeOf(m)
}

// checkProgress finds standstills while a quorum of honest members was up. By the quorum rule that is what
// "t members are up" asks for, since below the quorum the ledger stops first.
func (q *inquiry) checkProgress() {
	up := func(faults []Fault) bool { return q.quorumsUp(faults, false) == len(q.byEpoch) }
	var saving, decrypting []span
	for _, c := range q.Calls {
		if c.Kind == Submit && c.Member == AnyMember && c.Refused == 0 && c.MustRefuse == 0 {
			saving = append(saving, span{c.Sent, q.reached(q.tallies[c.Submission].GetSaved())})
		}
	}
	sealing := map[*Panel][]span{}
	for _, t := range q.Ledger.Tallies {
		if p := q.Ledger.Panels[t.Panel]; !isRound(t) && !isRescore(t) { // which waits for every hospital
			sealing[p] = append(sealing[p], span{timeOf(t.Saved), q.reached(cmp.Or(t.Dropped, t.Seal.GetAt()))})
		}
		if t.Seal != nil {
			decrypting = append(decrypting, span{timeOf(t.Seal.At), q.reached(t.Result.GetAt())})
		}
	}
	const waited = "submissions waited, and none was "
	q.findStandstill(PublishesWhileUp, waited+"saved", saving, q.spans(q.harm(), up), standstill)
	q.findStandstill(PublishesWhileUp, waited+"published", decrypting, q.spans(q.harm(), up), standstill)
	for p, waits := range sealing {
		good, limit := q.sealingTimes(p, up)
		q.findStandstill(PublishesWhileUp, waited+"sealed on "+p.Name, waits, good, limit)
	}
	q.checkRounds(up)
}

// sealingTimes returns when a panel's tallies could be sealed, and how long that might then take.
// A hospital that stalls is waited for. One that is faulty may leave no cohort, or may start another wait.
func (q *inquiry) sealingTimes(p *Panel, up func([]Fault) bool) (good []span, limit time.Duration) {
	good = q.spans(q.harm(), func(faults []Fault) bool { return up(faults) && p.hasCohort(q.Ledger, faults) })
	stalls := len(slices.DeleteFunc(slices.Clone(q.Schedule.Faults), func(f Fault) bool { return f.Do != workload.Stall }))
	return good, standstill + p.stall()*time.Duration(max(1, stalls))
}

// hasCohort reports whether these faults leave a cohort that the rule against subtraction allows: one that was sealed at some time,
// or, if the panel never split, a part of it.
func (p *Panel) hasCohort(l *Ledger, faults []Fault) bool {
	sick, _ := p.everyone().divide(func(seat uint32) bool {
		return slices.ContainsFunc(faults, func(f Fault) bool { return f.Node == p.Seats[seat].Hospital })
	})
	split := false
	for _, t := range l.sealedOn(p) {
		if !slices.ContainsFunc(sick, l.cohortOn(p, t).has) {
			return true
		}
		split = split || len(t.Seal.Cohort) < len(p.Seats)
	}
	return !split && p.couldKeep(p.everyone(), nil, sick)
}

// findStandstill looks, within the good times, for a stretch longer than the limit in which something waited and no wait ended.
func (q *inquiry) findStandstill(p Promise, what string, waits, good []span, limit time.Duration) {
	slices.SortFunc(waits, func(a, b span) int { return a.to.Compare(b.to) })
	oldest := q.End
	for i, wait := range slices.Backward(waits) {
		oldest = slices.MinFunc([]time.Time{oldest, wait.from}, time.Time.Compare)
		for _, g := range good {
			starts := []time.Time{oldest, g.from}
			if i > 0 {
				starts = append(starts, waits[i-1].to)
			}
			from, to := slices.MaxFunc(starts, time.Time.Compare), slices.MinFunc([]time.Time{wait.to, g.to}, time.Time.Compare)
			if to.Sub(from) > limit {
				q.broken(p, "from %s to %s enough nodes were up and %s", q.when(from), q.when(to), what)
			}
		}
	}
}

// longQueue is the most scores that must always be done within a minute of the last fault.
const longQueue = 100

// A scoring is one submission, from when it was first sent until it was done with.
type scoring struct {
	*Call
	done time.Time
}

// timeForQueue returns how long after a time anything may be pending: a minute, or else the queue of that time over the spare capacity.
// That is 70% of the most scores of any minute, less what arrives in the next, and at least half of that most.
func (q *inquiry) timeForQueue(all []scoring, calm time.Time) time.Duration {
	var queue, arrivals, most float64
	var scored []time.Time
	for _, s := range all {
		if !s.Sent.After(calm) && s.done.After(calm) {
			queue++
		} else if s.Sent.After(calm) && s.Sent.Before(calm.Add(time.Minute)) {
			arrivals++
		}
		if s.done.Before(q.End) {
			scored = append(scored, s.done)
		}
	}
	slices.SortFunc(scored, time.Time.Compare)
	for first, from := range scored {
		end, _ := slices.BinarySearchFunc(scored, from.Add(time.Minute), time.Time.Compare)
		most = max(most, float64(end-first))
	}
	// A queue that it has shown it can score in a minute gets no longer. Nor does a short one: the best minute of a light load says nothing of the capacity.
	if most == 0 || queue <= max(most, longQueue) {
		return backlogLimit
	}
	return max(backlogLimit, time.Duration(queue/max(0.7*most-arrivals, most/2)*float64(time.Minute)))
}

// checkBacklog wants a score in that time after the last fault's end, for all that was sent until half a minute after that.
func (q *inquiry) checkBacklog() {
	var all []scoring
	calm, seen := q.Schedule.calm(), map[string]bool{}
	for _, c := range q.Calls {
		t := q.tallies[c.Submission]
		if c.Kind != Submit || c.Refused != 0 || c.Member != AnyMember && t == nil || seen[c.Submission] || isSetAside(t) {
			continue
		}
		seen[c.Submission] = true
		done := q.reached(t.GetResult().GetAt())
		if !c.Scored.IsZero() {
			done = c.Scored
		} else if c.Member == AnyMember { // its team waits for a receipt, and never got one
			done = q.End
		}
		all = append(all, scoring{&c, done})
	}
	allowed := q.timeForQueue(all, calm)
	for _, c := range all {
		if t := q.tallies[c.Submission]; !c.Sent.After(calm.Add(backlogLimit/2)) && c.done.Sub(calm) > allowed {
			q.broken(BacklogClears, "submission %.12s, sent at %s, was pending until %s, and the last fault ended at %s, with a queue for at most %.0f s; it waited until %s to be saved, %s to be sealed and %s to be published",
				c.Submission, q.when(c.Sent), q.when(c.done), q.when(calm), allowed.Seconds(),
				q.when(q.reached(t.GetSaved())), q.when(q.reached(t.GetSeal().GetAt())), q.when(q.reached(t.GetResult().GetAt())))
		}
	}
}
