package rowprover

import (
	"bytes"
	"errors"
	"math/big"
	"math/bits"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
)

// Each test carries out one attack on the proof of docs/reference/protocol/row-proof.md:
// first against a careless verifier or prover, where it must work, then against ours.

func (f *forger) item(report []byte) rowproof.Item {
	return rowproof.Item{Key: f.key, Statement: f.statement, Report: report}
}

func expect(t *testing.T, item rowproof.Item, want error) {
	t.Helper()
	if _, err := rowproof.Verify(item.Key, item.Statement, item.Report); !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func expectCarelessPass(t *testing.T, e *rowproof.Equations, count group.Scalar) {
	t.Helper()
	if err := e.FirstFailure(); err != nil || !decryptsTo(&e.Ciphertexts[0], &count) {
		t.Fatalf("the attack should work against the careless verifier: %v", err)
	}
}

// foreseeableWeights depend on a report's challenge x, which is fixed before ρ.
func foreseeableWeights(u []group.Scalar) rowproof.Weights {
	return rowproof.Weights{u[1], u[2], u[3]}
}

// collude returns a report with a count of a billion, and an accomplice's. Each
// shifts its ρ, so that under foreseeable weights all their errors cancel.
func collude() [2]rowproof.Item {
	cheat, accomplice := sampleForger(), sampleForger()
	accomplice.statement.Context = []byte("hospital 8, tally 1")
	cheat.m[0] = scalar(billion)
	a, b := cheat.report(), accomplice.report()
	za, zb := foreseeableWeights(cheat.c.U), foreseeableWeights(accomplice.c.U)
	excess := times(za[2], times(cheat.c.W[0], scalar(billion-100)))
	ratio := over(za[2], zb[2])
	shift := over(excess, minus(za[1], times(zb[1], ratio)))
	addToScalar(a, -1, shift)
	addToScalar(b, -1, times(scalar(-1), times(shift, ratio)))
	return [2]rowproof.Item{cheat.item(a), accomplice.item(b)}
}

func TestAttackForeseeableBatchWeights(t *testing.T) {
	items := collude()
	var careless []rowproof.Weighted
	for _, item := range items {
		e := must(rowproof.NewEquations(item))
		careless = append(careless, rowproof.Weighted{Equations: e, Z: foreseeableWeights(e.U)})
	}
	if !rowproof.Residue(careless).IsIdentity() || !decryptsTo(&careless[0].Ciphertexts[0], group.ScalarFromUint64(billion)) {
		t.Fatal("the attack should work against foreseeable weights")
	}
	for _, v := range rowproof.VerifyBatch(items[:]) {
		if !errors.Is(v.Err, rowproof.ErrRandomness) {
			t.Fatalf("got %v", v.Err)
		}
	}
}

// Errors that cancel when two reports, or two equations of one, share a weight.
func TestAttackSharedBatchWeights(t *testing.T) {
	f := sampleForger()
	up, down := f.report(), f.report()
	addToScalar(up, -1, scalar(1))
	addToScalar(down, -1, scalar(-1))
	f.rewrite = func(part string, b []byte) {
		if part == "mask" {
			addToPoint(b, 0, scalar(1), rowproof.PointG)
			addToPoint(b, 1, scalar(-1), rowproof.PointG)
		}
	}
	for _, items := range [][]rowproof.Item{{f.item(up), f.item(down)}, {f.item(f.report())}} {
		var careless []rowproof.Weighted
		for _, item := range items {
			careless = append(careless, rowproof.Weighted{Equations: must(rowproof.NewEquations(item)), Z: rowproof.Weights{*rowproof.One, *rowproof.One, *rowproof.One}})
		}
		if !rowproof.Residue(careless).IsIdentity() {
			t.Fatal("the attack should work against shared weights")
		}
		for _, v := range rowproof.VerifyBatch(items) {
			if v.Err == nil {
				t.Fatal("errors cancelled in our batch")
			}
		}
	}
}

// poleError is what a billion in the lowest bit of count 0 adds to the verifier's
// Σ y_c f_c (f_c − U): the double pole that no q can cancel.
func (f *forger) poleError() group.Scalar {
	at := f.layout.Places[0]
	u := f.c.U[at.Row]
	return times(f.c.Y[f.layout.Slots[at.Slot].First], times(times(u, u), scalar(billion*(billion-1))))
}

// forgeLate makes a report with a count of a billion, and changes one part after
// the challenges are known, so that the equations hold under those challenges.
func forgeLate(part string) (*forger, []byte) {
	f := sampleForger()
	switch part {
	case "commitments", "q":
		f.stuff(0, scalar(billion))
	case "mask":
		f.m[0] = scalar(billion)
	}
	report := f.report()
	parts, excess := must(f.layout.Split(report)), times(f.c.W[0], scalar(100-billion))
	switch part {
	case "ciphertexts":
		addToPoint(parts.Ciphertexts, 1, scalar(billion-100), rowproof.PointG)
		addToPoint(parts.Ciphertexts, 3, over(excess, f.c.W[1]), rowproof.PointG)
	case "commitments":
		addToPoint(parts.Commitments, 0, times(scalar(-1), f.poleError()), rowproof.PointJ)
	case "mask":
		addToPoint(parts.Mask, 1, excess, rowproof.PointG)
	case "q":
		addToScalar(parts.Q, 0, f.poleError())
	}
	return f, report
}

var hashedParts = []string{"ciphertexts", "commitments", "mask", "q"}

func TestAttackPartLeftOutOfTheHash(t *testing.T) {
	for _, part := range hashedParts {
		t.Run(part, func(t *testing.T) {
			f, report := forgeLate(part)
			// A verifier that does not hash the part keeps the earlier challenges.
			careless := must(rowproof.NewEquations(f.item(report)))
			careless.Derive(f.c, must(rowproof.DecodeScalars(must(f.layout.Split(report)).Q)))
			expectCarelessPass(t, careless, scalar(billion))
			expect(t, f.item(report), rowproof.ErrCommitments)
		})
	}
}

// Copying a whole report takes no secret, so only the context stands in the way.
func TestAttackContextWithoutTheProver(t *testing.T) {
	victim, w := sample()
	copier := *victim
	victim.Context, copier.Context = []byte("tally 1"), []byte("tally 1")
	expect(t, rowproof.Item{Key: testKey, Statement: &copier, Report: prove(t, testKey, victim, w)}, nil)

	victim.Context, copier.Context = []byte("hospital 7, tally 1"), []byte("hospital 8, tally 1")
	expect(t, rowproof.Item{Key: testKey, Statement: &copier, Report: prove(t, testKey, victim, w)}, rowproof.ErrCommitments)
}

// The other two equations never look at A_j, and adding G to it takes the secret
// key off the count.
func TestAttackRandomnessEquationLeftOut(t *testing.T) {
	f := sampleForger()
	f.rewrite = func(part string, b []byte) {
		if part == "ciphertexts" {
			addToPoint(b, 0, scalar(1), rowproof.PointG)
		}
	}
	item := f.item(f.report())
	careless := rowproof.Weighted{Equations: must(rowproof.NewEquations(item)), Z: rowproof.Weights{0: *group.RandomWeight(), 2: *group.RandomWeight()}}
	if !rowproof.Residue([]rowproof.Weighted{careless}).IsIdentity() || decryptsTo(&careless.Ciphertexts[0], &f.m[0]) {
		t.Fatal("the attack should work against a verifier of two equations")
	}
	expect(t, item, rowproof.ErrRandomness)
}

// forgeWithEqualGenerators moves the double pole from J to H.
func forgeWithEqualGenerators() rowproof.Item {
	f := sampleForger().stuff(0, scalar(billion))
	report := f.report()
	addToScalar(report, -2, f.poleError())
	return f.item(report)
}

func TestAttackGeneratorsShareALabel(t *testing.T) {
	j := rowproof.PointJ
	rowproof.PointJ = rowproof.PointH
	item := forgeWithEqualGenerators()
	_, err := rowproof.Verify(item.Key, item.Statement, item.Report)
	rowproof.PointJ = j
	if err != nil {
		t.Fatalf("the attack should work when J is H: %v", err)
	}
	expect(t, forgeWithEqualGenerators(), rowproof.ErrCommitments)
}

// forgeWide gives bound 5 eight columns. The last then weighs 5 − 128 + 1, which
// is −122 as an int64.
func forgeWide() *forger {
	l := &rowproof.Layout{Rows: 1, Columns: 8, Slots: []rowproof.Slot{{Bound: 5, Width: 8}}, Places: []rowproof.Place{{Row: 1, Slot: 0}}}
	f := newForgerOn(l, &rowproof.Statement{Bounds: []uint64{5}}, Witness{Counts: []uint64{0}})
	f.m[0], *f.bit(0, 7) = *group.ScalarFromUint64(1<<64 - 122), *rowproof.One
	return f
}

func TestAttackMoreColumnsThanTheBoundHasBits(t *testing.T) {
	f := forgeWide()
	item := f.item(f.report())
	expectCarelessPass(t, must(f.layout.Equations(item)), f.m[0])
	expect(t, item, rowproof.ErrLength)
	item.Statement = &rowproof.Statement{Bounds: []uint64{0}}
	expect(t, item, rowproof.ErrStatement)
}

// forgeAnchors picks its own anchors: a victim's ciphertext V, whose opening it
// does not know, and V plus a count of its choice.
func forgeAnchors() (f *forger, ledger *rowproof.Statement) {
	ledger = &rowproof.Statement{
		Bounds:      []uint64{100},
		Constraints: []rowproof.Constraint{{Terms: []rowproof.Term{{Index: 0, Anchor: false, Coefficient: 1}, {Index: 0, Anchor: true, Coefficient: -1}, {Index: 1, Anchor: true, Coefficient: 1}}}},
	}
	ledger.Anchors, _ = enrol([]uint64{42, 8}, 100)
	victim, _ := enrol([]uint64{17}, 100)
	own := *ledger
	own.Anchors = []rowproof.Anchor{victim[0], victim[0]}
	addToPoint(own.Anchors[0].Ciphertext[:], 1, scalar(99), rowproof.PointG)
	return newForger(&own, Witness{Counts: []uint64{99}, Anchors: make([]rowproof.Opening, 2)}), ledger
}

func TestAttackAnchorsFromTheProver(t *testing.T) {
	f, ledger := forgeAnchors()
	report := f.report()
	expectCarelessPass(t, must(rowproof.NewEquations(f.item(report))), scalar(99))
	expect(t, rowproof.Item{Key: testKey, Statement: ledger, Report: report}, rowproof.ErrCommitments)
}

// forgeCopy puts a victim's ciphertext in a report, so that a decrypted sum would
// count it twice. It even guesses the count.
func forgeCopy() *forger {
	victim, _ := enrol([]uint64{100}, 100)
	f := sampleForger()
	f.rewrite = func(part string, b []byte) {
		if part == "ciphertexts" {
			copy(b, victim[0].Ciphertext[:])
		}
	}
	return f
}

func TestAttackCopyingACiphertext(t *testing.T) {
	f := forgeCopy()
	expect(t, f.item(f.report()), rowproof.ErrRandomness)
}

func TestAttackConstraintThatWraps(t *testing.T) {
	// With nothing to bound an anchor, twice "a half" is 1.
	half := over(*rowproof.One, scalar(2))
	enrolment := newForger(&rowproof.Statement{Bounds: []uint64{rowproof.MaxBound}}, Witness{Counts: []uint64{0}}).stuff(0, half)
	enrolled := enrolment.report()
	s := &rowproof.Statement{
		Bounds:      []uint64{9},
		Constraints: []rowproof.Constraint{{Terms: []rowproof.Term{{Index: 0, Anchor: false, Coefficient: 2}, {Index: 0, Anchor: true, Coefficient: 2}}, Total: 7}},
		Anchors:     must(enrolment.statement.AnchorsOf(enrolled)),
	}
	f := newForger(s, Witness{Counts: []uint64{3}, Anchors: []rowproof.Opening{{Randomness: enrolment.r[0]}}})
	expectCarelessPass(t, must(rowproof.NewEquations(f.item(f.report()))), scalar(3))

	// Such an anchor never passes its own proof, and bounded terms cannot reach ℓ.
	expect(t, enrolment.item(enrolled), rowproof.ErrCommitments)
	reach := new(big.Int).Lsh(big.NewInt(rowproof.MaxTerms*rowproof.MaxBound+1), 63)
	if reach.BitLen() > 252 {
		t.Fatal("a statement within the limits can wrap")
	}
	s.Constraints[0].Terms = make([]rowproof.Term, rowproof.MaxTerms+1)
	expect(t, f.item(nil), rowproof.ErrStatement)
}

// recoverBits guesses each column's bits, and keeps the guess that leaves a short
// remainder of f_c − Σ u_i b_i[c].
func recoverBits(f, u []group.Scalar) []bitVector {
	var columns []bitVector
	for c := range f {
		for guess := uint64(0); guess < 1<<len(u); guess += 2 {
			rest := f[c]
			for set := guess; set != 0; set &= set - 1 {
				rest = minus(rest, u[bits.TrailingZeros64(set)])
			}
			if bytes.Equal(rest.Bytes()[16:], make([]byte, 16)) {
				columns = append(columns, bitVector{guess})
			}
		}
	}
	return columns
}

func TestAttackWeakMask(t *testing.T) {
	s, w := sample()
	w.Seed = &[32]byte{1} // as after a rollback: the same inputs again
	_, secret := spread(rowproof.NewLayout(s.Bounds), w.Counts)
	observe := func(report []byte) *rowproof.Equations {
		return must(rowproof.NewEquations(rowproof.Item{Key: testKey, Statement: s, Report: report}))
	}
	short := func(report []byte) []bitVector { e := observe(report); return recoverBits(e.F, e.U) }
	reused := func(first, second []byte) []bitVector {
		a, b := observe(first), observe(second)
		return recoverBits(differences(a.F, b.F), differences(a.U, b.U))
	}

	careless := newForger(s, w)
	first := careless.report()
	careless.rStar = *group.RandomScalar()
	if !slices.EqualFunc(reused(first, careless.report()), secret, slices.Equal) {
		t.Error("a reused s should reveal every bit")
	}
	for c := range careless.s {
		careless.s[c] = *group.RandomWeight()
	}
	if !slices.EqualFunc(short(careless.report()), secret, slices.Equal) {
		t.Error("a 128-bit s should reveal every bit")
	}
	if ours := prove(t, testKey, s, w); short(ours) != nil || reused(ours, prove(t, testKey, s, w)) != nil {
		t.Error("our reports reveal bits")
	}
}

func differences(a, b []group.Scalar) []group.Scalar {
	d := make([]group.Scalar, len(a))
	for k := range d {
		d[k] = minus(a[k], b[k])
	}
	return d
}

// A proof verifies whatever its blinding is, so only a direct look can tell.
func TestEverySecretIsFreshAndFullSize(t *testing.T) {
	s, w := sample()
	seen := map[group.Scalar]bool{}
	for range 2 {
		p := newProver(rowproof.NewLayout(s.Bounds), w.Counts)
		secrets := slices.Concat(p.s, p.p, p.beta, []group.Scalar{p.rStar})
		_, openings, err := Prove(testKey, s, w)
		for _, o := range must(openings, err) {
			secrets = append(secrets, o.Randomness)
		}
		for k, secret := range secrets {
			if seen[secret] || bytes.Equal(secret.Bytes()[24:], make([]byte, 8)) {
				t.Fatalf("secret %d is repeated or short", k)
			}
			seen[secret] = true
		}
	}
}
