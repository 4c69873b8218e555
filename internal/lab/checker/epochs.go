package checker

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file follows "Epochs" and "Scoring again" in docs/reference/rules.md. No hospital is revoked in a run, and no challenge closes.

func isRescore(t *wire.Tally) bool { return t.GetRescores() != 0 }

// wasGivenUp reports whether a tally is a second score that the rules dropped by themselves.
func wasGivenUp(t *wire.Tally) bool {
	return isRescore(t) && t.Dropped != nil && t.Grounds == wire.Grounds_GROUNDS_UNSPECIFIED
}

func (p *Panel) patience() time.Duration {
	return cmp.Or(time.Duration(p.Spec.GetPatienceMs())*time.Millisecond, 6*time.Hour)
}

// basesAt returns those that were the current one at some time in a block.
func (p *Panel) basesAt(m *wire.Moment) (bases []*wire.Base) {
	for i, base := range p.Bases {
		if base.Began.GetHeight() <= m.GetHeight() && (i+1 == len(p.Bases) || p.Bases[i+1].Began.GetHeight() >= m.GetHeight()) {
			bases = append(bases, base)
		}
	}
	return bases
}

// basesSince returns those of a block and of all later ones.
func (p *Panel) basesSince(m *wire.Moment) []*wire.Base {
	later := slices.IndexFunc(p.Bases, func(base *wire.Base) bool { return base.Began.GetHeight() >= m.GetHeight() })
	if later < 0 {
		later = len(p.Bases)
	}
	return p.Bases[max(later-1, 0):]
}

// ranks reports whether a tally is sealed over a cohort that is within a base's tolerance.
func (p *Panel) ranks(base *wire.Base, t *wire.Tally) bool {
	cohort := group(t.Seal.GetCohort())
	differing, _ := p.everyone().divide(func(seat uint32) bool { return cohort.has(seat) != group(base.Seats).has(seat) })
	return cohort != nil && p.records(differing) <= base.Tolerance
}

// hasRanked reports whether a base ranks one of some tallies that had been published by a time.
func (p *Panel) hasRanked(base *wire.Base, tallies []*wire.Tally, by *wire.Moment) bool {
	return slices.ContainsFunc(tallies, func(t *wire.Tally) bool {
		return t.Result != nil && t.Result.At.GetHeight() <= by.GetHeight() && p.ranks(base, t)
	})
}

// spells returns the absences from a panel's records, where one that follows another closely is the same.
func (q *inquiry) spells(p *Panel) []Fault {
	spells := q.absences(p, q.Ledger.sealedOn(p))
	slices.SortStableFunc(spells, func(a, b Fault) int { return a.From.Compare(b.From) })
	for i := range spells {
		for _, before := range spells[:i] {
			if before.Node == spells[i].Node && before.To.After(spells[i].From) && before.From.Before(spells[i].From) {
				spells[i].From = before.From
			}
		}
	}
	return slices.DeleteFunc(spells, func(f Fault) bool {
		return !slices.ContainsFunc(p.Seats, func(s *wire.Seat) bool { return s.Hospital == f.Node })
	})
}

// lasts reports whether an absence had lasted so long at some time in a span.
func (f Fault) lasts(length time.Duration, from, to time.Time) bool {
	f.From = f.From.Add(length - clockSlack)
	return f.From.Before(f.To) && f.overlaps(from, to)
}

