package records

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSetsCompareAlikeInAnyNumberOfPartsAndByTheHashesOfTheirIDs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	setOf := func(patients []int) *Set {
		s := &Set{Schema: Schema{Features: []string{"x"}}}
		for _, patient := range patients {
			s.Features, s.IDs = append(s.Features, float32(patient%900)), append(s.IDs, fmt.Sprint(patient))
		}
		return s
	}
	a := setOf(random.Perm(1000))
	for shared, b := range map[int]*Set{1000: setOf(random.Perm(1000)), 999: setOf(append(random.Perm(999), 5000)), 400: setOf(random.Perm(400)), 0: setOf([]int{2000})} {
		hashed := &Set{Schema: b.Schema, Features: b.Features, IDHashes: b.AppendIDHashes(nil, 0, b.Len())}
		alike := lookAlikes(a, b, 1)
		if (alike > 0) != (shared > 0) {
			t.Errorf("with %d in common, %d look alike", shared, alike)
		}
		for _, parts := range []int{1, 2, 7} {
			for _, b := range []*Set{b, hashed} {
				got := []any{overlap(a, b, parts), overlap(b, a, parts), samePatients(a, b, parts), lookAlikes(a, b, parts)}
				if want := []any{shared, shared, shared == 1000, alike}; !slices.Equal(got, want) {
					t.Errorf("in %d parts it finds %v, and not %v", parts, got, want)
				}
			}
		}
	}
}

func TestHashesAreSortedHoweverManyRepeat(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, size := range []int{0, 1, 2, 3, 100, 5000} {
		for _, kinds := range []uint64{1, 7, 1 << 40} {
			hashes := make([]uint64, size)
			for i := range hashes {
				hashes[i] = random.Uint64N(kinds) * 0x9e3779b97f4a7c15
			}
			if !slices.Equal(sortHashes(hashes), slices.Sorted(slices.Values(hashes))) {
				t.Errorf("%d hashes of %d kinds are out of order", size, kinds)
			}
		}
	}
}
