package records

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestSubgroups(t *testing.T) {
	schema := Schema{Features: []string{"age"}, Targets: []*wire.Target{{Label: "y", Classes: []string{"no", "yes"}}}, Groupings: []Grouping{
		{Column: "sex", Values: []string{"f", "m"}},
		{Column: "age", Values: []string{"young", "middle", "old"}, Cuts: []float32{50.1, 70}},
		{Column: "bmi", Values: []string{"low", "high"}, Cuts: []float32{30}},
	}}
	dir := t.TempDir()
	load := func(rows string) (*Set, error) {
		path := filepath.Join(dir, "in.csv")
		if err := os.WriteFile(path, []byte("age,y,sex,bmi\n"+rows), 0o600); err != nil {
			t.Fatal(err)
		}
		return Load(path, schema)
	}
	set, err := load("50,no,f,20\n50.1,yes,m,30\n70,no,m,29\n")
	if err != nil || !slices.Equal(set.Strata, []int{0, 9, 10}) || !slices.Equal(set.Kinds(), []int{0, 19, 20}) {
		t.Fatalf("got %+v, %v", set, err)
	}
	for _, name := range []string{"out.csv", "out.parquet"} {
		if err := set.Save(filepath.Join(dir, name)); err != nil {
			t.Fatal(err)
		}
		if again, err := Load(filepath.Join(dir, name), schema); err != nil || again.Commitment([32]byte{}) != set.Commitment([32]byte{}) {
			t.Errorf("%s came back as %+v, %v", name, again, err)
		}
	}
	if other, _ := load("50,no,m,20\n50.1,yes,m,30\n70,no,m,29\n"); other.Commitment([32]byte{}) == set.Commitment([32]byte{}) {
		t.Error("the commitment does not bind a record's subgroup")
	}
	for _, row := range []string{"50,no,secret,20\n", "50,no,f,secret\n", "50,no,f,NaN\n", "50,no,,20\n"} {
		if _, err := load(row); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: %v", row, err)
		}
	}
}
