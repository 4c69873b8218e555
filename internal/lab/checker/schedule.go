package checker

import (
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Schedule is the harm that was done during a run.
type Schedule struct {
	Faults []Fault
	// Returns say how long members were away after losing their disks.
	Returns []Return
	// Outside is when the last of any other harm ended, which made no node lie. If there was some,
	// nothing can be said of who was left out, or of how long things took until then.
	Outside time.Time
}

// A Fault is harm done to one node, at the times when that really happened.
type Fault struct {
	Node string          `json:"node"`
	Do   workload.Action `json:"do"`
	From time.Time       `json:"from"`
	// Took is how long after From the harm was certain to be done.
	Took time.Duration `json:"took"`
	To   time.Time     `json:"to"`
}

func (f Fault) overlaps(from, to time.Time) bool { return f.From.Before(to) && f.To.After(from) }

func (s Schedule) complete() bool { return s.Outside.IsZero() }

// knownFrom reports whether the faults are all the harm that was done from a time on.
func (s Schedule) knownFrom(t time.Time) bool { return s.complete() || t.After(s.Outside) }

// Suspected returns a fault that someone else played on a node, at some time within a span. It excuses the node
// as any other does, and is never taken as proof that the node was down.
func Suspected(node string, from, to time.Time) Fault {
	return Fault{Node: node, Do: workload.Cut, From: from, Took: to.Sub(from) + faultSlack, To: to}
}

// harm returns the faults, with every member taken to be down until any unknown harm has ended.
func (h *History) harm() []Fault {
	faults := h.untilJoined()
	if !h.Schedule.complete() {
		for _, m := range h.Genesis.Members {
			faults = append(faults, Suspected(m.Name, h.Start, h.Schedule.Outside))
		}
	}
	return faults
}

// untilJoined returns the faults, with each loss of a member's disk lasting until that member could join again.
// That takes a quorum of others that may vote, or else a recovery, for which every member must be up.
func (h *History) untilJoined() []Fault {
	faults := slices.Clone(h.Schedule.Faults)
	var (
		edges    = []time.Time{h.End}
		losses   []*Fault
		everyone = everyoneOn(h.rosters())
	)
	for i, f := range faults {
		if everyone.up([]Fault{f}, false) == len(everyone) {
			continue
		}
		edges = append(edges, f.From, f.To)
		if f.Do == workload.Wipe || f.Do == workload.Rollback {
			losses = append(losses, &faults[i])
		}
	}
	slices.SortFunc(edges, time.Time.Compare)
	for i, to := range edges[1:] {
		from := edges[i]
		inForce := slices.DeleteFunc(slices.Clone(h.Schedule.Faults), func(f Fault) bool { return !f.overlaps(from, to) })
		allUp := everyone.up(inForce, true) == len(everyone)
		waiting := slices.DeleteFunc(slices.Clone(losses), func(f *Fault) bool { return !f.To.Equal(from) })
		for _, f := range waiting {
			inForce = append(inForce, *f)
		}
		if to.Sub(from) > faultSlack && (allUp || h.quorumsUp(inForce, false) == len(h.rosters())) {
			continue
		}
		for _, f := range waiting {
			f.To = to
		}
	}
	return faults
}

// calm returns when the last harm ended, which is zero if there was none.
func (s Schedule) calm() time.Time {
	calm := s.Outside
	for _, f := range s.Faults {
		if f.To.After(calm) {
			calm = f.To
		}
	}
	return calm
}

// lied reports whether a node was made to lie at any time in a span.
func (s Schedule) lied(node string, from, to time.Time) bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool {
		return f.Node == node && f.Do.IsLie() && f.overlaps(from.Add(-faultSlack), to)
	})
}

// A span is a stretch of time.
type span struct{ from, to time.Time }

func (s span) holds(t time.Time) bool { return !t.Before(s.from) && t.Before(s.to) }

// spans returns the longest stretches of the run throughout which the faults in force meet a condition.
func (h *History) spans(faults []Fault, condition func(inForce []Fault) bool) (spans []span) {
	edges := []time.Time{h.Start, h.End}
	for _, f := range faults {
		edges = append(edges, f.From, f.To)
	}
	edges = slices.DeleteFunc(edges, func(t time.Time) bool { return t.Before(h.Start) || t.After(h.End) })
	slices.SortFunc(edges, time.Time.Compare)
	edges = slices.CompactFunc(edges, time.Time.Equal)
	for i, to := range edges[1:] {
		from := edges[i]
		inForce := slices.DeleteFunc(slices.Clone(faults), func(f Fault) bool { return !f.overlaps(from, to) })
		switch last := len(spans) - 1; {
		case !condition(inForce):
		case last >= 0 && spans[last].to.Equal(from):
			spans[last].to = to
		default:
			spans = append(spans, span{from, to})
		}
	}
	return spans
}

// up counts the members that take part despite these faults. A slow one does, and a liar may.
func (r Roster) up(faults []Fault, withLiars bool) int {
	return r.count(func(m *wire.Member) bool {
		return !slices.ContainsFunc(faults, func(f Fault) bool {
			return f.Node == m.Card.Name && f.Do != workload.Slow && !(withLiars && f.Do.IsLie())
		})
	})
}

// quorumsUp counts the rosters that have one. A handover has no one time, so the ledger must go on only if all have, and must stop only if none has.
func (h *History) quorumsUp(faults []Fault, withLiars bool) (n int) {
	for _, r := range h.rosters() {
		if r.up(faults, withLiars) >= r.quorum() {
			n++
		}
	}
	return n
}
