package intmodel

// Evaluator runs a model on one record at a time. No branch or address depends
// on a feature. It is not safe for concurrent use.
type Evaluator struct {
	// These hold the last record's working: each hidden unit's sum before its
	// ReLU, the scores, and for each node of each tree 1 if it was reached, or 0.
	Sums, Scores []int64
	Reached      [][]int64

	model           *Model
	inputs, outputs []int64
}

// Evaluator returns an evaluator for m, which must be valid.
func (m *Model) Evaluator() *Evaluator {
	e := &Evaluator{
		model: m, Sums: make([]int64, len(m.Hidden)), Scores: make([]int64, len(m.Output)),
		inputs: make([]int64, len(m.Features)), outputs: make([]int64, len(m.Hidden)),
	}
	for _, tree := range m.Trees {
		e.Reached = append(e.Reached, make([]int64, len(tree)))
	}
	return e
}

// Outcome returns the outcome of a record, whose features must be in range.
func (e *Evaluator) Outcome(features []int32) int {
	m, inputs := e.model, e.inputs
	for f := range inputs {
		inputs[f] = int64(features[f])
	}
	if len(m.Hidden) > 0 {
		for j := range m.Hidden {
			sum := m.Hidden[j].sum(inputs)
			e.Sums[j], e.outputs[j] = sum, (sum&^(sum>>63))>>m.Shift
		}
		inputs = e.outputs
	}
	for c := range m.Output {
		e.Scores[c] = m.Output[c].sum(inputs)
	}
	for t, tree := range m.Trees {
		e.visit(tree, e.Reached[t], 0, 1)
	}
	if len(m.Cuts) > 0 {
		return bin(e.Scores[0], m.Cuts)
	}
	return winner(e.Scores)
}

// sum may wrap on the way, which changes nothing, since the result fits.
func (u *Unit) sum(inputs []int64) int64 {
	sum := u.Bias
	inputs = inputs[:len(u.Weights)]
	for i, w := range u.Weights {
		sum += w * inputs[i]
	}
	return sum
}

// visit walks all of the subtree at n, reached or not, and returns where it ends.
func (e *Evaluator) visit(tree Tree, marks []int64, n int, reached int64) int {
	marks[n] = reached
	node := &tree[n]
	if node.IsLeaf() {
		for c, v := range node.Values {
			e.Scores[c] += reached * v
		}
		return n + 1
	}
	right := reached & above(e.inputs[node.Feature], int64(node.Threshold))
	return e.visit(tree, marks, e.visit(tree, marks, n+1, reached-right), right)
}

func bin(score int64, cuts []int64) int {
	var passed int64
	for _, cut := range cuts {
		passed += above(score, cut)
	}
	return int(passed)
}

func winner(scores []int64) int {
	best, at := scores[0], int64(0)
	for c, score := range scores {
		better := above(score, best)
		best += better * (score - best)
		at += better * (int64(c) - at)
	}
	return int(at)
}

// above returns 1 if a > b, and else 0.
func above(a, b int64) int64 { return int64(uint64(b-a) >> 63) }

// Cost estimates the nanoseconds that one core takes to evaluate one record.
func (m *Model) Cost() int {
	return 20 + len(m.Hidden)*len(m.Features) + len(m.Output)*max(len(m.Hidden), len(m.Features)) + 40*len(m.Trees)
}
