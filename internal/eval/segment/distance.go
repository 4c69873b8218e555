package segment

import (
	"math"
	"slices"
)

// A ruler measures exact Euclidean distances between surfaces, one axis after another (Saito and Toriwaki, 1994).
// A model chooses its mask, so the ruler takes the same steps for any: it measures from every voxel, and then picks those that were asked for.
// It uses its memory again.
type ruler struct {
	// cells has a number for each voxel: first how many planes on the surface next has it, and in the end the bits of its distance.
	cells     []uint32
	before    []uint32 // for each voxel of a plane, how many planes back the surface last had it
	planeStep float64
	// These are the squared distances of one plane.
	byColumn, byRow []float64
	column, row     line
}

// distances are the bits of float32 values, which have the same order. All but so many are unasked.
type distances struct {
	bits  []uint32
	asked int
}

// unasked is set in a distance that does not count, which then comes after all that do.
const unasked = 1 << 31

// measure returns the distance from each voxel of one surface to the nearest of another. They are good until the next call.
func (r *ruler) measure(g grid, spacing [3]float64, from, to []uint64) distances {
	area := g.rows * g.columns
	r.cells, r.before = sized(r.cells, (g.planes+1)*area), sized(r.before, area)
	r.planeStep, r.byColumn, r.byRow = spacing[0], sized(r.byColumn, area), sized(r.byRow, area)
	for i := range area {
		r.before[i], r.cells[g.planes*area+i] = uint32(g.planes), uint32(g.planes)
	}
	r.column.lay(g.rows, spacing[1])
	r.row.lay(g.columns, spacing[2])
	for row := g.planes*g.rows - 1; row >= 0; row-- {
		countOn(r.cells[row*g.columns:][:g.columns], r.cells[row*g.columns+area:], to[row*g.rowWords():])
	}
	for plane := range g.planes {
		r.measurePlane(g, r.cells[plane*area:], from[plane*g.planeWords():], to[plane*g.planeWords():])
	}
	return distances{r.cells[:g.planes*area], count(from)}
}

// countOn sets a row's gaps to one more than those in the plane beside it, or to 0 on the surface.
func countOn(gaps, beside []uint32, surface []uint64) {
	for i := countOnVectors(gaps, beside, surface); i < len(gaps); i++ {
		gaps[i] = (beside[i] + 1) & (bitAt(surface, i) - 1)
	}
}

func bitAt(words []uint64, i int) uint32 {
	return uint32(words[uint(i)/wordBits] >> (uint(i) % wordBits) & 1)
}

// measurePlane turns a plane's cells into distances. Call it with rising planes.
func (r *ruler) measurePlane(g grid, cells []uint32, from, to []uint64) {
	for row := range g.rows {
		before := r.before[row*g.columns:][:g.columns]
		countOn(before, before, to[row*g.rowWords():])
		squareNearer(r.byRow[row*g.columns:], before, cells[row*g.columns:], g.planes, r.planeStep)
	}
	transpose(r.byColumn, r.byRow, g.rows, g.columns)
	for column := range slices.Chunk(r.byColumn, g.rows) {
		copy(column, r.column.spread(column))
	}
	transpose(r.byRow, r.byColumn, g.columns, g.rows)
	for row := range g.rows {
		takeRoots(cells[row*g.columns:][:g.columns], r.row.spread(r.byRow[row*g.columns:][:g.columns]), from[row*g.rowWords():])
	}
}

// squareNearer squares the distance to the nearer of two planes. A gap of all the planes stands for none, which is infinitely far.
func squareNearer(squares []float64, before, after []uint32, planes int, step float64) {
	for i := squareNearerVectors(squares, before, after, planes, step); i < len(before); i++ {
		gap := lesser(int(before[i]), int(after[i]))
		distance, isNone := float64(gap)*step, -bit(gap >= planes)
		squares[i] = math.Float64frombits(math.Float64bits(distance*distance)&^isNone | math.Float64bits(math.Inf(1))&isNone)
	}
}

// lesser is min without a branch, which the compiler would make of that for an index.
func lesser(a, b int) int { return b + (a-b)&((a-b)>>63) }

// transpose goes in strips, so that sides which are powers of two do not crowd the cache.
func transpose(into, from []float64, rows, columns int) {
	row := 0
	for ; row+4 <= rows; row += 4 {
		strip := from[row*columns:]
		a, b, c, d := strip[:columns], strip[columns:][:columns], strip[2*columns:][:columns], strip[3*columns:][:columns]
		for i := range a {
			to := (*[4]float64)(into[i*rows+row:])
			to[0], to[1], to[2], to[3] = a[i], b[i], c[i], d[i]
		}
	}
	for ; row < rows; row++ {
		for i, square := range from[row*columns:][:columns] {
			into[i*rows+row] = square
		}
	}
}

func takeRoots(cells []uint32, squares []float64, asked []uint64) {
	roots(cells, squares[:len(cells)])
	markUnasked(cells, asked)
}

func markUnasked(cells []uint32, asked []uint64) {
	for i := markUnaskedVectors(cells, asked); i < len(cells); i++ {
		cells[i] |= (1 - bitAt(asked, i)) * unasked
	}
}

func sized[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }

// within counts the distances that are at most a tolerance. Both are rounded to float32, as in MONAI, so that one of exactly the tolerance counts.
func (d distances) within(tolerance float64) int {
	n, _ := d.upTo(math.Float32bits(float32(tolerance)) &^ unasked)
	return n
}

// upTo counts the distances that are at most one, and returns the least of the others.
func (d distances) upTo(most uint32) (_ int, next uint32) {
	done, n, gap := upToVectors(d.bits, most)
	for _, own := range d.bits[done:] {
		n += uint32(bit(own <= most))
		gap = min(gap, own-most-1) // those up to it wrap round
	}
	return int(n), most + 1 + gap
}

// percentile95 interpolates between neighbours, as PyTorch and NumPy do. It means nothing if none was asked for.
func (d distances) percentile95() float64 {
	rank := 0.95 * float64(max(d.asked-1, 0))
	found := d.ranked(int(rank))
	atMost, next := d.upTo(found)
	lower, upper := math.Float32frombits(found), math.Float32frombits(next)
	if atMost > int(math.Ceil(rank)) {
		return float64(lower)
	}
	return float64(lower) + (rank-math.Floor(rank))*float64(upper-lower)
}

// ranked returns the distance that would have this place if they were sorted. It finds its bits a digit at a time, so no order of them is slow.
func (d distances) ranked(place int) (found uint32) {
	const digitBits, ways = 11, 4
	var known uint32
	for shift := 2 * digitBits; shift >= 0; shift -= digitBits {
		var counts [1 << digitBits][ways]int32 // equal neighbours would wait for one another at a single count
		for i, own := range d.bits {
			counts[own>>(shift&31)%(1<<digitBits)][uint(i)%ways] += int32(bit(own&known == found))
		}
		for digit, each := range counts[:] {
			all := int(each[0] + each[1] + each[2] + each[3])
			if place < all {
				found, known = found|uint32(digit)<<shift, math.MaxUint32<<shift
				break
			}
			place -= all
		}
	}
	return found
}
