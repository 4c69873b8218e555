package group

import (
	"slices"
	"testing"
)

// Members run on different processors, so every path must give the same answer.
func TestEveryWindowWidthOnEveryPath(t *testing.T) {
	scalars, points := randomTerms(40)
	for i := range 20 {
		scalars[i] = *anyScalar.Example(i)
	}
	want := oracleSum(t, scalars, points)
	terms := &Terms{scalars, pointers(points)}
	for width := minWidth; width <= maxWidth; width++ {
		agree(t, "portable sum", new(Point).put(pippenger(terms, width)), want)
		if lanes != nil {
			agree(t, "sum in lanes", new(Point).put(lanes.sum(terms, width)), want)
		}
	}
}

func TestALongSumAgreesOnEveryPath(t *testing.T) {
	scalars, points := randomTerms(45)
	half, power := new(Scalar).Invert(ScalarFromUint64(2)), ScalarFromUniform(&[64]byte{31: 1 << 3})
	for i, around := range []*Scalar{new(Scalar), half, power, new(Scalar).Negate(power), new(Scalar).Add(power, power)} {
		for k := range 3 {
			scalars[3*i+k].Add(around, ScalarFromInt64(int64(k-1)))
		}
	}
	const times = 101
	want := new(Point).ScalarMult(ScalarFromUint64(times), new(Point).MultiScalarMult(scalars, points))
	terms := &Terms{slices.Repeat(scalars, times), pointers(slices.Repeat(points, times))}
	for width := 7; lanes != nil && width <= 11; width++ {
		if !new(Point).put(lanes.sum(terms, width)).Equal(want) {
			t.Errorf("windows of %d bits give another sum", width)
		}
	}
	const tooMany = MostTerms/45 + 1
	sum := new(Point).VarTimeMultiScalarMult(scalars, points)
	want.ScalarMult(ScalarFromUint64(tooMany), sum)
	if !sum.VarTimeMultiScalarMult(slices.Repeat(scalars, tooMany), slices.Repeat(points, tooMany)).Equal(want) {
		t.Error("more terms than are multiplied at once give another sum")
	}
}

func TestBadPointIsFoundInEveryLane(t *testing.T) {
	_, points := randomTerms(5*laneCount + 3)
	var good []byte
	for i := range points {
		good = points[i].AppendTo(good)
	}
	for _, bad := range badEncodings {
		for at := range points {
			b := slices.Clone(good)
			copy(b[at*PointSize:], unhex(bad))
			if got := checkDecoders(t, b); got != at {
				t.Fatalf("%s at %d: decoding stopped at %d", bad, at, got)
			}
		}
	}
}
