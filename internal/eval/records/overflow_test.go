package records

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
)

type testOverflow struct {
	takes   bool
	values  []float32
	largest int // of what was added at once
	err     error
}

func (o *testOverflow) Takes(int) bool             { return o.takes }
func (o *testOverflow) Values() ([]float32, error) { return o.values, o.err }
func (o *testOverflow) Add(values []float32) {
	o.values, o.largest = append(o.values, values...), max(o.largest, len(values))
}

func TestATableThatOverflowsIsTheSameTable(t *testing.T) {
	schemas := map[string]Schema{"testdata/bytes.npz": imageSchema}
	for _, set := range []*Set{randomSet(1, 1), randomSet(chunkValues/2, 4), randomSet(rowGroupRows+1, 3)} {
		for _, extension := range extensions {
			schemas[saved(t, set, extension)] = set.Schema
		}
	}
	for path, schema := range schemas {
		want := mustLoad(t, path, schema)
		for _, overflow := range []*testOverflow{{takes: true}, {}} {
			if got, err := LoadWith(path, schema, overflow); !reflect.DeepEqual(got, want) {
				t.Errorf("%s: the set changed: %v", path, err)
			}
			if overflow.takes != (len(overflow.values) == len(want.Features)) || overflow.largest > 2*chunkValues {
				t.Errorf("%s: the overflow has %d values, and got %d at once", path, len(overflow.values), overflow.largest)
			}
		}
		full := errors.New("the disk is full")
		if _, err := LoadWith(path, schema, &testOverflow{takes: true, err: full}); !errors.Is(err, full) {
			t.Errorf("%s: got %v", path, err)
		}
	}
}

func TestABadCellIsFoundAfterMuchHasOverflowed(t *testing.T) {
	set, infinite := randomSet(chunkValues, 3), float32(1e38)
	set.Features[len(set.Features)-1] = infinite * infinite
	for _, extension := range extensions {
		_, err := LoadWith(saved(t, set, extension), set.Schema, &testOverflow{takes: true})
		if cell, ok := errors.AsType[*RowError](err); !ok || cell.Row != chunkValues {
			t.Errorf("%s: got %v", extension, err)
		}
	}
}

func TestImagesThatCannotFitAreNotWrittenAtAll(t *testing.T) {
	b := newBuilder(Schema{Shape: []int{1, 1024, 1024}, Scratch: t.TempDir()}, true, 0)
	b.room = math.MaxInt64 // as for a folder
	if _, err := b.newImageWriter(fileColumn, 1<<38, true); !strings.Contains(fmt.Sprint(err), "make room on that disk") {
		t.Errorf("got %v", err)
	}
}
