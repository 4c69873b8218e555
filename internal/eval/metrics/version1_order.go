package metrics

import ()

// These add up the same terms as today's functions do, in the order that version 1 had. That decides the last bits of its figures.

// matrixByColumn is [table.merged] for the classes that a histogram's bins stand for.
func (t *table) matrixByColumn(classOf func(bin int) int) *table {
	m := newTable(2, 2)
	for bin := range t.columns {
		for label := range t.rows {
			m.add(label, classOf(bin), t.cells[label][bin])
		}
	}
	m.noise = t.noise
	m.noise.draws = t.noise.draws.merged(func(label int) int { return label }, classOf)
	return m
}

func (t *table) noiseVarianceByColumn(slope slope) float64 {
	var sum, squares float64
	for j := range t.columns {
		for i := range t.rows {
			n, s := t.noise.draws.cells[i][j], slope(i, j)
			sum, squares = sum+float64(n*s), squares+float64(n*s*s)
		}
	}
	if t.noise.centred {
		squares -= sum * sum / t.draws()
	}
	return float64(t.noise.variance * max(squares, 0))
}

func (t *table) momentsFromLeft(slope slope) (squares, cubes float64) {
	for i, row := range t.cells {
		for j, count := range row {
			if count > 0 {
				s := slope(i, j)
				squares, cubes = squares+count*s*s, cubes+count*s*s*s
			}
		}
	}
	return squares, cubes
}