// checkBases lets an epoch begin only once some hospital has been away for the patience. One that only narrows a base with a tolerance,
// which teams can bring on, must drop such a hospital. A base may lack those that had
// been away for a sixth of that, and the others of their cells, which [inquiry.checkCohorts] holds to the rule against subtraction.
func (q *inquiry) checkBases(p *Panel) {
	spells := q.spells(p)
	p.keptOut = map[uint32][]string{}
	for i, base := range p.Bases {
		began, seats := timeOf(base.Began), group(base.Seats)
		if tolerance := p.records(seats) / 10; base.Tolerance > tolerance || (base.Tolerance > 0 && len(p.Seats) <= 50) {
			q.broken(RankedTogether, "epoch %d of %s ranks scores that differ from its %d hospitals by %d records", base.Epoch, p.Name, len(seats), base.Tolerance)
		}
		isKnown := q.Schedule.knownFrom(began.Add(-returnTime))
		out, _ := p.everyone().divide(func(seat uint32) bool {
			name := p.Seats[seat].Hospital
			return !seats.has(seat) && (!isKnown || slices.Contains(p.keptOut[base.Epoch-1], name) ||
				slices.ContainsFunc(spells, func(f Fault) bool { return f.Node == name && f.lasts(p.patience()/6, began, began.Add(clockSlack)) }))
		})
		p.keptOut[base.Epoch] = p.names(out)
		if !began.After(q.Start) || !q.Schedule.complete() {
			continue
		}
		hasGone := func(name string) bool {
			return slices.ContainsFunc(spells, func(f Fault) bool { return f.Node == name && f.lasts(p.patience(), q.Start, began.Add(clockSlack)) })
		}
		kept, dropped := group(p.Bases[max(i-1, 0)].Seats).divide(seats.has)
		if !slices.ContainsFunc(p.names(p.everyone()), hasGone) {
			q.broken(HealthyKeepPlace, "epoch %d of %s began at %s, and no hospital had been away for the patience", base.Epoch, p.Name, q.when(began))
		} else if len(kept) == len(seats) && len(dropped) > 0 && p.Bases[i-1].Tolerance > 0 && !slices.ContainsFunc(p.names(dropped), hasGone) {
			q.broken(HealthyKeepPlace, "epoch %d of %s only drops %v, of which none had been away for the patience", base.Epoch, p.Name, p.names(dropped))
		}
	}
	for _, t := range q.Ledger.scores() {
		if t.Panel != p.Name || t.Seal == nil {
			continue
		}
		bases := p.basesAt(t.Seal.At)
		if !slices.ContainsFunc(bases, func(base *wire.Base) bool {
			_, beyond := group(t.Seal.Cohort).divide(group(base.Seats).has)
			return beyond == nil
		}) {
			q.broken(RankedTogether, "tally %d sums a hospital outside the base of its time", t.Number)
		} else if !isRescore(t) && !slices.ContainsFunc(bases, func(base *wire.Base) bool { return q.mayGoOut(p, t, base, spells) }) {
			q.broken(NarrowIsLastResort, "tally %d covers only %d hospitals, and was sealed at %s without waiting for those that had just gone", t.Number, len(t.Seal.Cohort), q.when(timeOf(t.Seal.At)))
		}
	}
}

// isKeptOut reports whether a tally's base lacked a hospital for an absence of its own.
func (l *Ledger) isKeptOut(t *wire.Tally, hospital string) bool {
	p := l.Panels[t.Panel]
	return slices.ContainsFunc(p.basesAt(t.Seal.At), func(base *wire.Base) bool { return slices.Contains(p.keptOut[base.Epoch], hospital) })
}

// mayGoOut reports whether a first score is ranked, or covers half of its base and nine tenths of the records that had no fault, or has waited for a return.
// Nobody waits for a hospital whose report was false.
func (q *inquiry) mayGoOut(p *Panel, t *wire.Tally, base *wire.Base, spells []Fault) bool {
	saved, sealed, covered := timeOf(t.Saved), timeOf(t.Seal.At).Add(clockSlack), p.records(t.Seal.Cohort)
	healthy, _ := group(base.Seats).divide(func(seat uint32) bool {
		return !slices.ContainsFunc(spells, func(f Fault) bool { return f.Node == p.Seats[seat].Hospital && f.overlaps(saved, sealed) })
	})
	return p.ranks(base, t) || !q.Schedule.knownFrom(saved.Add(-returnTime)) ||
		(2*len(t.Seal.Cohort) >= len(base.Seats) && 2*covered >= p.records(base.Seats) && 10*covered >= 9*p.records(healthy)) ||
		slices.ContainsFunc(spells, func(f Fault) bool {
			return f.overlaps(saved, sealed) && (sealed.Sub(f.From) >= p.returnWait() || wasAwaitedInVain(p, f, spells) || (f.Do.IsLie() && f.Do != workload.Stall))
		})
}

func (p *Panel) returnWait() time.Duration { return min(p.stall(), time.Minute) * 5 / 6 }

