package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/draw"
)

// A Fault is something that goes wrong with Count nodes.
type Fault struct {
	At      Seconds  `json:"at"`
	For     *Seconds `json:"for,omitempty"` // nil means until the end
	Who     Who      `json:"who"`
	Count   int      `json:"count"`
	Do      Action   `json:"do"`
	DelayMS int      `json:"delay_ms,omitempty"` // for Slow
}

// Who says which nodes a fault may hit.
type Who string

// The values of who.
const (
	Member          Who = "member"
	Proposer        Who = "proposer"
	Hospital        Who = "hospital"
	LargestHospital Who = "largest_hospital"
)

// IsHospital reports whether the victims are hospitals rather than members.
func (w Who) IsHospital() bool { return w == Hospital || w == LargestHospital }

// An Action is what a fault does. workloads/README.md describes each.
type Action string

// The values of do.
const (
	Kill     Action = "kill"
	Pause    Action = "pause"
	Cut      Action = "cut"
	Slow     Action = "slow"
	Wipe     Action = "wipe"
	Rollback Action = "rollback"
	Stall    Action = "stall"
	Cheat    Action = "cheat"
	Copy     Action = "copy"
	Split    Action = "split"
	Recommit Action = "recommit"
	Favour   Action = "favour"
	Discard  Action = "discard"
	Bluff    Action = "bluff"
	Censor   Action = "censor"
	Mislead  Action = "mislead"
	Derail   Action = "derail"
)

var (
	anyNode      = []Action{Kill, Pause, Cut, Slow, Wipe, Rollback}
	memberLies   = []Action{Cheat, Discard, Bluff, Censor, Mislead}
	hospitalLies = []Action{Cheat, Stall, Copy, Split}
	// consensusLies are a member's. Only [GenerateDerailing] draws them, so that other seeds keep their faults.
	consensusLies = []Action{Derail}
	// inferenceLies are a hospital's, and have an effect only where inference is proved: the first, only on a sample.
	inferenceLies = []Action{Recommit, Favour}
)

// IsLie reports whether a node must take part in the action itself, which a shipped one cannot.
func (a Action) IsLie() bool { return !slices.Contains(anyNode, a) }

// End returns when f is over, which for a fault without For is later than any run.
func (f Fault) End() time.Duration {
	if f.For == nil {
		return math.MaxInt64
	}
	return f.At.Duration() + f.For.Duration()
}

// competesWith reports whether f and g draw on the same nodes at the same time.
func (f Fault) competesWith(g Fault) bool {
	return f.Who.IsHospital() == g.Who.IsHospital() && f.At.Duration() < g.End() && g.At.Duration() < f.End()
}

// Victims returns, for each of the workload's faults, the indexes of the members or hospitals that it hits. Faults that
// overlap hit different nodes.
//
// Who proposes is known only during the run. So call Victims again as each fault starts, with an entry in leaders for
// each Proposer fault that has started: by the fault's index, the members in the order in which they were then due to
// lead, the current proposer first. The fault hits the first of them that no other fault holds. A Proposer fault with
// no entry has no victims yet, and adding its entry never changes the victims of a fault that started before it.
func (w *Workload) Victims(leaders map[int][]int) ([][]int, error) {
	victims := make([][]int, len(w.Faults))
	for _, i := range w.choosingOrder() {
		fault := w.Faults[i]
		var candidates []int
		switch fault.Who {
		case Proposer:
			candidates = leaders[i]
			if candidates == nil {
				continue
			}
		case LargestHospital:
			candidates = indexes(w.Hospitals.Count)
		default:
			candidates = draw.Stream(w.Seed, "victims", i).Perm(w.nodes(fault.Who))
		}
		held := map[int]bool{}
		for j, other := range w.Faults {
			if fault.competesWith(other) {
				for _, node := range victims[j] {
					held[node] = true
				}
			}
		}
		for _, node := range candidates {
			if !held[node] && len(victims[i]) < fault.Count {
				victims[i], held[node] = append(victims[i], node), true
			}
		}
		if len(victims[i]) < fault.Count {
			return nil, fmt.Errorf("faults[%d].count: is %d, but the faults that overlap it leave only %d to choose from",
				i, fault.Count, len(victims[i]))
		}
	}
	return victims, nil
}

// Decided reports whether [Workload.Victims] has all the leaders that it needs for a fault.
func (w *Workload) Decided(fault int, leaders map[int][]int) bool {
	f := w.Faults[fault]
	for i, other := range w.Faults {
		if !f.Who.IsHospital() && other.Who == Proposer && other.At <= f.At && leaders[i] == nil {
			return false
		}
	}
	return true
}

// Suspects returns, for each fault of a plan, every node that it may come to hit.
func (p *Plan) Suspects() [][]int {
	suspects, _ := p.Victims(nil) // Draw has checked that they suffice
	for i := range p.Faults {
		if !p.Decided(i, nil) {
			suspects[i] = indexes(p.AllMembers())
		}
	}
	return suspects
}

// choosingOrder puts faults on the largest hospitals first, since no other hospital will do, then the rest by start.
func (w *Workload) choosingOrder() []int {
	turn := func(i int) Seconds {
		if w.Faults[i].Who == LargestHospital {
			return -1
		}
		return w.Faults[i].At
	}
	order := indexes(len(w.Faults))
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(turn(i), turn(j)) })
	return order
}

// checkVictimsSuffice tries one order of leaders, since the number of free members does not depend on it.
func checkVictimsSuffice(w *Workload) error {
	leaders := map[int][]int{}
	for i := range w.Faults {
		leaders[i] = indexes(w.AllMembers())
	}
	_, err := w.Victims(leaders)
	return err
}

func (w *Workload) nodes(who Who) int {
	if who.IsHospital() {
		return w.Hospitals.Count
	}
	return w.AllMembers()
}

func indexes(n int) []int {
	list := make([]int, n)
	for i := range list {
		list[i] = i
	}
	return list
}
