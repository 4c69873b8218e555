package rowprover

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// verifyPlainly is the batch's naive twin: three equations, and no weights.
func verifyPlainly(item rowproof.Item) error {
	e, err := rowproof.NewEquations(item)
	if err != nil {
		return err
	}
	sum := func(scalars []group.Scalar, points []group.Point) *group.Point {
		return new(group.Point).MultiScalarMult(scalars, points)
	}
	w, a, b := append(e.W, *rowproof.One), []group.Point{}, []group.Point{}
	for _, c := range append(slices.Concat(e.Ciphertexts, e.Anchors), *e.Mask) {
		a, b = append(a, c.A), append(b, c.B)
	}
	switch {
	case !sum(e.U, e.Commitments).Equal(sum(append(slices.Clip(e.F), e.P, e.Beta), append(rowproof.Generators.Points(len(e.F)), *rowproof.PointJ, *rowproof.PointH))):
		return rowproof.ErrCommitments
	case !sum(w, a).Equal(new(group.Point).ScalarBaseMult(&e.Rho)):
		return rowproof.ErrRandomness
	case !sum(w, b).Equal(sum([]group.Scalar{e.Value, e.Rho}, []group.Point{*rowproof.PointG, e.Key.Point})):
		return rowproof.ErrCounts
	}
	return nil
}

func TestBatchGivesEachReportItsOwnVerdict(t *testing.T) {
	// Small reports of many statements, under two keys, with every kind of flaw.
	var pool []rowproof.Item
	for _, v := range readVectors() {
		if item, err := v.item(); err == nil && len(item.Statement.Bounds) < 20 && (v.Result == "valid" || len(v.Name)%3 == 0) {
			pool = append(pool, item)
		}
	}
	bad := len(pool)
	for seed := range 40 {
		key := []*rowproof.Key{testKey, otherKey}[seed%2]
		pool = append(pool, rapid.Custom(func(t *rapid.T) rowproof.Item {
			s, w := drawTrue(t, key)
			return rowproof.Item{Key: key, Statement: s, Report: prove(t, key, s, w)}
		}).Example(seed))
	}
	want := make([]error, len(pool))
	for i := range pool {
		want[i] = verifyPlainly(pool[i])
	}
	rapid.Check(t, func(t *rapid.T) {
		picks := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(0, bad-1), rapid.IntRange(bad, len(pool)-1)), 0, 12).Draw(t, "picks")
		var items []rowproof.Item
		for _, i := range picks {
			items = append(items, pool[i])
		}
		for k, v := range rowproof.VerifyBatch(items) {
			if fmt.Sprint(v.Err) != fmt.Sprint(want[picks[k]]) {
				t.Fatalf("report %d: got %v, alone %v", k, v.Err, want[picks[k]])
			}
			if v.Err == nil && !bytes.HasPrefix(items[k].Report, v.Ciphertexts[0].AppendTo(nil)) {
				t.Fatalf("report %d got another's ciphertexts", k)
			}
		}
	})
}

func TestProverAgreesWithItsNaiveTwin(t *testing.T) {
	f := sampleForger()
	want := must(f.layout.Split(f.report()))
	_, w := sample()
	p := newProver(f.layout, w.Counts)
	p.s, p.p, p.beta, p.rStar = f.s, f.p, f.beta, f.rStar
	var openings []rowproof.Opening
	for _, r := range f.r {
		openings = append(openings, rowproof.Opening{Randomness: r})
	}
	got := slices.Concat(p.commit(), p.mask(testKey, f.c), p.coefficients(f.c), p.respond(f.c, openings))
	if !bytes.Equal(got, slices.Concat(want.Commitments, want.Mask, want.Q, want.Response)) {
		t.Fatal("the same randomness gives two different proofs")
	}
}

