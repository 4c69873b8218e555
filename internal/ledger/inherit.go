package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/cohort"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Earlier rules counted one hospital's records as cover for another's, even against the first. The migration holds each history
// to today's limit, and where it falls short, excludes hospitals from all further sums as [cohort.Rule.Inherit] says.

// ExcludedHospitals returns the names of those on a panel.
func ExcludedHospitals(panel *wire.Panel) []string {
	return namesIn(panel, lists.Filter(allSeats(panel), func(seat uint32) bool { return panel.Seats[seat].Excluded }))
}

func (s *step) inheritHistories() {
	var sums map[string][][]uint32 // read once, and only if they are needed
	for _, sharers := range s.openPanelsByHistory() {
		c := s.cohortsOn(sharers[0])
		if c.Keeps(c.history, s.measuresOn(c, sharers, nil)) {
			continue
		}
		if sums == nil {
			sums = s.sealedCohorts()
		}
		for _, name := range sharers {
			s.leaveUnsummedCells(name, sums[name])
		}
		c = s.cohortsOn(sharers[0])
		in := c.Inherit(c.history, s.measuresOn(c, sharers, sums))
		for _, place := range in.Excluded {
			c.listed[place].Excluded = true
		}
		c.remember(in.History)
		c.keeper.UnusedPatches = 0
		for _, name := range sharers {
			s.exclude(name, in)
		}
		for _, name := range slices.DeleteFunc(sharers, s.isFinal) {
			s.placeWaiting(name)
			s.askAgain(name)
		}
	}
}

// openPanelsByHistory returns the panels of the challenges that have opened, grouped by the history that they share.
func (v *View) openPanelsByHistory() (groups [][]string) {
	places := map[string]int{}
	for _, challenge := range state.Directories.Get(v, state.Only).GetChallenges() {
		for _, name := range []string{form.TestPanel(challenge), form.FinalPanel(challenge), form.TrainingPanel(challenge)} {
			panel := state.Panels.Get(v, name)
			if panel == nil || !state.Challenges.Must(v, challenge).Open {
				continue
			}
			keeper := cmp.Or(panel.SharedHistory, name)
			if _, known := places[keeper]; !known {
				places[keeper], groups = len(groups), append(groups, nil)
			}
			groups[places[keeper]] = append(groups[places[keeper]], name)
		}
	}
	return groups
}

// sealedCohorts returns the different ones of each panel, oldest first.
func (s *step) sealedCohorts() map[string][][]uint32 {
	cohorts, seen := map[string][][]uint32{}, map[string]bool{}
	for number := range s.agenda.Tallies {
		t := state.Tallies.Must(s.View.Fresh(), state.NumberID(number+1)) // the block's own view would keep them all
		if key := fmt.Sprint(t.Panel, t.Seal.GetCohort()); t.Seal != nil && !seen[key] {
			seen[key], cohorts[t.Panel] = true, append(cohorts[t.Panel], t.Seal.Cohort)
		}
	}
	return cohorts
}

// leaveUnsummedCells frees the cells that a later challenge has joined, and has in no sum, from the limit in its subgroups.
// It then joins only those that keep today's. Otherwise counts that nobody has seen would exclude hospitals from the other challenges too.
func (s *step) leaveUnsummedCells(name string, sums [][]uint32) {
	if c := s.cohortsOn(name); c.WholeCells && !s.isFinal(name) {
		askOnly(c.panel, slices.Concat(sums...))
	}
}

// askOnly narrows the hospitals that a panel with a shared history asks.
func askOnly(panel *wire.Panel, seats []uint32) {
	isKept := make([]bool, len(panel.Seats))
	for _, seat := range seats {
		isKept[seat] = true
	}
	asked := slices.DeleteFunc(celled(panel), func(seat uint32) bool { return !isKept[seat] })
	panel.Cells = nil
	if len(asked) > 0 {
		panel.Cells = []*wire.Cell{{Seats: asked}}
	}
}

// measuresOn returns the whole sets with the sums of all the panels that share a history, and then each one's subgroups with its own sums.
func (v *View) measuresOn(c *cohorts, sharers []string, sealed map[string][][]uint32) []cohort.Measure {
	measures := []cohort.Measure{{Sizes: lists.Map(c.Records, func(records uint64) cohort.Range { return cohort.Range{Least: records, Most: records} })}}
	for _, name := range sharers {
		own := v.cohortsOn(name)
		sums := lists.Map(sealed[name], func(seats []uint32) []int { return own.placesOf(convert[int](seats)) })
		measures[0].Sums = append(measures[0].Sums, sums...)
		for _, sizes := range c.byPlace(v.SpecOf(name), own.panel, v.summedOn(name)) {
			measures = append(measures, cohort.Measure{Sizes: sizes, Sums: sums, WholeCells: own.WholeCells})
		}
	}
	return measures
}

// exclude marks a panel's seats, and its hospitals' duties, by which their nodes learn of it.
func (s *step) exclude(name string, in cohort.Inheritance) {
	c := s.cohortsOn(name)
	for seat, place := range c.places {
		if slices.Contains(in.Excluded, place) {
			_, duty := s.seated(name, uint32(seat))
			c.panel.Seats[seat].Excluded, duty.Excluded, duty.Exposed = true, true, slices.Contains(in.Exposed, place)
		}
	}
	if c.panel.SharedHistory == "" || s.isFinal(name) {
		return
	}
	// A cell may now have hospitals that were never held to the limit in this panel's subgroups, so the panel must join that one anew.
	var joined []uint32
	isAsked := c.among(func(seat uint32) bool { return has(c.summed, seat) })
	for _, cell := range in.Cells {
		if !slices.ContainsFunc(cell, func(place int) bool { return !isAsked(place) }) {
			joined = append(joined, c.seatsOf(cell)...)
		}
	}
	askOnly(c.panel, joined)
}
