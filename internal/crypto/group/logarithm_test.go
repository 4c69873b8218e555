package group

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// decodedMultiples passes each m·G through its encoding, which picks another of
// the element's four curve points three times in four.
func decodedMultiples(tb testing.TB, counts []uint64) []Point {
	points := make([]Point, len(counts))
	for i, m := range counts {
		if err := points[i].Decode(new(Point).ScalarBaseMult(ScalarFromUint64(m)).Bytes()); err != nil {
			tb.Fatal(err)
		}
	}
	return points
}

func TestLogarithms(t *testing.T) {
	edges := []uint64{0, 1, 2, 1<<32 - 1, 1 << 32}
	for _, edge := range []uint64{babySteps, giantStep, giantStep + babySteps, pointsPerInversion * giantStep} {
		edges = append(edges, edge-1, edge, edge+1)
	}
	many := make([]uint64, 3*pointsPerInversion)
	for i := range many {
		many[i] = rand.Uint64N(1 << (i % 24))
	}
	for _, counts := range append(slices.Collect(slices.Chunk(edges, 1)), nil, edges, many) {
		got, err := fromZero(decodedMultiples(t, counts), 1, counts) // each is at its bound
		if err != nil || !slices.Equal(got, counts) {
			t.Errorf("logarithms of %v: %v, %v", counts, got, err)
		}
	}
}

func TestLogarithmsNearAHint(t *testing.T) {
	const bound = 7*giantStep + 3
	counts := []uint64{0, 1, bound - 1, bound}
	for edge := uint64(babySteps); edge < bound; edge += babySteps {
		counts = append(counts, edge-1, edge, edge+1)
	}
	points, bounds := decodedMultiples(t, counts), slices.Repeat([]uint64{bound}, len(counts))
	for _, hint := range []uint64{1, babySteps + 1, giantStep, 3*giantStep + 1, bound} {
		hints := slices.Repeat([]uint64{hint}, len(counts))
		if got, err := VarTimeLogarithms(points, 1, bounds, hints); err != nil || !slices.Equal(got, counts) {
			t.Errorf("from %d: %v, %v", hint, got, err)
		}
		if got, err := VarTimeLogarithms([]Point{*new(Point).Neg(Generator())}, 1, bounds[:1], hints[:1]); err == nil {
			t.Errorf("from %d, minus one has the logarithm %d", hint, got)
		}
	}
}

func TestScaledLogarithms(t *testing.T) {
	const m = giantStep + 9
	for _, scale := range []int64{275, tableScale, 13, math.MaxInt64} {
		p := new(Point).ScalarMult(ScalarFromInt64(scale), new(Point).ScalarBaseMult(ScalarFromUint64(m)))
		if got, err := fromZero([]Point{*p}, scale, []uint64{m}); err != nil || got[0] != m {
			t.Errorf("at scale %d: %v, %v", scale, got, err)
		}
	}
}

func TestLogarithmsRefuse(t *testing.T) {
	const bound = 3*giantStep + 5
	for name, p := range map[string]*Point{
		"one above the bound": new(Point).ScalarBaseMult(ScalarFromUint64(bound + 1)),
		"far above the bound": new(Point).ScalarBaseMult(ScalarFromUint64(1 << 40)),
		"minus one":           new(Point).Neg(Generator()),
		"any other point":     HashToPoint("test", nil),
	} {
		if got, err := fromZero([]Point{*Generator(), *p}, 1, []uint64{1, bound}); err == nil {
			t.Errorf("%s has logarithm %d", name, got[1])
		}
	}
}

func TestSmallMultAgreesWithFullMult(t *testing.T) {
	factor := rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64}))
	rapid.Check(t, func(t *rapid.T) {
		factors := rapid.SliceOfN(factor, 0, 4).Draw(t, "factors")
		points := make([]Point, len(factors))
		var want Point
		for i, k := range factors {
			points[i] = *HashToPoint("test", []byte{byte(i)})
			want.Add(&want, new(Point).ScalarMult(ScalarFromInt64(k), &points[i]))
		}
		if !new(Point).VarTimeSmallMult(factors, points).Equal(&want) {
			t.Fatal("the sums differ")
		}
	})
}

func BenchmarkLogarithms(b *testing.B) {
	sharedBabyTable()
	for _, size := range []struct{ n, bits int }{{130, 17}, {130, 21}, {1, 32}} {
		b.Run(fmt.Sprintf("%d of %d bits", size.n, size.bits), func(b *testing.B) {
			counts := make([]uint64, size.n)
			for i := range counts {
				counts[i] = 1<<size.bits - rand.Uint64N(1<<16)
			}
			points := decodedMultiples(b, counts)
			for b.Loop() {
				if _, err := fromZero(points, 1, counts); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("table", func(b *testing.B) {
		for b.Loop() {
			newBabyTable()
		}
	})
}

// fromZero searches with no hints.
func fromZero(points []Point, scale int64, bounds []uint64) ([]uint64, error) {
	return VarTimeLogarithms(points, scale, bounds, make([]uint64, len(points)))
}
