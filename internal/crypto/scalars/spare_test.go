package scalars

import (
	"slices"
	"testing"
)

func TestASpareVectorIsZerosOfTheLengthAskedFor(t *testing.T) {
	var spare Spare[int]
	for n := range 3000 {
		v := spare.Take(n)
		if len(v) != n || cap(v) > n+n/4+1 || slices.Contains(v, 1) {
			t.Fatalf("for %d it gave %d of %d, with old entries: %v", n, len(v), cap(v), slices.Contains(v, 1))
		}
		for i := range v {
			v[i] = 1
		}
		spare.Give(v)
		spare.Give(slices.Repeat([]int{1}, n))
	}
}
