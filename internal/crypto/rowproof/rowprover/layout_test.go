package rowprover

import (
	"flag"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
)

func TestDigitsReachExactlyTheBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := rowproof.NewLayout([]uint64{anyBound.Draw(t, "bound")}).Slots[0]
		count := rapid.Uint64Range(0, s.Bound).Draw(t, "count")
		var all, value uint64
		for k := range s.Width {
			if s.Weight(k) < 1 || s.Weight(k) > s.Bound {
				t.Fatalf("column %d weighs %d", k, s.Weight(k))
			}
			all, value = all+s.Weight(k), value+s.Weight(k)*(digits(s, count)>>k&1)
		}
		if all != s.Bound || value != count {
			t.Fatalf("the weights reach %d, and the digits make %d", all, value)
		}
	})
}

func TestEveryCountHasItsOwnPlaceAndBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bounds := rapid.SliceOfN(rapid.SampledFrom(rapid.SliceOfN(anyBound, 1, 5).Draw(t, "different")), 1, 300).Draw(t, "bounds")
		l, taken := rowproof.NewLayout(bounds), map[rowproof.Place]bool{}
		for j, at := range l.Places {
			if taken[at] || at.Row < 1 || at.Row > l.Rows || l.Slots[at.Slot].Bound != bounds[j] {
				t.Fatalf("count %d is at %v", j, at)
			}
			taken[at] = true
		}
	})
}

func TestRealReportsFitIn19000Bytes(t *testing.T) {
	largest := 0
	for _, hundreds := range []uint64{100, 50_000, 1<<19 + 12, 819_100, 819_200, 1<<20 - 176, 1<<20 - 76} {
		for records := hundreds; records < hundreds+100 && records <= 1<<20; records++ {
			s := &rowproof.Statement{Bounds: slices.Concat(repeat(records, 100), laneBounds(records, 100))}
			largest = max(largest, must(s.ReportSize()))
		}
	}
	t.Log("the largest takes", largest)
	if largest > 19_000 {
		t.Fail()
	}
}

func differentBounds(n int) []uint64 {
	bounds := make([]uint64, n)
	for j := range bounds {
		bounds[j] = 1<<20 - uint64(j)
	}
	return bounds
}

// This covers shapes with over 200 bounds, and is off because they are slow. Run make test-proofs after a change to the proof or its layout. No gain
// was measured, and no journal entry covers it.
var large = flag.Bool("large", false, "also prove and verify the largest shapes")

func TestShapes(t *testing.T) {
	for _, shape := range []struct {
		name   string
		bounds []uint64
		size   int
	}{
		{"one ciphertext", []uint64{rowproof.MaxBound}, 1376},
		{"200 counts of 20 bits", repeat(1<<20-1, 200), 18_752},
		{"100 counts and 100 lanes", slices.Concat(repeat(50_000, 100), laneBounds(50_000, 100)), 17_568},
		{"132 counts and 68 lanes", slices.Concat(repeat(50_000, 132), laneBounds(50_000, 68)), 18_112},
		{"20 different bounds", differentBounds(20), 14_368},
		{"2,000 counts of 24 bits", repeat(1<<24-1, 2000), 148_032},
		{"20,000 bits", repeat(1, 20_000), 1_292_992},
	} {
		t.Run(shape.name, func(t *testing.T) {
			s := &rowproof.Statement{Bounds: shape.bounds}
			if size, l := must(s.ReportSize()), rowproof.NewLayout(s.Bounds); size != shape.size {
				t.Errorf("%d rows of %d columns take %d bytes, want %d", l.Rows, l.Columns, size, shape.size)
			}
			if len(s.Bounds) > 200 && !*large {
				return
			}
			w := Witness{Counts: slices.Clone(s.Bounds)}
			for j := range w.Counts {
				w.Counts[j] /= uint64(j%7 + 1)
			}
			expect(t, rowproof.Item{Key: testKey, Statement: s, Report: prove(t, testKey, s, w)}, nil)
		})
	}
}
