package recordset

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// ErrNoIDs means that a set cannot say by itself whether it has a patient.
var ErrNoIDs = errors.New("it has no column of ids")

// rivalIDs are a column that may have the patients' ids, and that the commitment does not cover. So it can show that
// a patient is not in the set, and never which record is theirs.
type rivalIDs struct {
	column string
	named  bool             // by the settings; otherwise it only looks like one of ids
	ids    records.LooseIDs // nil if it cannot be read
}

func (l Loader) findRivalIDs(path string, s *Set) {
	s.idColumn = l.idColumn
	columns := s.Records.RivalIDs
	if l.idColumn != "" {
		columns = nil
		if s.Records.Schema.Version1 && (!s.HasIDs() || !records.SameIDColumn(l.idColumn, "")) {
			columns = []string{l.idColumn}
		}
	}
	for _, column := range columns {
		rival := rivalIDs{column: column, named: records.SameIDColumn(column, l.idColumn) && (l.idColumn != "" || !s.HasIDs())}
		if ids, err := records.LoadIDs(path, column); err == nil {
			rival.ids = records.Loosen(ids)
		}
		if rival.ids != nil || s.HasIDs() || l.idColumn == "" {
			s.rival = append(s.rival, rival)
		}
		if rival.ids != nil && rival.named {
			s.looseIDs = rival.ids
		}
	}
}

// possibleIDs returns each column that may have the patients' ids.
func (s *Set) possibleIDs() []records.LooseIDs {
	columns := []records.LooseIDs{s.looseIDs}
	for _, r := range s.rival {
		columns = append(columns, r.ids)
	}
	return columns
}

// PassedOver reports whether a column that may have the patients' ids, and that was not enrolled, has this one.
func (s *Set) PassedOver(id string) bool {
	loose := records.Loosen([]string{id})
	return slices.ContainsFunc(s.rival, func(r rivalIDs) bool { return loose.Shared(r.ids) > 0 })
}

// DoubtOfIDs says why the ids that were enrolled may not be the patients', if the file has another column that may be.
func (s *Set) DoubtOfIDs() error {
	if s.rival == nil {
		return nil
	}
	return s.doubtOver(s.rival[0])
}

func (s *Set) doubtOver(r rivalIDs) error {
	if s.HasIDs() {
		return fmt.Errorf(`it is enrolled under the column "id", and the patients' ids may be in %q; if they are in "id", write id_column = "id" in the challenge's table`, r.column)
	}
	return fmt.Errorf("it was enrolled without its column %q", r.column)
}

// Locate returns the places of the records of some patients, rising, as these limits tell patients. It passes over
// those who are surely not here. If it cannot tell which records are theirs, it says why.
func (s *Set) Locate(ids []string, l settings.Limits) ([]int, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	if !records.SameIDColumn(l.IDColumn, s.idColumn) {
		return nil, errors.New("id_column has changed since it was read")
	}
	places, loose := s.PlacesOf(ids), records.Loosen(ids)
	inAnySpelling := compare(s, s, fmt.Sprintf("spellings of %q", ids), func(_, _ *records.Set) int { return s.looseIDs.Shared(loose) })
	if !compare(s, s, fmt.Sprintf("soundness after finding %q", ids), func(_, _ *records.Set) bool { return s.verifyIDs() == nil }) {
		return nil, ErrDamaged
	}
	for _, r := range s.rival {
		if (r.named || l.IDColumn == "") && (r.ids == nil || len(places)+r.ids.Shared(loose) > 0) {
			return nil, s.doubtOver(r)
		}
	}
	if !s.HasIDs() && !slices.ContainsFunc(s.rival, func(r rivalIDs) bool { return r.named }) {
		return nil, ErrNoIDs
	}
	if !l.AllowLookAlikeRecords && inAnySpelling > len(places) {
		return nil, errors.New("it has such an id apart from case, spaces or a decimal comma; withdraw that spelling too, or if it is another patient's, set allow_look_alike_records = true")
	}
	return places, nil
}

// Find returns, for each of some ids, the place of the record that was enrolled with it, or -1.
func (s *Set) Find(ids []string) []int {
	return slices.Clone(compare(s, s, fmt.Sprintf("places of %q", ids), func(_, own *records.Set) []int { return own.Find(ids) }))
}

// PlacesOf returns those places that there are, rising. Only [Set.Locate] says whether they are all that the patients have here.
func (s *Set) PlacesOf(ids []string) []int {
	places := slices.DeleteFunc(s.Find(ids), func(place int) bool { return place < 0 })
	slices.Sort(places)
	return slices.Compact(places)
}

// MostWithdrawn returns how many records may be left out. Scores from before and after show those records' results together,
// so they must be too few to stand for the hospital's: one in a hundred at most, whatever the terms allow.
func (s *Set) MostWithdrawn() int {
	allowed := int(s.Spec.Noise.GetWithdrawals())
	if s.panel == form.TrainingPanel(s.Spec.Name) { // no proof says which records a gradient is of
		allowed = form.MaxWithdrawals
	}
	return min(allowed, max(s.Records.Len()/100, 1))
}
