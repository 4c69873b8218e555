package segment

import (
	"math/bits"
	"slices"
)

// A grid lays one region's voxels out as bits. An image is one plane.
type grid struct {
	planes, rows, columns int
	flat                  bool // it has two axes, so nothing lies above or below its plane
}

func gridOf(sides []int) grid {
	if len(sides) == 2 {
		return grid{1, sides[0], sides[1], true}
	}
	return grid{sides[0], sides[1], sides[2], false}
}

func (g grid) rowWords() int   { return (g.columns + wordBits - 1) / wordBits }
func (g grid) planeWords() int { return g.rows * g.rowWords() }
func (g grid) words() int      { return g.planes * g.planeWords() }

// unpack reads one region from the start of a packed mask. It drops any bit past the end of a row, which a model in control of its sandbox could set.
func (g grid) unpack(into []uint64, packed []byte) []uint64 {
	into = slices.Grow(into[:0], g.words())[:g.words()]
	for i := range into {
		into[i] = order.Uint64(packed[i*wordBytes:])
	}
	width := g.rowWords()
	for last := width - 1; last < len(into); last += width {
		into[last] &= 1<<(g.columns-(width-1)*wordBits) - 1
	}
	return into
}

// surface returns the voxels of a region that share a face with one outside it, or with the grid's border.
func (g grid) surface(into, region []uint64) []uint64 {
	into = into[:0]
	width, area := g.rowWords(), g.planeWords()
	at := func(inside bool, i int) uint64 {
		if inside {
			return region[i]
		}
		return 0
	}
	for plane := range g.planes {
		for row := range g.rows {
			for word := range width {
				i := len(into)
				own := region[i]
				inner := (own<<1 | at(word > 0, i-1)>>63) & (own>>1 | at(word < width-1, i+1)<<63) & at(row > 0, i-width) & at(row < g.rows-1, i+width)
				if !g.flat {
					inner &= at(plane > 0, i-area) & at(plane < g.planes-1, i+area)
				}
				into = append(into, own&^inner)
			}
		}
	}
	return into
}

func count(voxels []uint64) (n int) {
	for _, word := range voxels {
		n += bits.OnesCount64(word)
	}
	return n
}

// dice is 1 if both regions are empty.
func dice(a, b []uint64) float64 {
	both, sizes := 0, count(a)+count(b)
	for i, word := range a {
		both += bits.OnesCount64(word & b[i])
	}
	if sizes == 0 {
		return 1
	}
	return float64(2*both) / float64(sizes)
}
