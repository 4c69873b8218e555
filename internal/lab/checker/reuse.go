package checker

import (
	"cmp"
	"slices"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file follows "The same records" in docs/reference/protocol/cohorts.md. In a workload every hospital joins every challenge.

// tieHistories ties each later panel to the first on its records. No query gives their one history, so it is
// taken to have patches. Those select the checks that need only the cohorts.
func (l *Ledger) tieHistories(challenges []workload.Challenge) {
	for _, c := range challenges {
		if first := l.Panels[testPanel(c.SameRecordsAs)]; first != nil {
			l.Panels[testPanel(c.Name)].First, first.Patched = first, true
		}
	}
}

func (p *Panel) sharesRecordsWith(other *Panel) bool {
	return cmp.Or(p.First, p) == cmp.Or(other.First, other)
}

// sealedOn returns the sealed tallies of all the panels on a panel's records, in the order of their seals.
func (l *Ledger) sealedOn(p *Panel) []*wire.Tally {
	sealed := slices.DeleteFunc(slices.Clone(l.Tallies), func(t *wire.Tally) bool { return t.Seal == nil || !p.sharesRecordsWith(l.Panels[t.Panel]) })
	slices.SortStableFunc(sealed, func(a, b *wire.Tally) int { return cmp.Compare(a.Seal.At.GetHeight(), b.Seal.At.GetHeight()) })
	return sealed
}

// cohortOn returns a tally's cohort as seats of a panel on the same records, where hospitals may sit in another order.
func (l *Ledger) cohortOn(p *Panel, t *wire.Tally) group {
	if l.Panels[t.Panel] == p {
		return t.Seal.Cohort
	}
	names := l.cohortOf(t)
	cohort, _ := p.everyone().divide(func(seat uint32) bool { return slices.Contains(names, p.Seats[seat].Hospital) })
	return cohort
}

// ownBudget returns what this panel's challenge may spend of the budget of its records.
func (p *Panel) ownBudget() uint64 {
	noise := p.Spec.GetNoise()
	return noise.GetBudget() * uint64(1000-noise.GetLeftPerMille()) / 1000
}

// checkSharedBudget wants the challenges on a panel's records to be given no more, together, than its one budget.
// Each is held to its own part by [inquiry.checkBudget].
func (q *inquiry) checkSharedBudget(first *Panel) {
	given, whole := first.ownBudget(), first.Spec.GetNoise().GetBudget()
	for _, p := range q.Ledger.Panels {
		if p.First != first {
			continue
		}
		given += p.ownBudget()
		if p.Spec.GetNoise().GetBudget() != whole || given > whole {
			q.broken(OneHistory, "with %s, the challenges on the records of %s may spend %d of a budget of %d", p.Name, first.Name, given, whole)
		}
	}
}

// leakOn returns the promise that is broken if the sums on a panel's records give too much away.
func (l *Ledger) leakOn(first *Panel) Promise {
	for _, p := range l.Panels {
		if p.First == first {
			return OneHistory
		}
	}
	return NoSubtraction
}
