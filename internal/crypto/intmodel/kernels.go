package intmodel

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
)

// These are the portable twins of the kernels in kernels_amd64.s.

func addUpPortable(out *column, values []column, s *sum) {
	weights := s.weights[:len(s.inputs)]
	for lane := 0; lane < walk.Block; lane += 4 {
		a, b, c, d := s.bias, s.bias, s.bias, s.bias
		for i, input := range s.inputs {
			w, in := weights[i], values[input][lane:][:4]
			a, b, c, d = a+w*in[0], b+w*in[1], c+w*in[2], d+w*in[3]
		}
		for i, total := range [...]float64{a, b, c, d} {
			out[lane+i] = min(max(math.Floor(total*s.scale), s.least), s.most)
		}
	}
}

// multiply is addUp for a unit of a Product layer. It has no twin, and uses integers, since math.Floor may branch.
func multiply(out *column, values []column, s *sum) {
	x, y := &values[s.inputs[0]], &values[s.inputs[len(s.inputs)-1]]
	bias, shift := int64(s.bias), uint(-math.Ilogb(s.scale))&63
	for lane := range out {
		out[lane] = float64((bias + int64(x[lane]*y[lane])) >> shift)
	}
}

func lookUpPortable(values *column, pieces []piece) {
	for lane, t := range values {
		var slope, intercept int64
		for _, p := range pieces {
			passed := int64(math.Float64bits(p.cut-t+0.5)) >> 63 // cut − t + 0.5 is never 0
			slope ^= passed & (slope ^ int64(p.slope))
			intercept ^= passed & (intercept ^ int64(p.intercept))
		}
		values[lane] = float64(intercept + slope*int64(t))
	}
}

// rankPortable puts the place of each record's winning score in the first column.
func rankPortable(scores []column) {
	var record [MaxOutcomes]int64
	for lane := range walk.Block {
		for c := range scores {
			record[c] = int64(scores[c][lane])
		}
		scores[0][lane] = float64(Winner(record[:len(scores)]))
	}
}

// loadPortable reads a block of records. If there are too few, the last fills the lanes that are left over.
func loadPortable(columns []column, features []int32) {
	width := len(columns)
	for i := range walk.Block {
		record := features[min(i*width, len(features)-width):][:width]
		for f, x := range record {
			columns[f][i] = float64(x)
		}
	}
}

func setKeysPortable(keys *walk.Column, values *column) {
	for lane, value := range values {
		keys[lane] = keyOf(int32(value))
	}
}

func addUpEach(out *[3]column, values []column, s *[3]sum) {
	for j := range s {
		addUp(&out[j], values, &s[j])
	}
}
