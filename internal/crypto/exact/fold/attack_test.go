package fold

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
)

// Records 1 and 65 have x = 1 and x = 2, at the same place in their chunks.
func TestForgeries(t *testing.T) {
	one := scalars.One()
	for name, c := range map[string]struct {
		cheat func(*forger)
		want  error
	}{
		"no lie":                             {func(*forger) {}, nil},
		"bits of another number":             {func(f *forger) { f.set(1, 1, 1) }, ErrConstraints},
		"a bit of 2 that adds up":            {func(f *forger) { f.set(65, 2, 0) }, ErrConstraints},
		"a bit of −1 that adds up":           {func(f *forger) { f.set(1, -1, 1) }, ErrConstraints},
		"opposite errors in two chunks":      {func(f *forger) { f.set(1, 0, 1); f.set(65, 1, 0) }, ErrConstraints},
		"opposite errors in one chunk":       {func(f *forger) { f.set(1, 0, 1); f.set(2, 1, 0) }, ErrConstraints},
		"a record after the last":            {func(f *forger) { *f.entry(records, wireHigh) = *one; f.addToCount(0, one) }, ErrConstraints},
		"a record that was not enrolled":     {func(f *forger) { f.set(1, 1, 1); *f.entry(1, wireX) = *group.ScalarFromUint64(3) }, ErrOpening},
		"a false value of Q":                 {func(f *forger) { f.set(1, 1, 1); f.lieUntil = "Q" }, ErrSumcheck},
		"and sides to fit it":                {func(f *forger) { f.set(1, 1, 1); f.lieUntil = "sides" }, ErrSumcheck},
		"and an opening to fit those":        {func(f *forger) { f.set(1, 1, 1); f.lieUntil = "opening" }, ErrOpening},
		"a false count":                      {func(f *forger) { f.addToCount(0, one) }, ErrCounts},
		"and a response to fit it":           {func(f *forger) { f.addToCount(0, one); f.claimMore = *one }, ErrCounts},
		"a count moved to a lane":            {func(f *forger) { f.addToCount(1, one); f.addToCount(0, scalars.Minus(one)) }, ErrCounts},
		"a first half that spoils the count": {func(f *forger) { f.Ciphertexts[2].A.Add(&f.Ciphertexts[2].A, group.Generator()) }, ErrCounts},
		"a false count, with a D to fit": {func(f *forger) {
			f.addToCount(0, one)
			f.changeTotals = func(_ *quadratic, totals []group.Scalar) { totals[2].Add(&totals[2], one) }
		}, ErrConstraints},
	} {
		f := newForger()
		c.cheat(f)
		if err := verify(hashed(), f.Statement, f.prove(hashed())); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// Each of these works for a prover who knows a challenge too soon, and only for one.
func TestForgeriesThatNeedForesight(t *testing.T) {
	for name, cheat := range map[string]func(*forger){
		"T absorbs an error": func(f *forger) {
			f.set(1, 1, 1)
			f.changeCross = func(k int, cross, off *group.Scalar) { cross.MultiplyAdd(foresee("r", uint64(k+1)), off, cross) }
		},
		"the D absorb opposite errors": func(f *forger) {
			f.set(1, 0, 1)
			f.set(65, 1, 0)
			f.changeTotals = func(q *quadratic, totals []group.Scalar) {
				q.weighConstraints(foresee("y", 1), foresee("alpha", 1))
				for k := range totals {
					totals[k] = *f.valueOf(q, nil, only(k))
				}
			}
		},
		"false counts cancel under ρ": func(f *forger) {
			f.addToCount(0, scalars.Minus(foresee("rho", 1)))
			f.addToCount(1, scalars.One())
		},
	} {
		f := newForger()
		cheat(f)
		if err := verify(new(foreseen), f.Statement, f.prove(new(foreseen))); err != nil {
			t.Errorf("%s: the attack should work with foresight: %v", name, err)
		}
		if verify(hashed(), f.Statement, f.prove(hashed())) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

// The argument for soundness rests on this order.
func TestEachChallengeFollowsItsMessages(t *testing.T) {
	s, w := honest()
	want := strings.Fields("mask C ?rho D nonces ?c responses ?y ?alpha T " + strings.Repeat("T ?r ", 3) +
		"Q " + strings.Repeat("sumcheck ?s ", 9) + "sides ?theta " + strings.Repeat("sumcheck ?s ", 8) +
		"opening ?xi " + strings.Repeat("ipa ?x ", 6) + "a")
	var prover, verifier foreseen
	if err := verify(&verifier, s, must(Prove(alone, &prover, s, w))); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(prover.labels, want) || !slices.Equal(verifier.labels, want) {
		t.Errorf("the prover's order is %v, and the verifier's %v", prover.labels, verifier.labels)
	}
}

func TestAConstraintsWeightIsNeverThatOfTheCounts(t *testing.T) {
	f := newForger()
	// With weight 1, the error of bit 0 of record 0 would be 2·(2 − 1), for D to absorb.
	*f.entry(0, wireX) = *group.ScalarFromUint64(2)
	f.Enrolled[0] = f.commitStrip(f.w[0], 0, &f.Blinders[0])
	f.set(0, 2, 0)
	two := group.ScalarFromUint64(2)
	f.addToCount(0, two)
	f.changeTotals = func(_ *quadratic, totals []group.Scalar) { totals[0].Add(&totals[0], two) }
	if err := verify(hashed(), f.Statement, f.prove(hashed())); !errors.Is(err, ErrConstraints) {
		t.Errorf("got %v", err)
	}
}
