package pedersenprover

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

func TestCommitIsTheWeightedSum(t *testing.T) {
	vector, blinder := scalars.Random(128), group.RandomScalar()
	vector[0] = *scalars.Minus(scalars.One()) // the only kind with the top bit set
	want := new(group.Point).VarTimeMultiScalarMult(append(vector, *blinder), append(pedersen.Generators(128), *pedersen.H))
	if !Commit(scalars.LimbsOf(vector), ScalarBits, blinder).Equal(want) {
		t.Error("the commitment is not Σ v·g + β·H")
	}
}

func TestErrorsCannotCancel(t *testing.T) {
	first, second := errors.New("first"), errors.New("second")
	off := func(by int64, failure error) *pedersen.Equation {
		e := &pedersen.Equation{Failure: failure}
		e.Add(group.ScalarFromInt64(by-1), &pedersen.Generators(2)[0])
		e.Add(group.ScalarFromInt64(-2), &pedersen.Generators(2)[1])
		e.SetGenerators(scalars.One(), []group.Scalar{*group.ScalarFromInt64(2)})
		return e
	}
	got := pedersen.Check([][]*pedersen.Equation{
		{off(0, first), off(0, second)},
		{off(1, first), off(-1, second)}, // within a proof
		{off(0, first), off(5, second)},  // and between two
		nil,
		{off(0, first), off(-5, second)},
	})
	if want := []error{nil, first, second, nil, second}; !slices.Equal(got, want) {
		t.Errorf("the verdicts are %v", got)
	}

	wide := &pedersen.Equation{Failure: first}
	wide.AddAll(scalars.Minus(scalars.One()), slices.Repeat([]group.Scalar{*scalars.One()}, 4), pedersen.Generators(4))
	wide.SetGenerators(scalars.One(), []group.Scalar{*scalars.One(), *scalars.One()})
	for _, by := range [][2]int64{{0, 0}, {0, 1}, {1, 0}, {5, -5}} { // and between batches of any widths
		var left pedersen.Remainder
		for _, e := range []*pedersen.Equation{off(by[0], first), wide, off(by[1], first)} {
			left.Add(pedersen.Begin([][]*pedersen.Equation{nil, {e}}))
		}
		left.Add(pedersen.Begin(nil))
		if left.Holds() != (by == [2]int64{}) {
			t.Errorf("a sum of remainders has the wrong verdict on errors of %v", by)
		}
	}
}

// The sizes lie on both sides of the one at which it stops using buckets.
func TestACommitmentFromATableIsTheSameByEitherMethod(t *testing.T) {
	const length = 512
	for _, size := range []int{1, 128, 224, 225, length, length + 1} {
		table, blinders, indices, vector := scalars.Random(size), scalars.Random(1), make([]uint16, length-3), make([]group.Scalar, length-3)
		for i := range indices {
			indices[i], vector[i] = uint16(i*i%size), table[i*i%size]
		}
		if got := CommitFromTable([][]uint16{indices}, length, table, blinders); !got[0].Equal(Commit(scalars.LimbsOf(vector), ScalarBits, &blinders[0])) {
			t.Errorf("a table of %d gives another commitment", size)
		}
	}
}

// Such a processor takes five times as long without them.
func TestWithoutAnAcceleratorALargeTableKeepsItsBuckets(t *testing.T) {
	const table, length = 48 * 24, 4096
	if !usesBuckets(table, length, false) || usesBuckets(table, length, true) || usesBuckets(length+1, length, false) {
		t.Error("it picks the slower method")
	}
}
