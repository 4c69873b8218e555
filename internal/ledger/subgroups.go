package ledger

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/cohort"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The limit of 75% holds for each subgroup, by the ranges that hospitals prove when they enrol (the rule against subtraction).
//
// Challenges on the same records share their cells, but each has subgroups of its own. So a panel there joins a cell only if that
// hides each hospital in its subgroups, and from then on no panel may split the cell into parts that do not.
// A patch is checked against the subgroups of one panel. So none is made on records that are shared with a challenge that has
// subgroups, and a later challenge with subgroups uses none of the old ones.

// SubgroupNames describes each of a challenge's subgroups, as in: sex is "female".
func SubgroupNames(spec *wire.ChallengeSpec) (names []string) {
	for _, grouping := range spec.Groupings {
		for _, value := range grouping.Values {
			names = append(names, fmt.Sprintf("%s is %q", grouping.Column, value))
		}
	}
	return names
}

// rangesOf returns what a panel's hospitals have proved of their subgroups, by subgroup and then by seat. A training panel has none.
func rangesOf(spec *wire.ChallengeSpec, seats []*wire.Seat) [][]cohort.Range {
	if len(seats) == 0 || len(seats[0].Subgroups) == 0 {
		return nil
	}
	layout, ranges := form.Layout(spec), make([][]cohort.Range, len(seats[0].Subgroups))
	for _, seat := range seats {
		for subgroup, stated := range seat.Subgroups {
			least, most := layout.SubgroupRange(stated, seat.Records)
			ranges[subgroup] = append(ranges[subgroup], cohort.Range{Least: least, Most: most})
		}
	}
	return ranges
}

// byPlace is rangesOf for some seats of a panel with this history. The other places have no records in its subgroups.
func (c *cohorts) byPlace(spec *wire.ChallengeSpec, panel *wire.Panel, seats []uint32) (placed [][]cohort.Range) {
	places := map[string]int{}
	for place, listed := range c.listed {
		places[listed.Hospital] = place
	}
	for _, ranges := range rangesOf(spec, panel.Seats) {
		byPlace := make([]cohort.Range, len(c.listed))
		for _, seat := range seats {
			byPlace[places[panel.Seats[seat].Hospital]] = ranges[seat]
		}
		placed = append(placed, byPlace)
	}
	return placed
}

// addSubgroups completes the rule of a panel, which knows only whole sets of records so far.
func (v *View) addSubgroups(c *cohorts, name string) {
	spec := v.SpecOf(name)
	if c.panel.SharedHistory == "" {
		c.Subgroups = rangesOf(spec, c.panel.Seats)
		c.own = c.Rule
		return
	}
	c.own, c.summed, c.isFinal = c.Rule, v.summedOn(name), v.isFinal(name)
	c.own.Subgroups = c.byPlace(spec, c.panel, allSeats(c.panel))
	c.WholeCells = len(spec.Groupings) > 0 && spec.SameRecordsAs != ""
	for _, sharer := range append(v.othersOnRecords(spec), spec) {
		if len(sharer.Groupings) == 0 || (c.isFinal && !form.HasFinal(sharer)) {
			continue
		}
		panel := form.TestPanel(sharer.Name)
		if c.isFinal {
			panel = form.PanelOfFinal(sharer)
		}
		c.makesNoPatches = true
		c.Subgroups = append(c.Subgroups, c.byPlace(sharer, state.Panels.Must(v, panel), v.summedOn(panel))...)
	}
}

// summedOn returns the seats of the cells that a panel has joined, rising.
func (v *View) summedOn(panel string) []uint32 {
	if v.isFinal(panel) {
		return state.Finals.Get(v, form.ChallengeOf(panel)).GetCohort()
	}
	return celled(state.Panels.Must(v, panel))
}

// widestJoining is [cohorts.widest] for a panel that may join further cells of a shared history.
// A hospital that is too large for such a cell in one of this panel's subgroups counts as absent, and is split off if it can be.
func (c *cohorts) widestJoining(seats []uint32) ([]uint32, cohort.History) {
	if c.panel.SharedHistory == "" || len(c.own.Subgroups) == 0 {
		return c.widest(seats)
	}
	isPresent := c.among(func(seat uint32) bool { return has(seats, seat) })
	isSummed := c.among(func(seat uint32) bool { return has(c.summed, seat) })
	var able, joining []int
	for _, cell := range c.history.Cells {
		present := slices.DeleteFunc(slices.Clone(cell), func(place int) bool { return !isPresent(place) })
		if slices.ContainsFunc(cell, isSummed) {
			able = append(able, present...)
		} else {
			joining = append(joining, c.joinersOf(cell, present)...)
		}
	}
	joined := *c
	joined.Subgroups = slices.Clone(c.Subgroups)
	for _, ranges := range c.own.Subgroups {
		ofJoining := make([]cohort.Range, len(ranges))
		for _, place := range joining {
			ofJoining[place] = ranges[place]
		}
		joined.Subgroups = append(joined.Subgroups, ofJoining)
	}
	return joined.widest(c.seatsOf(append(able, joining...)))
}

// joinersOf returns those of a cell's present hospitals that this panel's sums can have.
//
// A split must suit every panel at once. If this one took the whole of the only cell and left it no such split,
// any one absence would stall the other challenges too. So its heaviest hospital stays out. A final is sealed once, and stalls no other's scores.
func (c *cohorts) joinersOf(cell, present []int) []int {
	isOnly := len(c.history.Cells) == 1
	joiners, all := c.own.NewCell(present, isOnly), c.Rule
	all.Subgroups = slices.Concat(c.Subgroups, c.own.Subgroups)
	if !isOnly || c.isFinal || len(joiners) < len(cell) || !all.NeedsEveryone(cell) {
		return joiners
	}
	heaviest, _ := c.own.Heaviest(joiners)
	return c.own.NewCell(slices.DeleteFunc(joiners, func(place int) bool { return place == heaviest }), isOnly)
}
