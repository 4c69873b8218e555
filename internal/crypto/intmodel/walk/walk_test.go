package walk

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// grow returns a lopsided tree, and a plain walk of it.
func grow(rng *rand.Rand, b *Builder, depth int, leaves *int) (Branch, func(keys []Column, lane int) int) {
	if depth == 0 || rng.IntN(4) == 0 {
		number := *leaves
		*leaves++
		return Leaf(number), func([]Column, int) int { return number }
	}
	column, threshold := rng.IntN(3)*(MaxColumns-1)/2, key(rng)
	low, walkLow := grow(rng, b, depth-1, leaves)
	high, walkHigh := grow(rng, b, depth-1, leaves)
	return b.Split(column, threshold, low, high), func(keys []Column, lane int) int {
		if keys[column][lane] <= threshold {
			return walkLow(keys, lane)
		}
		return walkHigh(keys, lane)
	}
}

func key(rng *rand.Rand) uint32 {
	return []uint32{0, 1, 1<<31 - 1, 1 << 31, MaxKey - 1, MaxKey}[rng.IntN(6)]
}

func TestBothFormsReachThePlainWalksLeaves(t *testing.T) {
	rng, keys := rand.New(rand.NewPCG(1, 2)), make([]Column, MaxColumns)
	for c := range keys {
		for lane := range Block {
			keys[c][lane] = key(rng)
		}
	}
	for range 300 {
		b, count := NewBuilder(0), 0
		root, plain := grow(rng, b, 9, &count)
		var fast, portable Leaves
		tree := b.Tree(root)
		tree.Walk(keys, &fast)
		walkPortable(&tree, keys, &portable)
		for lane := range Block {
			if want := plain(keys, lane); int(fast[lane]) != want || int(portable[lane]) != want {
				t.Fatalf("got leaves %d and %d, want %d", fast[lane], portable[lane], want)
			}
		}
		addsAlike(t, rng, count, &fast, AddInts)
		addsAlike(t, rng, count, &fast, AddFloats)
	}
}

func addsAlike[T int32 | float32](t *testing.T, rng *rand.Rand, rows int, leaves *Leaves, add func(_, _ []T, _ int, _ *Leaves)) {
	width := RowWidth(1 + rng.IntN(30))
	table := make([]T, (rows+Block)*width)
	for i := range table {
		table[i] = T(rng.Int32()) / 7
	}
	got, want := slices.Clone(table[:Block*width]), slices.Clone(table[:Block*width])
	add(got, table, width, leaves)
	addPortable(want, table, width, leaves)
	if !slices.Equal(got, want) {
		t.Fatalf("rows of %d add up to %v, and should to %v", width, got, want)
	}
}
