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
		alike := LookAlikes(a, b)
		if (alike > 0) != (shared > 0) {
			t.Errorf("with %d in common, %d look alike", shared, alike)
		}
		for _, parts := range []int{1, 2, 7} {
			for _, b := range []*Set{b, hashed} {
				c := comparer{InTurn, (a.Len()+b.Len())/parts + 1}
				overlaps := c.overlaps([]Pair{{a, b}, {b, a}})
				got := []any{overlaps[0], overlaps[1], c.samePatients(a, b), c.lookAlikes([]Pair{{a, b}})[0]}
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

func TestManySetsComparedTogetherAgreeAsEachPairDoesByItself(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var sets []*Set
	for range 12 {
		s := new(Set)
		for _, feature := range random.Perm(4)[:2+random.IntN(3)] {
			s.Schema.Features = append(s.Schema.Features, fmt.Sprint("x", feature))
		}
		for range (1 + random.IntN(200)) * len(s.Schema.Features) {
			s.Features = append(s.Features, float32(random.IntN(5)))
		}
		sets = append(sets, s)
	}
	var pairs []Pair
	for _, a := range sets {
		for _, b := range sets {
			pairs = append(pairs, Pair{a, b})
		}
	}
	timesIn := func(s *Set, names []string) map[string]int {
		times := map[string]int{}
		for i := range s.Len() {
			key := ""
			for _, name := range names {
				key += fmt.Sprint(s.Row(i)[slices.Index(s.Schema.Features, name)])
			}
			times[key]++
		}
		return times
	}
	one := map[bool]int{true: 1}
	for i, got := range (comparer{InTurn, 300}).agreements(pairs, identify) {
		var want []agreement
		if names := sharedFeatures(pairs[i].A, pairs[i].B); len(names) > 0 {
			want = make([]agreement, 1)
			inA := timesIn(pairs[i].A, names)
			for _, a := range inA {
				want[0].twiceInA += one[a == 2]
			}
			for key, b := range timesIn(pairs[i].B, names) {
				want[0].ofBInA += b * one[inA[key] > 0]
				want[0].asOften += b * one[inA[key] == b]
				want[0].onceInEach += one[inA[key] == 1 && b == 1]
				want[0].twiceInB += one[b == 2]
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("pair %d has %+v, and not %+v", i, got, want)
		}
	}
}

func TestSetsWithTheSameColumnsAreReadOnceHoweverManyTheyAre(t *testing.T) {
	var sets []*Set
	var pairs []Pair
	for i := range 30 {
		s := &Set{Schema: Schema{Features: [][]string{{"x", "y"}, {"y", "x"}}[i%2]}, Features: []float32{float32(i), -1}}
		for _, earlier := range sets {
			pairs = append(pairs, Pair{earlier, s})
		}
		sets = append(sets, s)
	}
	read := 0
	counting := func(tasks []Task) {
		for _, task := range tasks {
			read += task.Records
		}
		InTurn(tasks)
	}
	if found := slices.Max(slices.Concat(Overlaps(pairs, counting), AllLookAlikes(pairs, counting))); found > 0 || read != 2*len(sets) {
		t.Errorf("two questions about %d records read %d, and found %d in common", len(sets), read, found)
	}
}
