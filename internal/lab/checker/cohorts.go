package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// returnTime is how long a hospital may take to be counted on again. The documents give no figure.
	returnTime = 30 * time.Second
	// clockSlack allows for the ledger's time, which trails ours.
	clockSlack = 5 * time.Second
)

// A group is some of a panel's seats.
type group []uint32

// divide returns the seats for which in holds, and the rest.
func (g group) divide(in func(seat uint32) bool) (yes, no group) {
	for _, seat := range g {
		if in(seat) {
			yes = append(yes, seat)
		} else {
			no = append(no, seat)
		}
	}
	return yes, no
}

func (g group) has(seat uint32) bool { return slices.Contains(g, seat) }

// k is never below the 5 that is promised, whatever the ledger says.
func (p *Panel) k() int { return max(5, int(p.Spec.GetMinHospitals())) }

func (p *Panel) stall() time.Duration { return time.Duration(p.Spec.GetStallMs()) * time.Millisecond }

func (p *Panel) everyone() (all group) {
	for seat := range p.Seats {
		all = append(all, uint32(seat))
	}
	return all
}

func (p *Panel) names(g group) (names []string) {
	for _, seat := range g {
		names = append(names, p.Seats[seat].Hospital)
	}
	slices.Sort(names)
	return names
}

// mayBeCell reports whether the rule against subtraction lets a split leave this part.
func (p *Panel) mayBeCell(g group) bool { return p.hides(g, 3, 4) }

// roomy reports whether this part is one that a split prefers.
func (p *Panel) roomy(g group) bool { return p.hides(g, 5, 7) }

// hides reports whether g has K seats, of which none holds more than so many parts of the records, or can of a subgroup's,
// once the largest of the others has taken its own out.
func (p *Panel) hides(g group, parts, of uint64) bool {
	for _, m := range p.measures() {
		var all, largest, second uint64
		for _, seat := range g {
			all, largest, second = all+m.least[seat], max(largest, m.least[seat]), max(second, min(largest, m.least[seat]))
		}
		for _, seat := range g {
			observer := largest
			if m.least[seat] == largest {
				observer = second
			}
			if of*m.most[seat] > parts*(all-observer-m.least[seat]+m.most[seat]) {
				return false
			}
		}
	}
	return len(g) >= p.k()
}

// A measure has the least and the most that each seat holds of the records, or of a subgroup.
type measure struct{ least, most []uint64 }

func (p *Panel) measures() []measure {
	all, layout := make([]measure, 1+len(p.Seats[0].Subgroups)), counts.Layout{LeastInSubgroup: uint64(p.Spec.GetMinSubgroupRecords())}
	for _, seat := range p.Seats {
		for i, m := range all {
			least, most := seat.Records, seat.Records
			if i > 0 {
				least, most = layout.SubgroupRange(seat.Subgroups[i-1], seat.Records)
			}
			all[i] = measure{append(m.least, least), append(m.most, most)}
		}
	}
	return all
}

func (p *Panel) byRecords(a, b uint32) int {
	return cmp.Compare(p.Seats[a].Records, p.Seats[b].Records)
}

func (p *Panel) records(g group) (total uint64) {
	for _, seat := range g {
		total += p.Seats[seat].Records
	}
	return total
}

// couldKeep looks for a split of a cell that keeps those who were kept, and more of the healthy.
// It tries runs of hospitals of like size as company for the sick, so it may miss one, and never makes one up.
func (p *Panel) couldKeep(cell, kept, sick group) bool {
	_, spare := cell.divide(func(seat uint32) bool { return kept.has(seat) || sick.has(seat) })
	if len(sick) == 0 {
		return len(spare) > 0
	}
	allowed := p.mayBeCell
	if p.roomy(kept) && p.roomy(slices.Concat(sick, spare)) { // only then may a cheaper split have been passed over
		allowed = p.roomy
	}
	slices.SortFunc(spare, p.byRecords)
	for company := range min(len(spare), 2*p.k()) {
		for i := 0; i+company <= len(spare); i++ {
			if allowed(slices.Concat(sick, spare[i:i+company])) && allowed(slices.Concat(kept, spare[:i], spare[i+company:])) {
				return true
			}
		}
	}
	return false
}

// couldCover reports whether an earlier cohort, or one of whole cells, holds more records and none of the sick.
func (p *Panel) couldCover(cohort, sick group, earlier, cells []group) bool {
	healthy := slices.DeleteFunc(slices.Clone(cells), func(cell group) bool { return slices.ContainsFunc(sick, cell.has) })
	return slices.ContainsFunc(append([]group{slices.Concat(healthy...)}, earlier...), func(g group) bool {
		return p.records(g) > p.records(cohort) && !slices.ContainsFunc(sick, g.has)
	})
}

