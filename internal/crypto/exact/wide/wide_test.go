package wide

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
)

type vector interface {
	At(i int) *group.Scalar
	Add(factors []Limbs, values []int64)
	Dot(values []int64) *group.Scalar
}

func TestAgainstScalars(t *testing.T) {
	greatest := *scalars.Minus(scalars.One())
	start, factors := append(scalars.Random(3), greatest, greatest), append(scalars.Random(3), greatest, greatest)
	for name, c := range map[string]struct {
		vector
		values []int64
	}{
		"units": {NewUnits(start), []int64{-1, 0, 1, -1, 1}},
		"ints":  {NewInts(start), []int64{-7, 0, 1 << 40, math.MinInt64, math.MaxInt64}},
	} {
		const adds = 1 << 12
		limbs, dot := LimbsOf(factors), new(group.Scalar)
		for range adds {
			c.Add(limbs, c.values)
		}
		for i, v := range c.values {
			value := group.ScalarFromInt64(v)
			want := new(group.Scalar).MultiplyAdd(scalars.Product(value, group.ScalarFromInt64(adds)), &factors[i], &start[i])
			if dot.MultiplyAdd(want, value, dot); c.At(i).Equal(want) != 1 {
				t.Errorf("%s: entry %d is wrong", name, i)
			}
		}
		if c.Dot(c.values).Equal(dot) != 1 {
			t.Errorf("%s: the dot product is wrong", name)
		}
	}
}
