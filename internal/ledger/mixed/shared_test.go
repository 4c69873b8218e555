package mixed

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/dominance"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestEveryFeatureOnSharedRecordsWithSubgroups(t *testing.T) {
	if *realFlag {
		t.Skip("real reports do not follow these subgroups")
	}
	playAll(t, kind{shared: true}, 12, []uint64{458977141326}, "sums with subgroups in a later challenge", "sums with subgroups that left a hospital out")
}

// share fits drawn terms to shared records. It reports whether they are the later challenge's, which must wait for the first to open.
func (w *world) share(spec *wire.ChallengeSpec) (isLater bool) {
	if w.chance(70) {
		spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Column: "age", Values: []string{"child", "adult"}}}, 5
	}
	if len(w.specs) == 0 {
		if spec.Noise != nil {
			spec.Noise.LeftPerMille = 500
		}
		w.SubgroupKinds = func(name string) []int {
			h := w.hospitals[w.placeOf(name)]
			return append(make([]int, h.children), slices.Repeat([]int{2}, int(h.records-h.children))...)
		}
		return false
	}
	first := w.specs[0]
	spec.SameRecordsAs, spec.MinHospitals, spec.Noise, w.later = first.Name, first.MinHospitals, first.Noise, spec
	return true
}

func (w *world) placeOf(name string) int {
	return slices.IndexFunc(w.hospitals, func(h *hospital) bool { return h.name == name })
}

// admitLater moves the later challenge until the ledger has it, with times that suit the first one's.
func (w *world) admitLater() {
	spec := w.later
	if spec == nil || w.healed() {
		return
	}
	if _, err := w.view.Challenge(spec.Name); err == nil {
		w.specs, w.later, w.laterAt = append(w.specs, spec), nil, w.turn
		for _, name := range w.teamNames() {
			invite := &wire.Invite{Challenge: spec.Name, Team: w.Key(w.teams[name]).TeamCard(name)}
			w.send(w.Entry(lt.Organiser, &wire.Entry{Step: &wire.Entry_Invite{Invite: invite}}))
		}
		return
	}
	first := w.challenge(spec.SameRecordsAs)
	if !first.Open || !w.chance(15) {
		return
	}
	if spec.OpensMs != 0 {
		spec.OpensMs = w.nowMs + 5000
	}
	if spec.ClosesMs != 0 {
		spec.ClosesMs = max(spec.ClosesMs, first.Spec.ClosesMs, w.nowMs+15_000)
	}
	w.move(lt.ChallengeMotion(spec))
}

// joinAt returns the turn from which a hospital enrols in a challenge.
func (w *world) joinAt(h *hospital, spec *wire.ChallengeSpec) int {
	if spec.SameRecordsAs != "" {
		return max(h.joinAt, w.laterAt)
	}
	return h.joinAt
}

// checkSharedSums holds every combination of both challenges' sums against the true sizes, of whole sets and of each subgroup.
func (w *world) checkSharedSums() {
	type pool struct{ final, subgroups bool }
	sums := map[pool][][]int{}
	for number := range w.agenda.Tallies {
		t := w.tally(number + 1)
		if t.Seal == nil || t.Job != nil {
			continue
		}
		panel, spec := lt.Must(w.view.Panel(t.Panel)), w.challenge(t.Panel).Spec
		sum := w.placesOf(panel, t.Seal.Cohort)
		pools := []pool{{final: t.Entered != 0}}
		if len(spec.Groupings) > 0 {
			pools = append(pools, pool{t.Entered != 0, true})
			if spec.SameRecordsAs != "" {
				w.events["sums with subgroups in a later challenge"]++
			}
			if len(sum) < len(panel.Seats) {
				w.events["sums with subgroups that left a hospital out"]++
			}
		}
		for _, p := range pools {
			if !slices.ContainsFunc(sums[p], func(known []int) bool { return slices.Equal(known, sum) }) {
				sums[p] = append(sums[p], sum)
			}
		}
	}
	var all, children, adults []uint64
	for _, h := range w.hospitals {
		all, children, adults = append(all, h.records), append(children, h.children), append(adults, h.records-h.children)
	}
	for p, cohorts := range sums {
		for _, sizes := range map[bool][][]uint64{false: {all}, true: {children, adults}}[p.subgroups] {
			if found := dominance.Find(cohorts, sizes); found != nil {
				w.fail("a combination of sums is one hospital's", "%+v with sizes %v: %v in %v", p, sizes, found, cohorts)
			}
		}
	}
}
