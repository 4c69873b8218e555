package inference

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
)

// kinds has a small model of each kind.
var kinds = map[string]shape{
	"logistic":      {features: 2, classes: 2, bins: 4},
	"linear":        {features: 2, classes: 3},
	"network":       {features: 2, classes: 3, hidden: 2},
	"binary forest": {features: 2, classes: 2, bins: 2, trees: 2, depth: 2},
}

func TestTrueStatementsPass(t *testing.T) {
	for name, kind := range kinds {
		t.Run(name, func(t *testing.T) {
			h := newHospital(t, kind, 2, 150, 27)
			proof := h.prove(t, 3)
			if size, err := h.ProofSize(); err != nil || size != len(proof) {
				t.Errorf("a proof of %d bytes should have %d: %v", len(proof), size, err)
			}
			if err := Verify(h.Statement, proof); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestEdgesOfTheLayout(t *testing.T) {
	for _, c := range []struct{ records, lanes int }{{1, 0}, {1, 3}, {64, 1}, {65, 65}, {192, 32}, {300, 101}} {
		h := newHospital(t, kinds["logistic"], 1, c.records, 12+c.lanes)
		h.prove(t, 1)
		h.enrolment().prove(t, 2)
	}
}

func TestAProofIsForOneStatement(t *testing.T) {
	honest := newHospital(t, kinds["logistic"], 2, 70, 22)
	proof := honest.prove(t, 1)
	swap := func(b []byte, size int) []byte { return slices.Concat(b[size:2*size], b[:size], b[2*size:]) }
	for name, change := range map[string]func(s *Statement){
		"context":     func(s *Statement) { s.Context = []byte("another tally") },
		"records":     func(s *Statement) { s.Records-- },
		"commitment":  func(s *Statement) { s.Commitment = swap(s.Commitment, 32) },
		"ciphertexts": func(s *Statement) { s.Ciphertexts = swap(s.Ciphertexts, 64) },
		"key":         func(s *Statement) { s.Key = [32]byte(group.Generator().Bytes()) },
		"classes":     func(s *Statement) { s.Schema.RowClasses = []int{0, 1, 1, 0} },
		"lanes":       func(s *Statement) { s.Counts, s.Lanes = s.Counts[:len(s.Counts)-1], s.Lanes+1 },
		"rows":        func(s *Statement) { s.Counts = slices.Clone(s.Counts); s.Counts[4].Rows = []int{1} },
		"outcomes":    func(s *Statement) { s.Counts = slices.Clone(s.Counts); s.Counts[4].Outcomes = []int{1} },
		"model":       func(s *Statement) { m := *s.Model; m.Cuts = []int64{m.Cuts[0], 1, m.Cuts[2]}; s.Model = &m },
	} {
		h := honest.clone()
		change(h.Statement)
		if err := Verify(h.Statement, proof); !errors.Is(err, ErrSumcheck) {
			t.Errorf("%s: got %v", name, err)
		}
		if h.transcript().Challenge("").Equal(honest.transcript().Challenge("")) == 1 {
			t.Errorf("%s: not in the transcript", name)
		}
	}
}

func TestBadStatementsAreRefused(t *testing.T) {
	honest := newHospital(t, kinds["logistic"], 1, 10, 14)
	count := func(rows, outcomes []int) func(*Statement) {
		return func(s *Statement) { s.Counts = append([]Count{{Rows: rows, Outcomes: outcomes}}, s.Counts[1:]...) }
	}
	for name, change := range map[string]func(s *Statement){
		"no records":               func(s *Statement) { s.Records = 0 },
		"too many records":         func(s *Statement) { s.Records = MaxRecords + 1 },
		"no rows":                  func(s *Statement) { s.Schema.RowClasses = nil },
		"too many rows":            func(s *Statement) { s.Schema.RowClasses = make([]int, 1023) },
		"a negative class":         func(s *Statement) { s.Schema.RowClasses = []int{0, -1} },
		"a class the model lacks":  func(s *Statement) { s.Schema.RowClasses = []int{0, 2} },
		"other ranges":             func(s *Statement) { s.Schema.Features = []intmodel.Range{{Max: 1}, {Max: 1}} },
		"an invalid model":         func(s *Statement) { s.Model = &intmodel.Model{Features: s.Schema.Features} },
		"negative lanes":           func(s *Statement) { s.Lanes = -1 },
		"too many lanes":           func(s *Statement) { s.Lanes = MaxCiphertexts },
		"lanes in an enrolment":    func(s *Statement) { s.Model, s.Counts = nil, nil },
		"outcomes in an enrolment": func(s *Statement) { s.Model, s.Lanes = nil, 0 },
		"a row twice":              count([]int{0, 0}, nil),
		"no such row":              count([]int{2}, nil),
		"a negative outcome":       count(nil, []int{-1}),
		"no such outcome":          count(nil, []int{4}),
		"no key":                   func(s *Statement) { s.Key = [32]byte{} },
		"a malformed key":          func(s *Statement) { s.Key = [32]byte(vectors.NoPoint) },
	} {
		h := honest.clone()
		change(h.Statement)
		if err := Verify(h.Statement, nil); !errors.Is(err, ErrStatement) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestALargeModelIsNotProvable(t *testing.T) {
	m := shape{features: 2, classes: 2, bins: 2, trees: 60, depth: 6}.model(rand.New(rand.NewPCG(1, 1)))
	m.Trees = slices.Repeat(m.Trees, 2)
	schema := Schema{m.Features, []int{0, 1}}
	if m.Validate() != nil || Provable(schema, m) == nil || Cost(schema, m) != 0 {
		t.Error("it should be valid, and too large")
	}
	if m.Trees = m.Trees[:10]; Provable(schema, m) != nil || Cost(schema, m) == 0 {
		t.Error("ten trees should be provable")
	}
}

func TestAnEnrolmentNeedsNoKey(t *testing.T) {
	h := newHospital(t, kinds["logistic"], 1, 10, 0)
	h.Statement = &Statement{Schema: h.Schema, Records: h.Records, Commitment: h.Commitment}
	h.randomness = nil
	h.prove(t, 1)
}

func TestNoProofOfAFalseStatementLeaves(t *testing.T) {
	honest := newHospital(t, kinds["logistic"], 1, 10, 14)
	for name, change := range map[string]func(h *hospital){
		"false counts":     func(h *hospital) { h.encrypt(make([]uint64, 14)) },
		"short randomness": func(h *hospital) { h.randomness = h.randomness[1:] },
		"another test set": func(h *hospital) { h.set = newHospital(t, kinds["logistic"], 1, 11, 0).set },
	} {
		h := honest.clone()
		change(h)
		if proof, err := Prove(t.Context(), h.Statement, h.set, h.randomness, 1); proof != nil || err != ErrWitness {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestCommit(t *testing.T) {
	schema := Schema{[]intmodel.Range{{Min: -1, Max: 5}}, []int{0, 1}}
	commit := func(context string, feature int32, row int, seed byte) ([]byte, error) {
		features, rows := make([]int32, 65), make([]int, 65)
		features[64], rows[64] = feature, row
		set, err := Commit(t.Context(), schema, []byte(context), features, rows, [32]byte{seed}, 2)
		if err != nil {
			return nil, err
		}
		return set.Commitment()[:32], nil // the chunk that is the same in all
	}
	first, _ := commit("a", 5, 1, 1)
	if again, _ := commit("a", 5, 1, 1); !bytes.Equal(first, again) {
		t.Error("the same arguments gave another commitment")
	}
	differs := func(other []byte, err error) bool { return err == nil && !bytes.Equal(first, other) }
	if !differs(commit("b", 5, 1, 1)) || !differs(commit("a", 4, 1, 1)) || !differs(commit("a", 5, 0, 1)) || !differs(commit("a", 5, 1, 2)) {
		t.Error("a blinder does not depend on the context, every record and the seed")
	}
	refused := func(_ []byte, err error) bool { return err == ErrWitness }
	if !refused(commit("a", 6, 1, 1)) || !refused(commit("a", -2, 1, 1)) || !refused(commit("a", 0, 2, 1)) || !refused(commit("a", 0, -1, 1)) {
		t.Error("a record out of range was committed")
	}
}

// countdown is a context that ends after it has been asked a number of times.
type countdown struct {
	context.Context
	left atomic.Int64
}

func (c *countdown) Err() error {
	if c.left.Add(-1) < 0 {
		return context.Canceled
	}
	return nil
}

func TestAProverStopsWheneverItIsCancelled(t *testing.T) {
	h := newHospital(t, shape{features: 1, classes: 2, bins: 2}, 1, 65, 0)
	ctx := &countdown{Context: t.Context()}
	prove := func(asks int64) ([]byte, error) {
		ctx.left.Store(asks)
		return Prove(ctx, h.Statement, h.set, h.randomness, 1)
	}
	const plenty = 1 << 30
	if _, err := prove(plenty); err != nil {
		t.Fatal(err)
	}
	total := plenty - ctx.left.Load()
	for asks := total - 1; asks >= 0; asks -= total / 12 {
		if proof, err := prove(asks); proof != nil || err != context.Canceled {
			t.Fatalf("cancelled at %d of %d: got %v", asks, total, err)
		}
	}
}
