package records

import (
	"hash/maphash"
	"regexp"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// These find signs that a set's ids do not stand for its patients. They only ever make a hospital ask its operator.

// patientsID matches the folded names that databases give to a patient's number.
var patientsID = regexp.MustCompile(`^(id|pid|mrn|patient|subject|(unique|u)?[_.-]?(patient|pat|pt|subject|subj|person|participant)[_.-]?(id|no|nr|num|nbr|number|key)|id[_.-]?patient)$`)

// rivalIDs returns the columns of the header that are named like the patients' ids, and are not read as those.
func (s Schema) rivalIDs(header []string) []string {
	return lists.Filter(header, func(name string) bool {
		return name != s.idColumn() && patientsID.MatchString(fold(name)) && !slices.Contains(s.Features, name)
	})
}

// LooseIDs are the sorted hashes of some ids, apart from case, spaces and decimal commas. They hold only within one process.
type LooseIDs []uint64

var looseSeed = maphash.MakeSeed()

// Loosen returns the loose form of some ids.
func Loosen(ids []string) LooseIDs {
	hashes := make(LooseIDs, len(ids))
	for i, id := range ids {
		hashes[i] = maphash.String(looseSeed, plainID(strings.Replace(fold(id), ",", ".", 1)))
	}
	return sortHashes(hashes)
}

// Repeats returns how many equal an earlier one.
func (l LooseIDs) Repeats() (repeats int) {
	for i := 1; i < len(l); i++ {
		if l[i] == l[i-1] {
			repeats++
		}
	}
	return repeats
}

// Shared returns how many are also among the others.
func (l LooseIDs) Shared(others LooseIDs) (shared int) {
	for _, hash := range l {
		for len(others) > 0 && others[0] < hash {
			others = others[1:]
		}
		if len(others) > 0 && others[0] == hash {
			shared++
		}
	}
	return shared
}
