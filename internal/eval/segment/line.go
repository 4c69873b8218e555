package segment

import "math"

// lanes is how many places of a line are measured from at once.
const lanes = 16

type block = [lanes]float64

// A line spreads squared distances along one axis: each place gets the least, over all places, of the square there and that of the gap to it.
//
// A later place never has an earlier nearest one. So it finds those of 16 places far apart, then of 16 between each two of them, and so on,
// looking only between the nearest of the two. Each round thus goes through the line once, whatever it holds.
type line struct {
	step float64
	// rounds has, from the last to the first, where the places of each round are: every one, every 16th, and so on. Each is filled up to whole blocks.
	rounds [][]float64
	// These have an entry for each place of a round. The last two say where its nearest is: in the round before, and in this one.
	squares, known, nearest []float64
}

// lay makes the line one of so many places, which are a step apart.
func (l *line) lay(places int, step float64) {
	whole := func(count int) int { return (count + lanes - 1) / lanes * lanes }
	l.step, l.rounds = step, sized(l.rounds, roundsFor(places))
	l.squares, l.known, l.nearest = sized(l.squares, whole(places)), sized(l.known, whole(places/lanes+1)), sized(l.nearest, whole(places/lanes+1))
	for round, stride := 0, 1; round < len(l.rounds); round, stride = round+1, stride*lanes {
		l.rounds[round] = sized(l.rounds[round], whole((places+stride-1)/stride))
		for i := range l.rounds[round] {
			l.rounds[round][i] = float64(i*stride) * step
		}
	}
}

func roundsFor(places int) int {
	rounds := 1
	for reach := lanes; reach < places; reach *= lanes {
		rounds++
	}
	return rounds
}

// spread returns the line's new squares, which are good until the next call.
func (l *line) spread(heights []float64) []float64 {
	vertices, perStep := l.rounds[0], 1/l.step
	for round := len(l.rounds) - 1; round >= 0; round-- {
		places, first := l.rounds[round], 0
		for i := 0; i < len(places); i += lanes {
			last, nearest := len(heights)-1, (*block)(nil)
			if i+lanes < len(places) { // rounding can put two that are as near in the wrong order
				last = -lesser(-first, -lesser(last, int(l.known[i/lanes+1]*perStep+0.5)))
			}
			if round > 0 {
				nearest = (*block)(l.nearest[i:])
			}
			lowest((*block)(l.squares[i:]), nearest, (*block)(places[i:]), vertices[first:last+1], heights[first:last+1])
			first = last
		}
		l.known, l.nearest = l.nearest, l.known
	}
	return l.squares[:len(heights)]
}

// lowestPortable sets the least height, at each place, of some parabolas. Unless nearest is nil, that gets the first vertex that gives it.
func lowestPortable(squares, nearest, places *block, vertices, heights []float64) {
	for lane, place := range places {
		least, at := math.Float64bits(math.Inf(1)), math.Float64bits(vertices[0])
		for i, vertex := range vertices {
			square := math.Float64bits(float64((place-vertex)*(place-vertex)) + heights[i])
			at ^= (at ^ math.Float64bits(vertex)) & -bit(square < least)
			least = min(least, square)
		}
		squares[lane] = math.Float64frombits(least)
		if nearest != nil {
			nearest[lane] = math.Float64frombits(at)
		}
	}
}

// rootsPortable sets the bits of each square's root, as a float32.
func rootsPortable(cells []uint32, squares []float64) {
	for i, square := range squares {
		cells[i] = math.Float32bits(float32(math.Sqrt(square)))
	}
}