// wasAwaitedInVain reports whether an absence follows, by steps of under ten stall times, one of the same hospital that outlasted the wait.
func wasAwaitedInVain(p *Panel, f Fault, spells []Fault) bool {
	return slices.ContainsFunc(spells, func(before Fault) bool {
		return before.Node == f.Node && before.From.Before(f.From) && before.To.Add(10*p.stall()).After(f.From) &&
			(before.To.Sub(before.From) >= p.returnWait() || wasAwaitedInVain(p, before, spells))
	})
}

// talliesBySubmission returns each submission's first tally and then its others, by the number of the first.
func (l *Ledger) talliesBySubmission() map[uint64][]*wire.Tally {
	all := map[uint64][]*wire.Tally{}
	for _, t := range l.scores() {
		all[cmp.Or(t.Rescores, t.Number)] = append(all[cmp.Or(t.Rescores, t.Number)], t)
	}
	return all
}

// checkRescoring wants each second tally to be an earlier submission that had no score on the base, and to end on the base of its own time.
func (q *inquiry) checkRescoring() {
	all := q.Ledger.talliesBySubmission()
	for _, t := range q.Ledger.Tallies {
		if !isRescore(t) {
			continue
		}
		if t.Rescores >= t.Number || isRescore(q.Ledger.Tallies[t.Rescores-1]) || all[t.Rescores][0].Number != t.Rescores {
			q.broken(RescoredOnce, "tally %d scores tally %d again, which is no submission before it", t.Number, t.Rescores)
			continue
		}
		p, earlier := q.Ledger.Panels[t.Panel], all[t.Rescores][:slices.Index(all[t.Rescores], t)]
		first := earlier[0]
		switch {
		case !bytes.Equal(t.Id, digest("rescore", earlier[len(earlier)-1].Id)) || t.Team != first.Team || t.Panel != first.Panel ||
			!proto.Equal(t.Submission, first.Submission) || !proto.Equal(t.Proof, first.Proof):
			q.broken(RescoredOnce, "tally %d is not submission %d again", t.Number, first.Number)
		case t.Seal != nil && slices.ContainsFunc(earlier, func(e *wire.Tally) bool { return slices.Equal(e.Seal.GetCohort(), t.Seal.Cohort) }):
			q.broken(RescoredOnce, "tally %d scores submission %d again, over a cohort that it has had", t.Number, first.Number)
		case first.Result == nil || !slices.ContainsFunc(p.basesAt(t.Saved), func(base *wire.Base) bool { return !p.hasRanked(base, earlier, t.Saved) }):
			q.broken(RescoredOnce, "tally %d scores submission %d again, which had no score yet, or had one on the base", t.Number, first.Number)
		case t.Seal != nil && !slices.ContainsFunc(p.basesAt(t.Seal.At), func(base *wire.Base) bool { return p.ranks(base, t) }):
			q.broken(RescoredOnce, "tally %d scores submission %d again, and the base does not rank that either", t.Number, first.Number)
		case wasGivenUp(t) && !slices.ContainsFunc(p.basesAt(t.Dropped), func(base *wire.Base) bool { return p.hasRanked(base, earlier, t.Dropped) }) &&
			(t.Proof != nil || timeOf(t.Dropped).Sub(timeOf(t.Saved)) < p.patience()):
			q.broken(RescoredSoon, "tally %d was given up, and its submission has no score on the base", t.Number)
		}
	}
}

