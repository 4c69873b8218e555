package lists

import (
	"slices"
	"strconv"
	"testing"
)

func TestEachKeepsTheOrder(t *testing.T) {
	numbers, isOdd := []int{4, 7, 2, 9}, func(n int) bool { return n%2 == 1 }
	for name, holds := range map[string]bool{
		"Map":     slices.Equal(Map(numbers, strconv.Itoa), []string{"4", "7", "2", "9"}),
		"Convert": slices.Equal(Convert[float64](numbers), []float64{4, 7, 2, 9}),
		"Pick":    slices.Equal(Pick(numbers, []int{3, 0, 3}), []int{9, 4, 9}),
		"Find":    Find(numbers, isOdd) == 7 && Find(numbers[:1], isOdd) == 0,
		"Filter":  slices.Equal(Filter(numbers, isOdd), []int{7, 9}) && Filter(numbers[:1], isOdd) == nil,
		"Count":   Count(numbers[:3], isOdd) == 1,
		"Sum":     Sum(numbers) == 22 && Sum([]float64{1e20, -1e20, 1}) == 1,
		"SumOf":   SumOf([]string{"a", "bcd"}, func(s string) int { return len(s) }) == 4,
		"UpTo":    slices.Equal(UpTo[int64](3), []int64{0, 1, 2}),
	} {
		if !holds {
			t.Errorf("%s is wrong", name)
		}
	}
}

// JSON tells an empty list from none.
func TestAnEmptyResultIsNotNil(t *testing.T) {
	if Map([]int(nil), strconv.Itoa) == nil || Convert[int]([]int64(nil)) == nil || Pick([]int{1}, []int(nil)) == nil || UpTo[int](0) == nil {
		t.Error("a result is nil")
	}
}

func TestANilMapTakesEntries(t *testing.T) {
	var names map[int]string
	Put(&names, 1, "one")
	Put(&names, 2, "two")
	var counts map[string]*int
	*Entry(&counts, "a")++
	*Entry(&counts, "a")++
	if names[1] != "one" || names[2] != "two" || len(counts) != 1 || *counts["a"] != 2 {
		t.Errorf("the maps are %v and %v", names, counts)
	}
}

func TestSplitKeepsTheOrderOnBothSides(t *testing.T) {
	odd, even := Split([]int{4, 7, 2, 9}, func(n int) bool { return n%2 == 1 })
	if !slices.Equal(odd, []int{7, 9}) || !slices.Equal(even, []int{4, 2}) {
		t.Errorf("got %v and %v", odd, even)
	}
}
