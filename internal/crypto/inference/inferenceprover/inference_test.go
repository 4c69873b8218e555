package inferenceprover

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

func TestHonestProofsPass(t *testing.T) {
	for _, s := range []scene{
		{records: 1},
		{records: 1, front: true},
		{records: 2, front: true, strides: inference.Strides{Front: 5, Rest: 9}},
		{records: 64, rows: 1, outcomes: 1},
		{records: 129, strides: inference.Strides{Front: inference.MaxStride, Rest: inference.MaxStride}},
		{records: 1024, front: true, strides: inference.Strides{Front: 1, Rest: 7}},
		{records: 3001, front: true},
		{records: 5003, strides: inference.Strides{Front: 64, Rest: 64}, spare: 3000},
		{records: 300, rows: 40, outcomes: 64, front: true, strides: inference.Strides{Front: 2, Rest: 16}},
		{records: 20, features: make([]intmodel.Range, 3)},
	} {
		t.Run(fmt.Sprint(s.records, s.strides), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, s)
			c := must(f.set.Commit(t.Context(), f.Subject, 3))
			if !slices.Equal(c.Outcomes(), f.outcomes()) {
				t.Fatal("the commitment's outcomes are not the model's")
			}
			statement, randomness := f.statement(f.count(c.Outcomes()), [32]byte{1})
			proof := must(ProveUnchecked(On(t.Context(), 3), statement, c, randomness))

			// A verifier has only bytes.
			statement.Enrolment = must(inference.ParseEnrolment(f.schema, s.records, f.Enrolment.Bytes()))
			if err := inference.Verify(statement, proof); err != nil {
				t.Fatal(err)
			}
			if must(inference.Digest(statement.Subject, proof)) != c.Digest() {
				t.Error("the proof's digest is not the commitment's")
			}
			if size := must(f.Model.Size(s.records, f.Strides, inference.Padded)); size.Bytes != len(proof) {
				t.Errorf("the proof has %d bytes, and was to have %d", len(proof), size.Bytes)
			}
			if size := must(f.schema.EnrolmentSize(s.records)); size != len(f.Enrolment.Bytes()) {
				t.Errorf("the enrolment has %d bytes, and was to have %d", len(f.Enrolment.Bytes()), size)
			}
		})
	}
}

func TestARestartRepeatsTheCommitmentAndNothingElse(t *testing.T) {
	s := scene{front: true, strides: inference.Strides{Front: 2, Rest: 8}}
	before, after := newFixture(t, s), newFixture(t, s)
	if !bytes.Equal(before.Enrolment.Bytes(), after.Enrolment.Bytes()) {
		t.Fatal("the enrolment changed")
	}
	statement, randomness := before.statement(before.count(before.outcomes()), [32]byte{1})
	first := must(Prove(t.Context(), statement, must(before.set.Commit(t.Context(), before.Subject, 1)), randomness, 1))
	second := must(Prove(t.Context(), statement, must(after.set.Commit(t.Context(), after.Subject, 4)), randomness, 4))
	size := before.set.CommitmentSize()
	if !bytes.Equal(first[:size], second[:size]) {
		t.Fatal("the commitment changed")
	}
	for at := size; at < len(first); at += 32 {
		if bytes.Equal(first[at:at+32], second[at:at+32]) {
			t.Errorf("both proofs have the same value at byte %d", at)
		}
	}
}

// If one page's blinder served twice, the difference would show where the outcomes differ.
func TestOtherOutcomesOrAnotherTallyGetOtherBlinders(t *testing.T) {
	f := newFixture(t, scene{records: 600})
	outcomes, other := f.outcomes(), f.Subject
	first := must(f.set.CommitTo(t.Context(), f.Subject, outcomes, 1))
	other.Context = []byte("another tally")
	second := must(f.set.CommitTo(t.Context(), other, outcomes, 1))
	outcomes[0] = (outcomes[0] + 1) % 3
	third := must(f.set.CommitTo(t.Context(), f.Subject, outcomes, 1))
	for k := range first.blinders {
		if first.blinders[k].Equal(&second.blinders[k]) == 1 || first.blinders[k].Equal(&third.blinders[k]) == 1 {
			t.Errorf("page %d has the same blinder twice", k)
		}
	}
}

func TestAProverSendsNoFalseProof(t *testing.T) {
	f := newFixture(t, scene{})
	c, counts := must(f.set.Commit(t.Context(), f.Subject, 1)), f.count(f.outcomes())
	good, randomness := f.statement(counts, [32]byte{})
	other := *good
	other.Context = []byte("another tally")
	counts[0]++
	miscounted, itsRandomness := f.statement(counts, [32]byte{})
	for name, err := range map[string]error{
		"a false count":         second(Prove(t.Context(), miscounted, c, itsRandomness, 1)),
		"other randomness":      second(Prove(t.Context(), good, c, itsRandomness, 1)),
		"too little randomness": second(Prove(t.Context(), good, c, randomness[1:], 1)),
		"another subject":       second(Prove(t.Context(), &other, c, randomness, 1)),
		"another's enrolment":   second(newFixture(t, scene{records: 9}).set.Commit(t.Context(), f.Subject, 1)),
		"no such outcome":       second(f.set.CommitTo(t.Context(), f.Subject, slices.Repeat([]uint16{3}, len(f.rows)), 1)),
	} {
		if !errors.Is(err, ErrWitness) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Prove(ended, good, c, randomness, 2); !errors.Is(err, context.Canceled) {
		t.Errorf("after the context ended: got %v", err)
	}
}

func second[T any](_ T, err error) error { return err }

func TestEnrolRefusesRecordsThatDoNotFit(t *testing.T) {
	schema := inference.Schema{Features: []intmodel.Range{{Min: 0, Max: 5}}, Rows: []int{2}, Rare: []int{1}, FrontPPM: inference.Million / 4}
	for _, c := range []struct {
		features []int32
		rows     []int
		want     error
	}{
		{[]int32{0, 5, 0, 0}, []int{0, 0, 0, 1}, nil},
		{[]int32{0, 6, 0, 0}, []int{0, 0, 0, 1}, ErrWitness},
		{[]int32{0, -1, 0, 0}, []int{0, 0, 0, 1}, ErrWitness},
		{[]int32{0, 0, 0}, []int{0, 0, 0, 1}, ErrWitness},
		{[]int32{0, 0, 0, 0}, []int{0, 0, 0, 2}, ErrWitness},
		{[]int32{0, 0, 0, 0}, []int{0, 0, 1, 1}, ErrFront},
		{nil, nil, inference.ErrStatement},
	} {
		if _, err := Enrol(t.Context(), nil, schema, nil, c.features, c.rows, [32]byte{}, 1); !errors.Is(err, c.want) {
			t.Errorf("%v with rows %v: got %v, want %v", c.features, c.rows, err, c.want)
		}
	}
}

func TestNoProofIsMadeInAnOldFormat(t *testing.T) {
	f := newFixture(t, scene{})
	c := must(f.set.Commit(t.Context(), f.Subject, 1))
	s, randomness := f.statement(f.count(c.Outcomes()), [32]byte{})
	s.Format = inference.Masked
	if _, err := Prove(t.Context(), s, c, randomness, 1); !errors.Is(err, inference.ErrStatement) {
		t.Errorf("got %v", err)
	}
}
