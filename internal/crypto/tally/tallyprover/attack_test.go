package tallyprover

import (
	"errors"
	"math/big"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof/rowprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// Each attack on a proof first shows that it fools the careless verifier that it
// is aimed at, and then that it does not fool ours.

// A forgery is a share in the making, by a member who knows its key share.
type forgery struct {
	secret *group.Scalar
	a      []group.Point
	sum    *tally.Sum
	holder *tally.KeyShare
	d      []group.Point
	e      []group.Scalar
	r1, r2 group.Point
	k, c   *group.Scalar
}

func newForgery(sum *tally.Sum, holder *tally.KeyShare) *forgery {
	a, _ := halvesOf(sum)
	f := &forgery{sum: sum, holder: holder, secret: holder.Secret(), a: a, d: make([]group.Point, len(a)), k: group.RandomScalar()}
	for j := range f.d {
		f.d[j].ScalarMult(f.secret, &a[j])
	}
	return f
}

// lie shifts the first count of the decrypted sum.
func (f *forgery) lie() *forgery {
	f.d[0].Add(&f.d[0], group.Generator())
	return f
}

// commit draws the e_j for the D_j as they stand, and makes honest commitments.
func (f *forgery) commit() *forgery {
	_, f.e = f.sum.StartProof(f.holder.Member(), group.AppendPoints(nil, f.d))
	f.r1.ScalarBaseMult(f.k)
	f.r2.ScalarMult(f.k, new(group.Point).VarTimeMultiScalarMult(f.e, f.a))
	return f
}

// challenge draws c from only these commitments.
func (f *forgery) challenge(commitments ...group.Point) *forgery {
	t, _ := f.sum.StartProof(f.holder.Member(), group.AppendPoints(nil, f.d))
	f.c = tally.FinishProof(t, group.AppendPoints(nil, commitments))
	return f
}

func (f *forgery) z() *group.Scalar { return new(group.Scalar).MultiplyAdd(f.c, f.secret, f.k) }

// residues returns left side minus right side for both equations.
func (f *forgery) residues() (first, second *group.Point) {
	residue := func(base, r, image *group.Point) *group.Point {
		p := new(group.Point).ScalarMult(f.z(), base)
		return p.Sub(p.Sub(p, r), new(group.Point).ScalarMult(f.c, image))
	}
	x, _ := f.holder.Key().PublicShare(f.holder.Member())
	a, d := new(group.Point).VarTimeMultiScalarMult(f.e, f.a), new(group.Point).VarTimeMultiScalarMult(f.e, f.d)
	return residue(group.Generator(), &f.r1, x), residue(a, &f.r2, d)
}

func (f *forgery) sent() tally.SentShare {
	return tally.SentShare{Member: f.holder.Member(), Bytes: append(group.AppendPoints(nil, append(slices.Clone(f.d), f.r1, f.r2)), f.z().Bytes()...)}
}

func (f *forgery) mustFoolTheCareless(t *testing.T) tally.SentShare {
	t.Helper()
	if first, second := f.residues(); !first.IsIdentity() || !second.IsIdentity() {
		t.Fatal("the attack does not work even on a careless verifier")
	}
	return f.sent()
}

// forgeries returns shares with wrong D_j, each aimed at one omission from a hash.
func forgeries(t *testing.T, sum *tally.Sum, holder *tally.KeyShare) (withoutR1, withoutR2, withoutD tally.SentShare) {
	// Without R1 in the challenge, any secret will do.
	f := newForgery(sum, holder)
	f.secret = group.RandomScalar()
	f.d = group.ScalarMultAll(f.secret, f.a)
	f.commit()
	residue, _ := f.challenge(f.r2).residues()
	f.r1.Add(&f.r1, residue)
	withoutR1 = f.mustFoolTheCareless(t)

	// Without R2 in it, R2 can absorb any error.
	f = newForgery(sum, holder).lie().commit()
	_, residue = f.challenge(f.r1).residues()
	f.r2.Add(&f.r2, residue)
	withoutR2 = f.mustFoolTheCareless(t)

	// With the e_j known before the D_j, two errors cancel.
	f = newForgery(sum, holder).commit()
	f.challenge(f.r1, f.r2)
	f.d[0].Add(&f.d[0], new(group.Point).ScalarBaseMult(&f.e[1]))
	f.d[1].Sub(&f.d[1], new(group.Point).ScalarBaseMult(&f.e[0]))
	return withoutR1, withoutR2, f.mustFoolTheCareless(t)
}

func wantAllRefused(t *testing.T, sum *tally.Sum, sent ...tally.SentShare) {
	t.Helper()
	_, errs := sum.CheckShares(sent)
	for _, err := range errs {
		wantRefusal(t, err, "the proof fails")
	}
}

func TestForgedShares(t *testing.T) {
	fx := newFixture(t, 2, upTo(3)...)
	sum := fx.sum(fx.report(9, []uint64{1, 2}))
	honest := newForgery(sum, fx.shares[0]).commit()
	_, errs := sum.CheckShares([]tally.SentShare{honest.challenge(honest.r1, honest.r2).sent()})
	must(t, errs...)
	withoutR1, withoutR2, withoutD := forgeries(t, sum, fx.shares[0])
	for _, forged := range []tally.SentShare{withoutR1, withoutR2, withoutD} {
		wantAllRefused(t, sum, forged)
	}
}

// collusion returns two bad shares whose errors cancel under equal weights.
func collusion(t *testing.T, sum *tally.Sum, liar, helper *tally.KeyShare) []tally.SentShare {
	a, b := newForgery(sum, liar).lie().commit(), newForgery(sum, helper).commit()
	_, first := a.challenge(a.r1, a.r2).residues()
	b.r2.Add(&b.r2, first)
	if _, second := b.challenge(b.r1, b.r2).residues(); first.IsIdentity() || !second.Add(first, second).IsIdentity() {
		t.Fatal("the errors do not cancel")
	}
	return []tally.SentShare{a.sent(), b.sent()}
}

func TestErrorsDoNotCancelInABatch(t *testing.T) {
	fx := newFixture(t, 2, upTo(3)...)
	sum := fx.sum(fx.report(9, []uint64{1, 2}))
	wantAllRefused(t, sum, collusion(t, sum, fx.shares[0], fx.shares[1])...)

	// Nor between one share's two equations.
	f := newForgery(sum, fx.shares[0]).commit()
	f.r1.Add(&f.r1, group.Generator())
	f.r2.Sub(&f.r2, group.Generator())
	if first, second := f.challenge(f.r1, f.r2).residues(); !first.Add(first, second).IsIdentity() {
		t.Fatal("the errors do not cancel")
	}
	wantAllRefused(t, sum, f.sent())
}

// One nonce under two challenges would give away the key share.
func TestNonceIsNeverReused(t *testing.T) {
	fx := newFixture(t, 1, 0)
	reports := fx.check(fx.report(9, []uint64{1}))
	var r1 []string
	for _, context := range []string{"one", "two"} {
		sum, err := fx.key.Sum([]byte(context), reports)
		must(t, err)
		r1 = append(r1, string(fx.share(sum, fx.shares...)[0].Bytes[32:64]))
	}
	if r1[0] == r1[1] {
		t.Fatal("two contexts share a nonce")
	}
}

// A verifier that hashes its weights from the sum alone shows them to the liar,
// who finds small changes to the counts that cancel.
func TestClaimedCountsWithForeseenWeights(t *testing.T) {
	const n, bound = 32, 1 << 32
	fx, counts := newFixture(t, 1, 0), slices.Repeat([]uint64{bound / 2}, n)
	sum := fx.sum(fx.report(bound, counts))
	foreseen := transcript.New("careless")
	foreseen.Append("sum", new(sum.Digest())[:])
	weights := foreseen.Challenges128("w", n)

	claim := slices.Clone(counts)
	var difference group.Scalar
	for j, change := range smallRelation(weights) {
		claim[j] += uint64(change)
		difference.MultiplyAdd(&weights[j], group.ScalarFromInt64(change), &difference)
	}
	if slices.Equal(claim, counts) || slices.Max(claim) > bound || difference.Equal(new(group.Scalar)) != 1 {
		t.Fatalf("the attack does not work even on a careless verifier: %v", claim)
	}
	wantRefusal(t, sum.CheckCounts(fx.checkedShares(sum, fx.shares...), claim), "not what the shares decrypt to")
}

// smallRelation finds small integers x with Σ x_j w_j = 0 by Brun's algorithm,
// the simplest lattice reduction: take the second largest from the largest.
func smallRelation(weights []group.Scalar) []int64 {
	type row struct {
		value *big.Int
		x     []int64
	}
	rows := make([]row, len(weights))
	for j := range rows {
		b := weights[j].Bytes()
		slices.Reverse(b)
		rows[j] = row{new(big.Int).SetBytes(b), make([]int64, len(rows))}
		rows[j].x[j] = 1
	}
	for {
		slices.SortFunc(rows, func(a, b row) int { return b.value.Cmp(a.value) })
		for j := range rows[0].x {
			rows[0].x[j] -= rows[1].x[j]
		}
		if rows[0].value.Sub(rows[0].value, rows[1].value).Sign() == 0 {
			return rows[0].x
		}
	}
}

// anchored says that a report's two counts add up to its one anchor.
func anchored(hospital int, anchors []tally.Anchor) *tally.Statement {
	s := boundsOnly(hospital, 2, 100)
	s.Anchors = anchors
	s.Constraints = []tally.Constraint{{Terms: []tally.Term{
		{Index: 0, Coefficient: 1}, {Index: 1, Coefficient: 1}, {Anchor: true, Coefficient: -1},
	}}}
	return s
}

// enrol returns a hospital's enrolment, its anchor, and the opening as the
// hospital would recreate it later.
func (fx *fixture) enrol(hospital int, count uint64) ([]byte, []tally.Anchor, []tally.Opening) {
	statement, seed := boundsOnly(hospital, 1, 100), [32]byte{byte(hospital), 1}
	enrolment, err := Enrol(fx.key, statement, []uint64{count}, seed)
	must(fx.t, err)
	anchors, err := fx.key.CheckEnrolment(statement, enrolment)
	must(fx.t, err)
	return enrolment, anchors, Openings(fx.key, statement, []uint64{count}, seed)
}

func TestAnchorsComeFromTheLedger(t *testing.T) {
	const victim, liar = 0, 1
	fx := newFixture(t, 1, 0)
	victimEnrolment, victimAnchors, _ := fx.enrol(victim, 60)
	_, enrolled, openings := fx.enrol(liar, 50)
	check := func(statement *tally.Statement, report []byte) error {
		_, errs := fx.key.CheckReports([]tally.SentReport{{Statement: statement, Decrypted: 2, Bytes: report}})
		return errs[0]
	}
	honest, err := Report(fx.key, anchored(liar, enrolled), []uint64{20, 30}, openings)
	must(t, err, check(anchored(liar, enrolled), honest))
	if _, err := Report(fx.key, anchored(liar, enrolled), []uint64{20, 31}, openings); !errors.Is(err, rowprover.ErrWitness) {
		t.Errorf("counts that miss the anchor: %v", err)
	}

	// A verifier that took the liar's word for its anchor would accept any total.
	_, invented, inventedDecryptions := fx.enrol(liar, 99)
	report, err := Report(fx.key, anchored(liar, invented), []uint64{99, 0}, inventedDecryptions)
	must(t, err, check(anchored(liar, invented), report))
	if check(anchored(liar, enrolled), report) == nil {
		t.Error("a report on an invented anchor passes")
	}

	// The victim's ciphertext cannot become the liar's anchor, whole or spliced in.
	own, _, _ := fx.enrol(liar, 60)
	for _, smuggled := range [][]byte{victimEnrolment, slices.Concat(victimAnchors[0].Ciphertext[:], own[group.CiphertextSize:])} {
		if _, err := fx.key.CheckEnrolment(boundsOnly(liar, 1, 100), smuggled); err == nil {
			t.Error("the liar has enrolled the victim's ciphertext")
		}
	}
	if _, err := newFixture(t, 1, 0).key.CheckEnrolment(boundsOnly(victim, 1, 100), victimEnrolment); err == nil {
		t.Error("an enrolment passes under another key")
	}
}

// Were the randomness the same, the two ciphertexts would show the difference
// of their counts.
func TestSeedServesManyEnrolments(t *testing.T) {
	fx := newFixture(t, 1, 0)
	_, first, _ := fx.enrol(0, 50)
	_, again, _ := fx.enrol(0, 50)
	_, changed, _ := fx.enrol(0, 51)
	if first[0] != again[0] || [32]byte(first[0].Ciphertext[:]) == [32]byte(changed[0].Ciphertext[:]) {
		t.Fatal("an anchor's randomness must follow from the seed and the counts")
	}
}
