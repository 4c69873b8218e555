package intmodel

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
)

// fewestRows is the least that a filter needs to be worth the lanes that it leaves empty.
const fewestRows = walk.Block / 4

// A Summer works out a layer's sums for one record, as a prover needs them. It uses the evaluator's kernel
// the other way round: a column holds one weight of many units, and not one value of many records. It is immutable.
type Summer struct {
	units   []Unit // without the inputs that the filters take
	filters []transposed
	taps    []int32 // 0, 1, 2 and so on
}

type transposed struct {
	Filter
	columns [][]column // for each block of rows, one for each tap
}

// Summer returns that of a valid layer.
func (l *Layer) Summer() *Summer {
	s := &Summer{units: slices.Clone(l.Units)}
	filters, _ := l.Filters()
	for _, f := range filters {
		if len(f.Rows) < fewestRows {
			continue
		}
		t, taps := transposed{Filter: f}, len(f.Rows[0])
		for rows := range slices.Chunk(f.Rows, walk.Block) {
			columns := make([]column, taps)
			for lane, row := range rows {
				for i, weight := range row {
					columns[i][lane] = float64(weight)
				}
			}
			t.columns = append(t.columns, columns)
		}
		for _, w := range f.Windows {
			for j := range f.Rows {
				u := &s.units[w.First+j]
				u.Inputs, u.Weights = u.Inputs[taps:], u.Weights[taps:]
			}
		}
		for i := len(s.taps); i < taps; i++ {
			s.taps = append(s.taps, int32(i))
		}
		s.filters = append(s.filters, t)
	}
	return s
}

// SumScratch is for one goroutine. The zero value is ready.
type SumScratch struct {
	sum
	out column
}

// Set sets each unit's sum, given the values before the layer.
func (s *Summer) Set(sums, values []int64, scratch *SumScratch) {
	for j := range s.units {
		sums[j] = s.units[j].Sum(values)
	}
	in := &scratch.sum
	in.scale, in.least, in.most = 1, -MaxValue, MaxValue
	for _, f := range s.filters {
		for _, w := range f.Windows {
			in.inputs, in.weights = s.taps[:len(w.Inputs)], in.weights[:0]
			for _, input := range w.Inputs {
				in.weights = append(in.weights, float64(values[input]))
			}
			for b, columns := range f.columns {
				addUp(&scratch.out, columns, in)
				for lane := range min(walk.Block, len(f.Rows)-b*walk.Block) {
					sums[w.First+b*walk.Block+lane] += int64(scratch.out[lane])
				}
			}
		}
	}
}
