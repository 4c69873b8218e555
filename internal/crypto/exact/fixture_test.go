package inference

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// shape describes a random model on features of 16 bits.
type shape struct {
	features, classes, bins int
	hidden                  int
	trees, depth            int
}

func (s shape) model(random *rand.Rand) *intmodel.Model {
	m := &intmodel.Model{Features: slices.Repeat([]intmodel.Range{{Min: -1 << 15, Max: 1<<15 - 1}}, s.features)}
	weights := func(n int) (w []int64) {
		for range n {
			w = append(w, random.Int64N(1<<17)-1<<16)
		}
		return w
	}
	inputs, scores, spread := s.features, s.classes, int64(1<<32)
	if s.classes == 2 {
		scores = 1
	}
	for range s.hidden {
		m.Hidden = append(m.Hidden, intmodel.Unit{Weights: weights(s.features), Bias: weights(1)[0] << 10})
		inputs, m.Shift, spread = s.hidden, 16, 1<<33
	}
	var grow func(depth int) intmodel.Tree
	grow = func(depth int) intmodel.Tree {
		if depth == 0 {
			return intmodel.Tree{{Values: weights(scores)}}
		}
		split := intmodel.Node{Feature: random.IntN(s.features), Threshold: int32(weights(1)[0] / 2)}
		return slices.Concat(intmodel.Tree{split}, grow(depth-1), grow(depth-1))
	}
	for range s.trees {
		m.Trees, inputs, spread = append(m.Trees, grow(s.depth)), 0, 1<<17
	}
	for range scores {
		m.Output = append(m.Output, intmodel.Unit{Weights: weights(inputs), Bias: weights(1)[0]})
	}
	for bin := int64(1); bin < int64(s.bins); bin++ {
		m.Cuts = append(m.Cuts, 2*spread*bin/int64(s.bins)-spread)
	}
	return m
}

// hospital has records with two strata, and a statement about them.
type hospital struct {
	*Statement
	set        *TestSet
	key        *group.Table
	randomness []group.Scalar
}

// newHospital counts the matrix and the histogram, fills up the ciphertexts with
// lanes, and encrypts the true counts.
func newHospital(tb testing.TB, s shape, strata, records, ciphertexts int) *hospital {
	tb.Helper()
	random := rand.New(rand.NewPCG(uint64(records), 1))
	m := s.model(random)
	schema := Schema{Features: m.Features}
	for row := range strata * s.classes {
		schema.RowClasses = append(schema.RowClasses, row%s.classes)
	}
	features, rows := make([]int32, records*s.features), make([]int, records)
	for i := range features {
		features[i] = int32(int16(random.Uint32()))
	}
	for i := range rows {
		rows[i] = random.IntN(len(schema.RowClasses))
	}
	set, err := Commit(tb.Context(), schema, []byte("enrolment"), features, rows, [32]byte{1}, 4)
	if err != nil {
		tb.Fatal(err)
	}
	key := new(group.Point).ScalarBaseMult(group.RandomScalar())
	h := &hospital{set: set, key: group.NewTable(key), Statement: &Statement{
		Context: []byte("tally"), Schema: schema, Records: records, Commitment: set.Commitment(),
		Model: m, Counts: countsFor(schema, m), Key: [32]byte(key.Bytes()),
	}}
	h.Lanes = max(ciphertexts-len(h.Counts), 0)
	h.encrypt(h.count(h.outcomes(m), rows))
	return h
}

// countsFor lists the matrix over all strata, and then a histogram for each row.
func countsFor(schema Schema, m *intmodel.Model) (counts []Count) {
	classes := m.Classes()
	for cell := range classes * classes {
		var count Count
		for row, class := range schema.RowClasses {
			if class == cell/classes {
				count.Rows = append(count.Rows, row)
			}
		}
		for o := range m.Outcomes() {
			if m.Class(o) == cell%classes {
				count.Outcomes = append(count.Outcomes, o)
			}
		}
		counts = append(counts, count)
	}
	for cell := 0; classes == 2 && cell < len(schema.RowClasses)*m.Outcomes(); cell++ {
		counts = append(counts, Count{Rows: []int{cell / m.Outcomes()}, Outcomes: []int{cell % m.Outcomes()}})
	}
	return counts
}

func (h *hospital) outcomes(m *intmodel.Model) []int {
	e, outcomes := m.Evaluator(), make([]int, h.Records)
	for i := range outcomes {
		outcomes[i] = e.Outcome(h.set.record(i))
	}
	return outcomes
}

// count is the plain meaning of a statement's counts and lanes. It leaves out
// records whose outcome is negative.
func (h *hospital) count(outcomes, rows []int) []uint64 {
	counts := make([]uint64, len(h.Counts)+h.Lanes)
	for i, o := range outcomes {
		for j, c := range h.Counts {
			if slices.Contains(c.Rows, rows[i]) && (h.Model == nil || slices.Contains(c.Outcomes, o)) {
				counts[j]++
			}
		}
		if h.Lanes > 0 && o >= 0 && h.Model.Class(o) == h.Schema.RowClasses[rows[i]] {
			counts[len(h.Counts)+i%h.Lanes]++
		}
	}
	return counts
}

func (h *hospital) encrypt(counts []uint64) {
	h.randomness = nil
	for range counts {
		h.randomness = append(h.randomness, *group.RandomScalar())
	}
	h.Ciphertexts = group.AppendCiphertexts(nil, group.Encrypt(h.key, counts, h.randomness))
}

// clone returns a hospital whose statement's fields can be replaced.
func (h *hospital) clone() *hospital {
	other, s := *h, *h.Statement
	other.Statement = &s
	return &other
}

// enrolment returns the hospital with the statement that counts each row.
func (h *hospital) enrolment() *hospital {
	e := h.clone()
	e.Model, e.Counts, e.Lanes = nil, nil, 0
	for row := range e.Schema.RowClasses {
		e.Counts = append(e.Counts, Count{Rows: []int{row}})
	}
	e.encrypt(e.count(make([]int, e.Records), e.set.rows))
	return e
}

func (h *hospital) prove(tb testing.TB, workers int) []byte {
	tb.Helper()
	proof, err := Prove(tb.Context(), h.Statement, h.set, h.randomness, workers)
	if err != nil {
		tb.Fatal(err)
	}
	return proof
}