// checkRescoringEnds wants no standstill, once the faults are over and no submission is ahead, while anything is left to do for a rank: a submission
// has no score on any base since its own, a team has none on the last, or that lacks hospitals which are back.
func (q *inquiry) checkRescoringEnds() {
	idle := q.Schedule.calm()
	for _, t := range q.Ledger.submissions() {
		if !isSetAside(t) {
			idle = slices.MaxFunc([]time.Time{idle, q.reached(t.Result.GetAt())}, time.Time.Compare)
		}
	}
	var waits []span
	all := q.Ledger.talliesBySubmission()
	for _, t := range q.Ledger.Tallies {
		if isRescore(t) { // each is progress, and must end
			waits = append(waits, span{timeOf(t.Saved), q.reached(cmp.Or(t.Dropped, t.Result.GetAt()))})
		}
	}
	for _, p := range q.Ledger.Panels {
		if len(p.Bases) == 0 {
			continue
		}
		last, isRanked := p.Bases[len(p.Bases)-1], map[string]bool{}
		fund, drawn := q.fundOf(p)
		for _, t := range q.Ledger.submissions() {
			if t.Panel != p.Name || t.Result == nil {
				continue
			}
			ranked := q.rankedAt(p, all[t.Number], p.basesSince(t.Seal.At))
			if ranked.After(timeOf(t.Result.At)) && (len(all[t.Number]) > 1 || p.fundPays(fund, drawn[t.Team], len(drawn))) {
				waits = append(waits, span{timeOf(t.Result.At), ranked})
			}
			isRanked[t.Team] = isRanked[t.Team] || q.rankedAt(p, all[t.Number], p.Bases[len(p.Bases)-1:]).Before(q.End)
		}
		for _, ranked := range isRanked {
			if !ranked && len(p.Bases) > 1 && fund >= 1 {
				waits = append(waits, span{timeOf(last.Began), q.End})
			}
		}
		if _, out := p.everyone().divide(group(last.Seats).has); p.records(out) > last.Tolerance && fund >= float64(2*len(drawn)) && !q.mayStayOut(p) {
			waits = append(waits, span{timeOf(last.Began), q.End})
		}
	}
	q.findStandstill(RescoredSoon, "scores were ranked apart, and none was scored again", waits, []span{{idle, q.End}}, standstill)
}

// rankedAt returns when one of these bases first ranked one of these tallies, or the end of the run.
func (q *inquiry) rankedAt(p *Panel, tallies []*wire.Tally, bases []*wire.Base) time.Time {
	times := []time.Time{q.End}
	for _, base := range bases {
		for _, t := range tallies {
			if t.Result != nil && p.ranks(base, t) {
				times = append(times, slices.MaxFunc([]time.Time{timeOf(base.Began), timeOf(t.Result.At)}, time.Time.Compare))
			}
		}
	}
	return slices.MinFunc(times, time.Time.Compare)
}

// mayStayOut reports whether a hospital may have been gone twice, or for keeping a score waiting. It is then out for longer than a run.
// So is one that stalled, if it has been asked for nothing since.
func (q *inquiry) mayStayOut(p *Panel) bool {
	times := map[string]int{}
	for _, f := range q.spells(p) {
		if f.lasts(p.patience(), q.Start, q.End) {
			times[f.Node]++
			if times[f.Node] > 1 || f.Do.IsLie() {
				return true
			}
		}
	}
	return !q.Schedule.complete()
}

// fundOf returns how many scores a panel's budget has beyond all that teams may still ask for, and how many each team with a score may have drawn from that.
func (q *inquiry) fundOf(p *Panel) (fund float64, drawn map[string]float64) {
	noise, drawn := p.Spec.GetNoise(), map[string]float64{}
	share, _ := p.noiseSize(len(p.Seats))
	fund = float64(p.ownBudget())/float64(share) - float64(noise.GetTeams())*float64(noise.GetScoresPerTeam())
	for _, t := range q.Ledger.scores() {
		if t.Panel == p.Name {
			took := float64(max(t.Seal.GetCost(), share)) / float64(max(share, 1)) // the most that it has ever held
			if !isRescore(t) {
				took = max(took-1, 0)
			}
			fund, drawn[t.Team] = fund-took, drawn[t.Team]+took
		}
	}
	if noise == nil {
		fund = math.Inf(1)
	}
	return fund, drawn
}

// fundPays reports whether a team that has drawn so much can have a second score: its first, or one within a tenth of what is left
// that leaves a score for each team. As many again are kept for a result on identical patients.
func (p *Panel) fundPays(fund, drawn float64, teams int) bool {
	if p.Bases[len(p.Bases)-1].Tolerance > 0 {
		fund -= float64(p.Spec.GetNoise().GetTeams())
	}
	invited := max(float64(p.Spec.GetNoise().GetTeams()), float64(teams))
	return (drawn < 1 && fund >= 1) || (drawn <= fund/min(invited, 10) && fund >= invited+1)
}
