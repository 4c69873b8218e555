package clear

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// This file follows "Integer models" in docs/reference/protocol/integer-models.md. Of package intmodel it uses the
// fields alone, and no method. It computes in int64, where a hospital computes in float64.

// lanes is the number of records that are worked on together, so that the processor can overlap them.
const lanes = 8

// A program is an integer model, with room for its values.
type program struct {
	*intmodel.Model
	trees  [][]tree // by layer
	values [][lanes]int64
}

// A tree has a link for each node. A leaf's leads to itself both ways.
type tree struct {
	links []link
	depth int
}

type link struct {
	input, threshold int32
	next             [2]int32 // left and right
	leaf             int32
}

func newProgram(m *intmodel.Model) *program {
	p, count := &program{Model: m, trees: make([][]tree, len(m.Layers))}, len(m.Features)
	for i, l := range m.Layers {
		count += len(l.Units)
		for _, t := range l.Trees {
			p.trees[i] = append(p.trees[i], linked(t.Nodes))
		}
	}
	p.values = make([][lanes]int64, count)
	return p
}

func linked(nodes []intmodel.Node) tree {
	t, leaves := tree{links: make([]link, len(nodes))}, int32(0)
	// read links the subtree at n, and returns where it ends.
	var read func(n int32, depth int) int32
	read = func(n int32, depth int) int32 {
		if nodes[n].Input < 0 {
			t.links[n], t.depth = link{next: [2]int32{n, n}, leaf: leaves}, max(t.depth, depth)
			leaves++
			return n + 1
		}
		right := read(n+1, depth+1)
		t.links[n] = link{input: nodes[n].Input, threshold: nodes[n].Threshold, next: [2]int32{n + 1, right}}
		return read(right, depth+1)
	}
	read(0, 0)
	return t
}

// run works out all values from the features.
func (p *program) run() {
	made := p.values[len(p.Features):]
	for i := range p.Layers {
		l := &p.Layers[i]
		for j := range l.Units {
			if l.Kind == intmodel.Product {
				made[j] = p.product(&l.Units[j])
			} else {
				made[j] = p.sum(&l.Units[j])
			}
			activate(l, l.Units[j].Shift, &made[j])
		}
		for t := range l.Trees {
			p.addLeaves(made, &l.Trees[t], &p.trees[i][t])
		}
		made = made[len(l.Units):]
	}
}

func (p *program) sum(u *intmodel.Unit) (sums [lanes]int64) {
	values, weights := p.values, u.Weights[:len(u.Inputs)]
	for lane := 0; lane < lanes; lane += 4 {
		a, b, c, d := u.Bias, u.Bias, u.Bias, u.Bias
		for i, input := range u.Inputs {
			w, x := weights[i], (*[4]int64)(values[input][lane:])
			a, b, c, d = a+w*x[0], b+w*x[1], c+w*x[2], d+w*x[3]
		}
		sums[lane], sums[lane+1], sums[lane+2], sums[lane+3] = a, b, c, d
	}
	return sums
}

func (p *program) product(u *intmodel.Unit) (sums [lanes]int64) {
	first, last := u.Factors()
	for lane := range sums {
		sums[lane] = u.Bias + p.values[first][lane]*p.values[last][lane]
	}
	return sums
}

func activate(l *intmodel.Layer, shift int, sums *[lanes]int64) {
	for lane, sum := range sums {
		t := sum >> shift
		switch l.Kind {
		case intmodel.ReLU:
			t &^= t >> 63
		case intmodel.Step:
			t = min(max(t, 0), 1)
		case intmodel.Lookup:
			piece, _ := slices.BinarySearch(l.Table.Cuts, t)
			t = l.Table.Intercepts[piece] + l.Table.Slopes[piece]*t
		}
		sums[lane] = t
	}
}

func (p *program) addLeaves(sums [][lanes]int64, source *intmodel.Tree, t *tree) {
	var at [lanes]int32
	values, links := p.values, t.links
	for range t.depth {
		for lane, n := range &at {
			l := &links[n]
			at[lane] = l.next[uint64(int64(l.threshold)-values[l.input][lane])>>63]
		}
	}
	sums = sums[source.First:][:source.Width]
	for lane, n := range &at {
		for j, value := range source.Leaves[int(links[n].leaf)*len(sums):][:len(sums)] {
			sums[j][lane] += int64(value)
		}
	}
}

func (p *program) judge(table, lane int) (class, bin int) {
	head, scores := &p.Heads[table], p.values[len(p.values)-len(p.Layers[len(p.Layers)-1].Units):]
	for _, earlier := range p.Heads[:table] {
		scores = scores[earlier.Scores:]
	}
	scores = scores[:head.Scores]
	if len(scores) == 1 {
		bin, _ = slices.BinarySearch(head.Cuts, scores[0][lane])
		if bin >= head.Negative {
			class = 1
		}
		return class, bin
	}
	for c := range scores {
		if scores[c][lane] > scores[class][lane] {
			class = c
		}
	}
	return class, 0
}
