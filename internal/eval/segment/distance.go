package segment

import (
	"math"
	"math/bits"
	"slices"
)

// A ruler measures exact Euclidean distances between surfaces, one axis after another (Felzenszwalb and Huttenlocher, 2012).
// It takes time in proportion to the grid whatever the surfaces are, where a search for neighbours could be made to take far more.
// It avoids branches on the voxels where it can, since the worst masks set every patient's time. It uses its memory again.
type ruler struct {
	// These count planes to the surface: from each voxel onwards, and from each of the present plane's either way.
	ahead, nearest []int32
	byGap          []float64 // the square of each such count's distance
	squares        []float64 // the present plane's squared distances so far, by column and then by row
	envelope       []parabola
	owners         []int32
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
	r.lookAhead(g, in, spacing[0], to)
	for plane := in[0].first; plane < in[0].end; plane++ {
		ahead := r.ahead[(plane-in[0].first)*rows*columns:]
		for i := range r.nearest {
			r.nearest[i] = min(r.nearest[i]+1, ahead[i])
		}
		asked := from[plane*g.planeWords():][:g.planeWords()]
		if count(asked) == 0 {
			continue
		}
		for column := range columns {
			squares := r.squares[column*rows:][:rows]
			for row := range squares {
				squares[row] = r.byGap[min(int(r.nearest[row*columns+column]), g.planes)]
			}
			if r.findLowest(squares, 1, rows, spacing[1]) {
				for row := range squares {
					squares[row] = r.heightAt(row, spacing[1])
				}
			}
		}
		for row := range rows {
			words := asked[(in[1].first+row)*g.rowWords():][:g.rowWords()]
			if count(words) == 0 {
				continue
			}
			r.findLowest(r.squares[row:], rows, columns, spacing[2])
			for i, word := range words {
				for ; word != 0; word &= word - 1 {
					into = append(into, float32(math.Sqrt(r.heightAt(i*wordBits+bits.TrailingZeros64(word)-in[2].first, spacing[2]))))
				}
			}
		}
	}
	return into
}

// lookAhead makes the ruler ready for the box's first plane. A count of the grid's planes or more means that the surface is not there.
func (r *ruler) lookAhead(g grid, in box, step float64, to []uint64) {
	planes, rows, columns := in[0].end-in[0].first, in[1].end-in[1].first, in[2].end-in[2].first
	r.ahead, r.nearest, r.squares = sized(r.ahead, (planes+1)*rows*columns), sized(r.nearest, rows*columns), sized(r.squares, rows*columns)
	for i := range r.nearest {
		r.nearest[i], r.ahead[planes*rows*columns+i] = int32(g.planes), int32(g.planes)
	}
	for line := planes*rows - 1; line >= 0; line-- {
		words := to[(in[0].first+line/rows)*g.planeWords()+(in[1].first+line%rows)*g.rowWords():]
		own, next := r.ahead[line*columns:][:columns], r.ahead[(line+rows)*columns:][:columns]
		for i := range own {
			column := uint(in[2].first + i)
			own[i] = (next[i] + 1) & (int32(words[column/wordBits]>>(column%wordBits)&1) - 1)
		}
	}
	r.byGap = r.byGap[:0]
	for gap := range g.planes {
		r.byGap = append(r.byGap, float64(gap)*step*(float64(gap)*step))
	}
	r.byGap = append(r.byGap, math.Inf(1))
}

// findLowest finds, for each of so many places that are a step apart, the lowest of the parabolas that stand on every stride-th square.
// It returns false if all the squares are infinite.
func (r *ruler) findLowest(squares []float64, stride, places int, step float64) bool {
	envelope := r.envelope[:0]
	for place := range places {
		next := parabola{float64(place) * step, squares[place*stride], math.Inf(-1)}
		if next.height > math.MaxFloat64 {
			continue
		}
		for ; len(envelope) > 0; envelope = envelope[:len(envelope)-1] {
			last := &envelope[len(envelope)-1]
			next.from = ((next.height-last.height)/(next.vertex-last.vertex) + next.vertex + last.vertex) / 2
			if next.from > last.from {
				break
			}
		}
		envelope = append(envelope, next)
	}
	owners, perStep, owner := sized(r.owners, places+1), 1/step, int32(0)
	clear(owners)
	for i := 1; i < len(envelope); i++ {
		owners[int(min(max(envelope[i].from*perStep+1, 0), float64(places)))] = int32(i)
	}
	for place, first := range owners {
		owner = max(owner, first)
		owners[place] = owner
	}
	r.envelope, r.owners = envelope, owners
	return len(envelope) > 0
}

// heightAt returns that of the lowest parabola at a place.
func (r *ruler) heightAt(place int, step float64) float64 {
	lowest := &r.envelope[r.owners[place]]
	gap := float64(float64(place)*step) - lowest.vertex
	return float64(gap*gap) + lowest.height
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
