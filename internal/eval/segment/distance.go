package segment

import (
	"math"
	"math/bits"
	"slices"
)

// A ruler measures exact Euclidean distances between surfaces, one axis after another (Felzenszwalb and Huttenlocher, 2012).
// It takes time in proportion to the grid whatever the surfaces are, where a search for neighbours could be made to take far more.
// It holds only one plane at a time, and uses its memory again.
type ruler struct {
	// For each voxel of a plane, the nearest planes before and from it on in which the surface has that voxel.
	before, after []int32
	squares       []float64 // the squared distances so far, by column and then by row
	envelope      []parabola
}

// A parabola is the squared distance to one point, along a line. It is the lowest from some place on.
type parabola struct{ vertex, height, from float64 }

// A box has the first and the end of a range of planes, of rows and of columns.
type box [3]struct{ first, end int }

// boxAround returns the least box that holds two surfaces.
func (g grid) boxAround(a, b []uint64) box {
	around, width := box{{first: g.planes}, {first: g.rows}, {first: g.columns}}, g.rowWords()
	for i := range a {
		if word := a[i] | b[i]; word != 0 {
			plane, row, column := i/g.planeWords(), i/width%g.rows, i%width*wordBits
			firsts, ends := [3]int{plane, row, column + bits.TrailingZeros64(word)}, [3]int{plane + 1, row + 1, column + bits.Len64(word)}
			for axis := range around {
				around[axis].first, around[axis].end = min(around[axis].first, firsts[axis]), max(around[axis].end, ends[axis])
			}
		}
	}
	return around
}

// distances returns that from each voxel of one surface to the nearest of another, which must have some. Both lie in the box.
func (r *ruler) distances(into []float32, g grid, in box, spacing [3]float64, from, to []uint64) []float32 {
	into = slices.Grow(into[:0], count(from))
	rows, columns := in[1].end-in[1].first, in[2].end-in[2].first
	r.before, r.after, r.squares = sized(r.before, rows*columns), sized(r.after, rows*columns), sized(r.squares, rows*columns)
	for i := range r.after {
		r.before[i], r.after[i] = none, none
	}
	for plane := in[0].first; plane < in[0].end; plane++ {
		asked := from[plane*g.planeWords():][:g.planeWords()]
		if count(asked) == 0 {
			continue
		}
		r.acrossPlanes(g, in, spacing[0], to, plane)
		for column := range slices.Chunk(r.squares, rows) {
			lowest := r.lowest(column, 1, spacing[1])
			for row := 0; row < rows && len(lowest) > 0; row++ {
				column[row], lowest = heightAt(lowest, float64(row)*spacing[1])
			}
		}
		for row := range rows {
			words := asked[(in[1].first+row)*g.rowWords():][:g.rowWords()]
			if count(words) == 0 {
				continue
			}
			lowest := r.lowest(r.squares[row:], rows, spacing[2])
			for i, word := range words {
				for ; word != 0; word &= word - 1 {
					var square float64
					square, lowest = heightAt(lowest, float64(i*wordBits+bits.TrailingZeros64(word)-in[2].first)*spacing[2])
					into = append(into, float32(math.Sqrt(square)))
				}
			}
		}
	}
	return into
}

// none is so far before the first plane, and -none so far after the last, that no real one is as far from any other.
const none = -1 << 29

// acrossPlanes sets the squares to those along the first axis alone. Call it with rising planes.
func (r *ruler) acrossPlanes(g grid, in box, step float64, to []uint64, plane int) {
	area, rows, i := g.planeWords(), in[1].end-in[1].first, 0
	for row := range rows {
		for column := in[2].first; column < in[2].end; column++ {
			before, after := int(r.before[i]), int(r.after[i])
			for word := (in[1].first+row)*g.rowWords() + column/wordBits; after < plane; {
				before, after = after, max(after+1, in[0].first)
				for after < in[0].end && to[after*area+word]>>(column&63)&1 == 0 {
					after++
				}
				if after == in[0].end {
					after = -none
				}
				r.before[i], r.after[i] = int32(before), int32(after)
			}
			square := math.Inf(1)
			if gap := min(plane-before, after-plane); gap < g.planes {
				square = float64(gap) * step * (float64(gap) * step)
			}
			r.squares[(column-in[2].first)*rows+row] = square
			i++
		}
	}
}

// lowest returns the lower envelope of the parabolas that stand on every stride-th square, which are a step apart. It is good until the next call.
func (r *ruler) lowest(squares []float64, stride int, step float64) []parabola {
	envelope := r.envelope[:0]
	for place, i := 0, 0; i < len(squares); place, i = place+1, i+stride {
		if squares[i] > math.MaxFloat64 {
			continue
		}
		next := parabola{float64(place) * step, squares[i], math.Inf(-1)}
		for ; len(envelope) > 0; envelope = envelope[:len(envelope)-1] {
			last := &envelope[len(envelope)-1]
			next.from = ((next.height-last.height)/(next.vertex-last.vertex) + next.vertex + last.vertex) / 2
			if next.from > last.from {
				break
			}
		}
		envelope = append(envelope, next)
	}
	r.envelope = envelope
	return envelope
}

// heightAt returns an envelope's height at a place, and the part of it that later places need.
func heightAt(envelope []parabola, place float64) (float64, []parabola) {
	for len(envelope) > 1 && envelope[1].from < place {
		envelope = envelope[1:]
	}
	gap := place - envelope[0].vertex
	return float64(gap*gap) + envelope[0].height, envelope
}

func sized[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }

// within counts the distances that are at most a tolerance. Both are rounded to float32, as in MONAI, so that one of exactly the tolerance counts.
func within(distances []float32, tolerance float64) (n int) {
	for _, d := range distances {
		n += int(bit(d <= float32(tolerance)))
	}
	return n
}

// percentile95 interpolates between neighbours, as PyTorch and NumPy do.
func percentile95(distances []float32) float64 {
	rank := 0.95 * float64(len(distances)-1)
	lower, atMost, upper := ranked(distances, int(rank)), 0, float32(math.MaxFloat32)
	for _, d := range distances {
		atMost += int(bit(d <= lower))
		upper = math.Float32frombits(min(math.Float32bits(upper), math.Float32bits(d)|-uint32(bit(d <= lower))))
	}
	if atMost > int(math.Ceil(rank)) {
		return float64(lower)
	}
	return float64(lower) + (rank-math.Floor(rank))*float64(upper-lower)
}

// ranked returns the distance that would have this place if they were sorted. It finds its bits a digit at a time, so no order of them is slow.
func ranked(distances []float32, place int) float32 {
	const digitBits = 11
	var found, known uint32
	for shift := 2 * digitBits; shift >= 0; shift -= digitBits {
		var counts [1 << digitBits]int32
		for _, d := range distances {
			own := math.Float32bits(d)
			counts[own>>shift%(1<<digitBits)] += int32(bit(own&known == found))
		}
		digit := 0
		for ; place >= int(counts[digit]); digit++ {
			place -= int(counts[digit])
		}
		found, known = found|uint32(digit)<<shift, math.MaxUint32<<shift
	}
	return math.Float32frombits(found)
}