// checkCohorts follows a panel's cells through its seals, and those of later panels on its records. Every hospital enrols before a run starts.
// From the first patch on, the ledger's cells no longer show in its cohorts, and ours are only the
// seats that no cohort tells apart. Then it takes linear algebra to check both limits.
func (q *inquiry) checkCohorts(p *Panel) {
	sealed, leaked := q.Ledger.sealedOn(p), q.Ledger.leakOn(p)
	cells, cohorts, away := []group{p.everyone()}, []group(nil), q.absences(p, sealed)
	bases := slices.DeleteFunc(slices.Clone(p.Bases), func(base *wire.Base) bool { return timeOf(base.Began).Before(q.Start) })
	patched, beforePatches := false, cells // the ledger's cells never join, so these can always be left out
	for _, t := range sealed {
		for ; len(bases) > 0 && bases[0].Began.GetHeight() <= t.Seal.At.GetHeight(); bases = bases[1:] {
			if !patched {
				cells = q.splitFor(p, bases[0], cells)
				beforePatches = cells
			}
		}
		cohort := q.Ledger.cohortOn(p, t)
		if len(cohort) < p.k() {
			q.broken(AtLeastK, "tally %d covers %d hospitals, and K is %d", t.Number, len(cohort), p.k())
		}
		if !slices.ContainsFunc(cohorts, func(g group) bool { return slices.Equal(g, cohort) }) {
			cohorts = append(cohorts, cohort)
		}
		patched = patched || p.Patched && slices.ContainsFunc(cells, func(cell group) bool {
			in, out := cell.divide(cohort.has)
			return len(in) > 0 && len(out) > 0 && !(p.mayBeCell(in) && p.mayBeCell(out))
		})
		isSick := func(seat uint32) bool {
			return q.Ledger.isKeptOut(t, p.Seats[seat].Hospital) || slices.ContainsFunc(away, func(f Fault) bool {
				return f.Node == p.Seats[seat].Hospital && f.overlaps(timeOf(t.Saved), timeOf(t.Seal.At).Add(clockSlack))
			})
		}
		leftOutTooMany := func(out group) {
			if sick, healthy := out.divide(isSick); q.Schedule.knownFrom(timeOf(t.Saved).Add(-returnTime)) && q.Ledger.asksEveryone(t) {
				q.broken(HealthyKeepPlace, "tally %d, saved at %s and sealed at %s, leaves out %v, which is more than the absence of %v requires",
					t.Number, q.when(timeOf(t.Saved)), q.when(timeOf(t.Seal.At)), p.names(healthy), p.names(sick))
			}
		}
		var next []group
		for _, cell := range cells {
			in, out := cell.divide(cohort.has)
			if len(in) == 0 || len(out) == 0 {
				next = append(next, cell)
			} else {
				next = append(next, in, out)
				if !patched && !(p.mayBeCell(in) && p.mayBeCell(out)) {
					q.broken(leaked, "tally %d splits a cell into %v and %v", t.Number, p.names(in), p.names(out))
				}
			}
			if sick, _ := out.divide(isSick); !patched && p.couldKeep(cell, in, sick) {
				leftOutTooMany(out)
			}
		}
		_, out := p.everyone().divide(cohort.has)
		if sick, _ := out.divide(isSick); patched && p.couldCover(cohort, sick, cohorts, beforePatches) {
			leftOutTooMany(out)
		}
		cells = next
		if !patched {
			beforePatches = cells
		}
	}
	if leak, decided := exposed(cohorts, cells, p.k()); leak != nil {
		q.broken(leaked, "the sums of %s can be combined to cover only %v", p.Name, p.names(leak))
	} else if !decided {
		q.broken(leaked, "the cohorts of %s are too tangled to rule out a leak", p.Name)
	} else {
		for _, name := range p.names(p.dominated(cohorts)) {
			q.broken(leaked, "the sums of %s can be combined so that %s holds over 75%% of the records that another hospital's own leave", p.Name, name)
		}
	}
}

// splitFor follows the cells through a new base, which may split them though no sum is ever made over it. One that takes a patch changes nothing until then.
func (q *inquiry) splitFor(p *Panel, base *wire.Base, cells []group) (next []group) {
	var needless group
	for _, cell := range cells {
		in, out := cell.divide(group(base.Seats).has)
		switch {
		case len(in) == 0 || len(out) == 0:
			next = append(next, cell)
		case p.mayBeCell(in) && p.mayBeCell(out):
			next = append(next, in, out)
		default:
			return cells
		}
		if sick, healthy := out.divide(func(seat uint32) bool { return slices.Contains(p.keptOut[base.Epoch], p.Seats[seat].Hospital) }); p.couldKeep(cell, in, sick) {
			needless = append(needless, healthy...)
		}
	}
	if needless != nil {
		q.broken(HealthyKeepPlace, "epoch %d of %s leaves out %v, which is more than the absence of %v requires", base.Epoch, p.Name, p.names(needless), p.keptOut[base.Epoch])
	}
	return next
}

