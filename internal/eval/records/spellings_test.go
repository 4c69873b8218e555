package records

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// P260: a feature holds a category's place, which is another in each challenge's list.
func TestTheSamePatientsAreFoundHoweverCategoriesAreListed(t *testing.T) {
	const patients = 100
	// load reads patients who differ in their weights, and have each of the cells in turn.
	load := func(t *testing.T, kind Column, cells string) *Set {
		table, kinds := "weight,kind\n", strings.Fields(cells)
		for i := range patients {
			table += fmt.Sprintf("%d,%s\n", i, kinds[i%len(kinds)])
		}
		path := filepath.Join(t.TempDir(), "records.csv")
		if err := os.WriteFile(path, []byte(table), 0o600); err != nil {
			t.Fatal(err)
		}
		set, err := LoadUnlabelled(path, Schema{Features: []string{"weight", "kind"}, Columns: map[string]Column{"kind": kind}})
		if err != nil {
			t.Fatal(err)
		}
		return set
	}
	of := func(names string) Column { return Column{Categories: strings.Fields(names)} }
	if a, b := load(t, of("female male"), "female male"), load(t, of("M F"), "F M"); LookAlikes(a, b) != patients {
		t.Errorf("with other names in another order, %d are alike", LookAlikes(a, b))
	}
	if a, b := load(t, of("a b c"), "a"), load(t, of("b c a"), "c"); Overlap(a, b) != 0 || SamePatients(a, b) {
		t.Error("patients of another category, by place and by name, are taken for the same")
	}
	for name, c := range map[string]struct {
		a, b           Column
		cellsA, cellsB string
	}{
		"another order":        {of("female male"), of("male female"), "female male", "female male"},
		"another case too":     {of("female male"), of("Male Female"), "female male", "Female Male"},
		"one more in front":    {of("b c"), of("a b c"), "b c", "b c"},
		"numbers in one":       {of("1 2 3"), Column{}, "1 2 3", "1 2 3"},
		"truth values":         {of("True False"), of("false true"), "true false", "true false"},
		"a category for a gap": {of("NA x y"), Column{Missing: true, Categories: []string{"x", "y"}}, "x y NA", "x y NA"},
		"other names":          {of("F M"), of("female male"), "F M", "female male"},
		"codes for names":      {of("no yes"), Column{}, "no yes", "0 1"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := load(t, c.a, c.cellsA), load(t, c.b, c.cellsB)
			for _, pair := range [][2]*Set{{a, b}, {b, a}} {
				shared, alike, same := Overlap(pair[0], pair[1]), LookAlikes(pair[0], pair[1]), SamePatients(pair[0], pair[1])
				if shared != patients || alike != patients || !same {
					t.Errorf("%d shared, %d alike, the same patients: %v", shared, alike, same)
				}
			}
		})
	}
}

// P270: pandas writes a whole number as 1000.0 once its column has had a gap, and reads 00123 as 123.
func TestAnIDThatIsANumberIsTheSameInEachSpelling(t *testing.T) {
	of := func(ids ...string) *Set {
		return &Set{Schema: Schema{Features: []string{"x"}}, Features: make([]float32, len(ids)), IDs: ids}
	}
	for pair, same := range map[[2]string]bool{
		{"1000", "1000.0"}: true, {"00123", "123"}: true, {"0", "0.00"}: true, {"4.0012345E7", "40012345"}: true, {"1e+05", "100000"}: true,
		{"1e5", "100000"}: false, {"1.25e1", "12"}: false,
		{"1000", "100"}: false, {"7.1", "7.10"}: false, {"7.1", "7"}: false, {"a7.0", "a7"}: false, {"0a", "a"}: false, {".0", "0"}: false,
	} {
		shared, repeated := Overlap(of(pair[0]), of(pair[1])), of(pair[0], pair[1]).CheckIDs()
		if (shared == 1) != same || (repeated != nil) != same {
			t.Errorf("%q: %d shared, and in one set %v", pair, shared, repeated)
		}
	}
}
