package records

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
)

// LoadIDs reads only a set's ids, for which it needs no challenge's terms. The column is as in [Schema]. It returns nil if the file has none.
// It passes over empty cells, which a column that was never enrolled may have.
func LoadIDs(path, column string) ([]string, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, labelsFile)
	}
	set, err := load(path, Schema{IDColumn: column}, false, nil)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(set.IDs, func(id string) bool { return id == "" }), nil
}

func (b *builder) readsOnlyIDs() bool { return b.set.Schema.Width() == 0 && !b.set.Schema.HasBundles() }

// SameIDColumn reports whether two values of [Schema.IDColumn] choose the same column of any file.
func SameIDColumn(a, b string) bool { return fold(cmp.Or(a, IDColumn)) == fold(cmp.Or(b, IDColumn)) }

// Find returns, for each id, the place of the record that has it, or -1. It tells ids as [Overlap] does.
func (s *Set) Find(ids []string) []int {
	places := slices.Repeat([]int{-1}, len(ids))
	if len(ids) == 0 || !s.hasIDs() {
		return places
	}
	asked, wanted := &Set{IDs: ids}, map[recordKey][]int{}
	for i := range ids {
		wanted[asked.idHash(i)] = append(wanted[asked.idHash(i)], i)
	}
	for place := range max(len(s.IDs), len(s.IDHashes)) {
		for _, i := range wanted[s.idHash(place)] {
			places[i] = place
		}
	}
	return places
}