// absences lengthens each fault by the time that a hospital takes to return. By the rule on absence, one that stalled
// or cheated is absent until it delivers, which takes a new job.
func (q *inquiry) absences(p *Panel, sealed []*wire.Tally) []Fault {
	faults := slices.Concat(q.Schedule.Faults, q.lateLies(p))
	for i, f := range faults {
		if f.Do.IsLie() {
			if job := slices.IndexFunc(sealed, func(t *wire.Tally) bool { return timeOf(t.Saved).After(f.To) }); job >= 0 {
				f.To = timeOf(sealed[job].Saved)
			}
		}
		faults[i].To = f.To.Add(returnTime)
	}
	return faults
}

// lateLies returns, as faults that take no time, the lies that barred a hospital on p once it had stopped falsifying its results.
// A proof of false results can be long in the making, and the true ones are then a second commitment.
// A lie bars only on its tally's panel, and only until that tally is published.
func (q *inquiry) lateLies(p *Panel) (late []Fault) {
	for _, lie := range q.Ledger.Lies {
		t := q.Ledger.tallyOf(lie)
		if t == nil || !p.sharesRecordsWith(q.Ledger.Panels[t.Panel]) || t.Result != nil && t.Result.At.GetHeight() < lie.At.GetHeight() {
			continue
		}
		at := timeOf(lie.At)
		for _, f := range q.Schedule.Faults {
			falsifies := f.Do == workload.Cheat || f.Do == workload.Favour
			if falsifies && f.Node == lie.Liar.GetName() && timeOf(t.Saved).Before(f.To) && at.After(f.To) {
				late = append(late, Fault{Node: f.Node, Do: f.Do, From: at, To: at})
			}
		}
	}
	return late
}

// tallyOf returns the tally that a lie is about, or nil.
func (l *Ledger) tallyOf(lie *wire.Lie) *wire.Tally {
	if lie.Tally == 0 || lie.Tally > uint64(len(l.Tallies)) {
		return nil
	}
	return l.Tallies[lie.Tally-1]
}

// checkLies wants every liar on record whose false report was awaited, and nobody else.
func (q *inquiry) checkLies() {
	for _, lie := range q.Ledger.Lies {
		name := lie.Liar.GetName()
		// A block has the time at which the one before was decided, and can hold a lie that came while its own rounds failed.
		// Only the next block shows how long that took. The end of the run would excuse any later lie.
		by := timeOf(lie.At).Add(clockSlack)
		if lie.At.GetHeight() < uint64(len(q.Ledger.Blocks)) && q.decided(lie.At).After(by) {
			by = q.decided(lie.At)
		}
		var since time.Time
		if t := q.Ledger.tallyOf(lie); t != nil && lie.Liar.GetRole() == wire.Role_ROLE_HOSPITAL {
			since = timeOf(t.Saved).Add(-clockSlack) // a hospital's fault cannot touch a tally that came after it
		}
		if !q.Schedule.lied(name, since, by) {
			q.broken(LiesOnRecord, "%s was honest, and is on record for %q in tally %d", name, lie.Kind, lie.Tally)
		}
	}
	for _, f := range q.Schedule.Faults {
		// One that stops lying commits a second time, and goes on record for that. It must not stand in for the false proofs.
		recorded := slices.ContainsFunc(q.Ledger.Lies, func(lie *wire.Lie) bool {
			return lie.Liar.GetName() == f.Node && (lie.Kind != wire.Misconduct_MISCONDUCT_TWO_COMMITMENTS || q.decided(lie.At).Before(f.To.Add(-faultSlack)))
		})
		if f.Do != workload.Cheat && f.Do != workload.Copy && f.Do != workload.Favour || recorded {
			continue
		}
		for _, t := range q.Ledger.submissions() {
			seated := slices.ContainsFunc(q.Ledger.Panels[t.Panel].Seats, func(s *wire.Seat) bool { return s.Hospital == f.Node })
			// A liar that nobody accuses may keep a tally from its seal, so one that has long waited for it counts too.
			sealed := t.Seal != nil && timeOf(t.Seal.At).Add(clockSlack).Before(f.To)
			during := timeOf(t.Saved).After(f.From.Add(clockSlack)) && (sealed || timeOf(t.Saved).Add(backlogLimit).Before(f.To))
			if seated && during && (f.Do != workload.Favour || t.Proof != nil) {
				q.broken(LiesOnRecord, "%s sent false proofs throughout tally %d, and is not on record", f.Node, t.Number)
				break
			}
		}
	}
}
