package records

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var severalTargets = Schema{
	Features: []string{"x"},
	Targets: []*wire.Target{
		{Label: "days", Event: "died", Grid: []float32{30, 90}, Bins: 2},
		{Label: "grade", Classes: []string{"a", "b", "c"}, Bins: 2},
		{Label: "stay", Grid: []float32{0, 2, 10}, Bins: 2},
	},
	Groupings: []Grouping{{Column: "x", Values: []string{"low", "high"}, Cuts: []float32{5}}},
}

func loadTargets(t *testing.T, text string) (*Set, error) {
	path := filepath.Join(t.TempDir(), "records.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path, severalTargets)
}

func TestEachTargetHasItsOwnTruth(t *testing.T) {
	set, err := loadTargets(t, "stay,died,x,grade,days\n0.9,1,1,c,30\n10,False,7,a,30.5\n6.1,1.0,2,b,4000\n")
	if err != nil {
		t.Fatal(err)
	}
	if want := []int{1, 2, 0, 2, 0, 2, 5, 1, 2}; !slices.Equal(set.Labels, want) {
		t.Errorf("the truths are %v, not %v", set.Labels, want)
	}
	// The second record is in the second subgroup. Each class of grade has a table against the rest.
	if want := []int{1, 2, 0, 0, 1, 0, 6 + 2, 3 + 0, 2 + 1, 2 + 0, 2 + 0, 3 + 2, 5, 1, 0, 1, 0, 2}; !slices.Equal(set.Kinds(), want) {
		t.Errorf("the kinds are %v, not %v", set.Kinds(), want)
	}
	for _, name := range []string{"again.csv", "again.parquet"} {
		path := filepath.Join(t.TempDir(), name)
		if err := set.Save(path); err != nil {
			t.Fatal(err)
		}
		if again, err := Load(path, severalTargets); err != nil || again.Commitment([32]byte{}) != set.Commitment([32]byte{}) {
			t.Errorf("%s came back as %v: %v", name, again, err)
		}
	}
	for i := range set.Labels {
		changed := *set
		changed.Labels = slices.Clone(set.Labels)
		changed.Labels[i] ^= 1
		if changed.Commitment([32]byte{}) == set.Commitment([32]byte{}) {
			t.Errorf("the commitment leaves out truth %d", i)
		}
	}
}

func TestABadTruthIsNamedAndNotQuoted(t *testing.T) {
	const header, good = "x,days,died,grade,stay\n", "1,3,0,a,4\n"
	for text, says := range map[string]string{
		header + good + "1,-77,0,a,4\n":  `row 2 (line 3), column "days": a time cannot be negative`,
		header + good + "1,,0,a,4\n":     `row 2 (line 3), column "days": the cell is empty`,
		header + good + "1,NaN,0,a,4\n":  `row 2 (line 3), column "days": not a finite number`,
		header + good + "1,77 d,0,a,4\n": `row 2 (line 3), column "days": not a number`,
		header + good + "1,3,77,a,4\n":   `row 2 (line 3), column "died": not 1 or true`,
		header + good + "1,3,0,77,4\n":   `row 2 (line 3), column "grade": not one of the classes`,
		header + good + "1,3,0,a,77\n":   `row 2 (line 3), column "stay": the challenge's values run from 0 to 10`,
		header + ",3,,a,1e77\n" + good:   `row 1 (line 2), column "stay": not a finite number`,
		"x,days,grade,stay\n1,3,a,4\n":   `no column named "died"`,
		"x,days,died,grade\n1,3,0,a\n":   `no column named "stay"`,
	} {
		if _, err := loadTargets(t, text); err == nil || !strings.Contains(err.Error(), says) || strings.Contains(err.Error()[strings.Index(err.Error(), ".csv"):], "77") {
			t.Errorf("want %q, got %v", says, err)
		}
	}
}
