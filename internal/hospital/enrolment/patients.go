package enrolment

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file decides which records are those of some patients, and whether a set can leave them out. The commands and the node all ask it.

// A holding is one of the hospital's sets, as far as withdrawals are concerned. It is immutable.
type holding struct {
	settings.Listing
	terms    *wire.ChallengeSpec // nil if they are not known
	set      *recordset.Set      // nil if its records are not at hand
	problem  error               // why not
	enrolled bool
}

// holdingsOf passes over the challenges that will never open.
func holdingsOf(standings []*standing) (all []holding) {
	for _, st := range standings {
		if !st.neverOpens {
			all = append(all, st.holding())
		}
	}
	return all
}

func (st *standing) holding() holding {
	h := holding{Listing: st.Listing, terms: st.terms, set: st.set, problem: st.problem, enrolled: st.enrolment != nil}
	if st.set != nil {
		h.terms = st.set.Spec
	}
	if st.set != nil && st.open && h.enrolled && !st.set.Matches(st.enrolment) {
		h.set, h.problem = nil, notAsEnrolled(st.Path)
	}
	return h
}

func notAsEnrolled(path string) error {
	return fmt.Errorf("%s is not the set that was enrolled; restore that, with the rows of those who withdraw, and the id_column that it had", path)
}

// mostWithdrawn returns how many records may be left out. Only noise hides one that is: an exact sum would step by just that record.
func (h holding) mostWithdrawn() int {
	if h.Policy.GetExactSums() {
		return 0
	}
	return h.set.MostWithdrawn()
}

// leaveOut returns the places of the records of some patients, rising, or why reports on the set cannot do without just those.
func (h holding) leaveOut(ids []string, all []holding) ([]int, error) {
	const instead = "only report = false, in the challenge's table, can keep them out of its scores, and that takes the whole hospital out"
	places, err := h.locate(ids, all)
	switch {
	case err != nil:
		return nil, fmt.Errorf("cannot tell which records of %s are those of patients who withdraw: %w; otherwise %s", h.Path, err, instead)
	case len(places) == 0 || len(places) <= h.mostWithdrawn():
		return places, nil
	case h.Policy.GetExactSums():
		return places, errors.New(`sums without noise would show the whole record of a patient who withdraws; first take allow_exact_sums out of the settings, and run "tallyboard hospital enrol"`)
	case h.mostWithdrawn() == 0:
		return places, errors.New("its terms let no patient withdraw; " + instead)
	}
	return places, fmt.Errorf("%d of its patients would have withdrawn, and its terms and its size allow %d; %s", len(places), h.mostWithdrawn(), instead)
}

// locate is [recordset.Set.Locate], and also answers for a set without ids where the hospital's other sets can.
// Enrolment has checked that it has just the patients of any set on the same records.
func (h holding) locate(ids []string, all []holding) ([]int, error) {
	places, err := h.set.Locate(ids, h.Limits)
	if !errors.Is(err, recordset.ErrNoIDs) {
		return places, err
	}
	var doubt error
	for _, twin := range all {
		if twin.Panel == h.Panel || !twin.enrolled || !ledger.MayShareRecords(h.Panel, h.terms, twin.Panel, twin.terms) {
			continue
		}
		theirs, unknown := []int(nil), twin.problem
		if twin.set != nil {
			theirs, unknown = twin.set.Locate(ids, twin.Limits)
		}
		switch {
		case len(theirs) > 0:
			return nil, fmt.Errorf("%w, and has the same patients as %s, which has them", err, twin.Panel)
		case unknown == nil:
			return nil, nil
		case !errors.Is(unknown, recordset.ErrNoIDs):
			doubt = fmt.Errorf("%w, and has the same patients as %s: %w", err, twin.Panel, unknown)
		}
	}
	if doubt == nil && !h.Limits.OneRowPerPatient {
		return nil, fmt.Errorf("%w; if it shares no patient with the hospital's other sets, set one_row_per_patient = true", err)
	}
	return nil, doubt
}

// checkNobodyWithdrew refuses new records of a patient who has withdrawn. A challenge on an earlier one's records must have them all, and leaves them out again.
func (r *registrar) checkNobodyWithdrew(st *standing, all []*standing) error {
	places, err := st.holding().leaveOut(r.withdrawn, holdingsOf(all))
	if len(places) == 0 || (st.set.Spec.SameRecordsAs != "" && st.IsScored()) {
		return err
	}
	return fmt.Errorf("%s has %d patients who have withdrawn, the first in row %d; delete them from it", st.Path, len(places), places[0]+1)
}
