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
		agree(t, "portable sum", new(Point).put(pippenger(terms, width, 1, sumWindows)), want)
		if lanes != nil {
			agree(t, "sum in lanes", new(Point).put(pippenger(terms, width, laneCount, lanes.sumWindows)), want)
		}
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
