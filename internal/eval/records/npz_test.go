package records

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var imageSchema = Schema{
	Features: strings.Fields("a b c d e f g h i j k l"), Shape: []int{3, 2, 2}, Targets: []*wire.Target{{Label: "outcome", Classes: []string{"0", "1"}}},
	Groupings: []Grouping{{Column: "sex", Values: []string{"female", "male"}}},
}

// The files come from testdata/images.py.
func TestImages(t *testing.T) {
	set := mustLoad(t, "testdata/bytes.npz", imageSchema)
	if set.Row(1)[11] != 230 || !slices.Equal(set.Kinds(), []int{1, 2}) || !slices.Equal(set.IDs, []string{"-7", "1152921504606846977"}) {
		t.Errorf("got %+v", set)
	}
	if mustLoad(t, "testdata/floats.npz", imageSchema).Commitment([32]byte{}) != set.Commitment([32]byte{}) {
		t.Error("the same images differ by their type")
	}
	for i, value := range mustLoad(t, "testdata/fortran.npz", imageSchema).Features {
		if 10*value != set.Features[i] {
			t.Errorf("in Fortran order, value %d is %v", i, value)
		}
	}
	for name, want := range map[string]string{"channels-last": "transpose", "short": "one value for each"} {
		if _, err := Load("testdata/"+name+".npz", imageSchema); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestDamagedImagesAreNeverOtherImages(t *testing.T) {
	file, err := os.ReadFile("testdata/bytes.npz")
	if err != nil {
		t.Fatal(err)
	}
	want := mustLoad(t, "testdata/bytes.npz", imageSchema)
	for i := range file {
		damaged := slices.Clone(file)
		damaged[i] ^= 4
		got, err := Load(tempFile(t, "set.npz", damaged), imageSchema)
		if err == nil && (!slices.Equal(got.Features, want.Features) || !slices.Equal(got.Kinds(), want.Kinds())) {
			t.Fatalf("a change to byte %d gave %+v", i, got)
		}
	}
}

// A challenge's grid and its clip of errors are fitted to these.
func TestTheTruthsOfASampleOfImagesAreReadByThemselves(t *testing.T) {
	set, err := LoadUnlabelled("testdata/bytes.npz", Schema{Features: []string{"Outcome"}})
	if err != nil || !slices.Equal(set.Features, []float32{1, 0}) {
		t.Errorf("got %+v and %v", set, err)
	}
}
