package group

import (
	"fmt"
	"slices"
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

// BenchmarkSubsetSums is the commitment to a mask, which has a subset for each of 253 bits.
func BenchmarkSubsetSums(b *testing.B) {
	const points = 1024
	basis, subsets := NewBasis(unrelatedPoints(points)), slices.Repeat([][]uint64{make([]uint64, points/64)}, 253)
	SubsetSums(subsets, basis)
	for b.Loop() {
		SubsetSums(subsets, basis)
	}
	perPoint(b, points)
}

// BenchmarkCombine is the folding of generators, eight into one.
func BenchmarkCombine(b *testing.B) {
	factors, points := randomTerms(1024)
	for b.Loop() {
		VarTimeCombine(make([]Point, len(points)/8), factors[:8], points, len(points)/8)
	}
	perPoint(b, len(points))
}

// BenchmarkTables times what a process does once for each basis.
func BenchmarkTables(b *testing.B) {
	points := NewGenerators("benchmark").Points(2048)
	b.Run("subsets", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			SubsetSums([][]uint64{{0}}, NewBasis(points))
		}
	})
	b.Run("blocks", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			NewBlockBasis(points)
		}
	})
}