// No hash is known to hit a row number, so this case has no vector.
func TestChallengeAtAPoleIsRefused(t *testing.T) {
	f := sampleForger()
	f.report()
	for x := range f.layout.Rows + 2 {
		err := f.c.EvaluateAt(group.ScalarFromUint64(uint64(x)))
		if errors.Is(err, rowproof.ErrChallenge) != (x >= 1 && x <= f.layout.Rows) {
			t.Errorf("x = %d: got %v", x, err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	forger := sampleForger()
	honest := forger.report()
	f.Add([]byte{}, len(honest))
	f.Add([]byte{1}, len(honest))
	f.Add(honest, len(honest))
	f.Add([]byte{}, 7)
	f.Fuzz(func(t *testing.T, flips []byte, length int) {
		report := make([]byte, uint(length)%uint(2*len(honest)))
		copy(report, honest)
		for i := range min(len(flips), len(report)) {
			report[len(report)-1-i] ^= flips[i]
		}
		_, err := rowproof.Verify(testKey, forger.statement, report)
		if (err == nil) != bytes.Equal(report, honest) || fmt.Sprint(err) != fmt.Sprint(verifyPlainly(forger.item(report))) {
			t.Fatalf("got %v for %x", err, report)
		}
	})
}

func FuzzStatement(f *testing.F) {
	f.Add([]byte{3, 3, 9}, uint8(0), 2, false, int64(-1))
	f.Add([]byte{255}, uint8(40), -1, true, int64(0))
	f.Fuzz(func(t *testing.T, bounds []byte, shift uint8, index int, anchor bool, coefficient int64) {
		s := &rowproof.Statement{Constraints: []rowproof.Constraint{{Terms: []rowproof.Term{{Index: index, Anchor: anchor, Coefficient: coefficient}}}}}
		for _, bound := range bounds[:min(len(bounds), 20)] {
			s.Bounds = append(s.Bounds, uint64(bound)<<shift)
		}
		report, _, proveErr := Prove(testKey, s, Witness{Counts: make([]uint64, len(s.Bounds))})
		_, err := rowproof.Verify(testKey, s, report)
		if !(proveErr == nil && err == nil || errors.Is(proveErr, rowproof.ErrStatement) && errors.Is(err, rowproof.ErrStatement)) {
			t.Fatalf("Prove says %v, and Verify %v", proveErr, err)
		}
	})
}

func TestAFurtherClaimIsCheckedWithTheReport(t *testing.T) {
	s, w := realReport(1000)
	report, openings, err := Prove(testKey, s, w)
	if err != nil {
		t.Fatal(err)
	}
	// claim returns an item whose claim is about the first three ciphertexts, and true until it is changed.
	claim := func(change func(item *rowproof.Item)) rowproof.Item {
		c := &group.Combination{Mask: new(group.Ciphertext), Weights: scalars.Random(3)}
		for j := range c.Weights {
			scalars.AddProduct(&c.Value, &c.Weights[j], group.ScalarFromUint64(openings[j].Count))
			scalars.AddProduct(&c.Randomness, &c.Weights[j], &openings[j].Randomness)
		}
		item := rowproof.Item{Key: testKey, Statement: s, Report: slices.Clone(report), Also: c}
		change(&item)
		return item
	}
	raise := func(x *group.Scalar, by int64) { x.Add(x, group.ScalarFromInt64(by)) }
	cases := []struct {
		want   error
		change func(item *rowproof.Item)
	}{
		{nil, func(*rowproof.Item) {}},
		// These two would cancel if they shared a weight.
		{rowproof.ErrAlso, func(item *rowproof.Item) { raise(&item.Also.Value, 1) }},
		{rowproof.ErrAlso, func(item *rowproof.Item) { raise(&item.Also.Value, -1) }},
		{rowproof.ErrAlso, func(item *rowproof.Item) { item.Also.Mask.A = *rowproof.PointG }},
		// So would the two halves of this one,
		{rowproof.ErrAlso, func(item *rowproof.Item) {
			item.Also.Mask.A, item.Also.Mask.B = *rowproof.PointG, *new(group.Point).Neg(rowproof.PointG)
		}},
		// and the claim's error and that of the report's own proof.
		{rowproof.ErrRandomness, func(item *rowproof.Item) {
			rho := item.Report[len(report)-group.ScalarSize:]
			raised := must(group.DecodeScalar(rho))
			raise(raised, 1)
			copy(rho, raised.Bytes())
			raise(&item.Also.Randomness, -1)
		}},
		{rowproof.ErrStatement, func(item *rowproof.Item) { item.Also.Weights = make([]group.Scalar, len(s.Bounds)+1) }},
	}
	var items []rowproof.Item
	for _, c := range cases {
		items = append(items, claim(c.change))
	}
	for i, v := range rowproof.VerifyBatch(items) {
		alone := rowproof.VerifyBatch(items[i : i+1])[0]
		if want := cases[i].want; !errors.Is(v.Err, want) || !errors.Is(alone.Err, want) || (v.Ciphertexts != nil) != (want == nil) {
			t.Errorf("case %d gives %v in a batch and %v alone, and should give %v", i, v.Err, alone.Err, want)
		}
	}
	if v := rowproof.VerifyBatch(items[1:3]); v[0].Err == nil || v[1].Err == nil {
		t.Error("two false claims cancelled")
	}
}
