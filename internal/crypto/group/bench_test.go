package group

import (
	"fmt"
	"testing"

	"filippo.io/edwards25519"
)

// BenchmarkLibraryScalarMult is the unit in which the other figures are judged.
func BenchmarkLibraryScalarMult(b *testing.B) {
	s, p := RandomScalar(), edwards25519.NewGeneratorPoint()
	for b.Loop() {
		p.ScalarMult(s, p)
	}
}

func perPoint(b *testing.B, n int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/point")
}

func BenchmarkTableMult(b *testing.B) {
	s, p := RandomScalar(), Generator()
	for b.Loop() {
		p.ScalarBaseMult(s)
	}
}

func BenchmarkDecodePoints(b *testing.B) {
	_, points := randomTerms(400)
	var encoded []byte
	for i := range points {
		encoded = points[i].AppendTo(encoded)
	}
	for b.Loop() {
		if err := DecodePoints(points, encoded); err != nil {
			b.Fatal(err)
		}
	}
	perPoint(b, len(points))
}

func BenchmarkVarTimeMultiScalarMult(b *testing.B) {
	for _, n := range []int{8, 16, 32, 64, 128, 512, 4096, 20_000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			scalars, points := randomTerms(n)
			for b.Loop() {
				new(Point).VarTimeMultiScalarMult(scalars, points)
			}
			perPoint(b, n)
		})
	}
}
