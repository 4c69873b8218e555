package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// recordsOf returns a name that is the same for all panels on the same records: that of the first challenge's panel.
func (r *Record) recordsOf(panel string) string {
	challenge, use, _ := strings.Cut(panel, "/")
	if first := r.challenges[challenge].GetSpec().GetSameRecordsAs(); first != "" && (use == "test" || use == "final") {
		return first + "/" + use
	}
	return panel
}

// ownBudget returns the part of its records' privacy budget that a challenge may spend.
func ownBudget(spec *wire.ChallengeSpec) uint64 {
	return spec.Noise.GetBudget() * (1000 - min(uint64(spec.Noise.GetLeftPerMille()), 1000)) / 1000
}

// sharedRecords checks the terms and the enrolments of challenges on the same records. The checks of subtraction
// and of noise do the rest: they cover the sums of all those challenges, and hold each to its part of the budget.
func (r *Record) sharedRecords() Check {
	c := Check{Name: "reuse"}
	given, later := map[string]uint64{}, 0
	for _, name := range slices.Sorted(maps.Keys(r.challenges)) {
		spec := r.challenges[name].Spec
		if spec.GetSameRecordsAs() == "" || !r.challenges[name].Open {
			continue
		}
		later++
		first := r.challenges[spec.SameRecordsAs].GetSpec()
		if first == nil || first.SameRecordsAs != "" || first.MinHospitals != spec.MinHospitals ||
			first.Noise.GetBudget() != spec.Noise.GetBudget() || first.Noise.GetDelta() != spec.Noise.GetDelta() {
			c.find("%s uses the records of %s, and has other noise or another minimum of hospitals", name, spec.SameRecordsAs)
			continue
		}
		given[first.Name] += ownBudget(spec)
		if ownBudget(first)+given[first.Name] > first.Noise.GetBudget() {
			c.find("%s may spend more of the privacy budget than %s and the others have left", name, first.Name)
		}
	}
	sizes := map[[2]string]uint64{}
	for _, panel := range slices.Sorted(maps.Keys(r.panels)) {
		for _, seat := range r.panels[panel].Seats {
			if !r.isOpen(panel) {
				break
			}
			set := [2]string{r.recordsOf(panel), seat.Hospital}
			if size, seen := sizes[set]; seen && size != seat.Records {
				c.find("%s has %d records on %s, and %d in another challenge on the same ones", seat.Hospital, seat.Records, panel, size)
			}
			sizes[set] = seat.Records
		}
	}
	c.Claim = fmt.Sprintf("%d challenges use the records of an earlier one, each with as many from every hospital, the same noise, and a part of its privacy budget that was left", later)
	return c
}
