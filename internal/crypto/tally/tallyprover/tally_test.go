package tallyprover

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

func anyFixture(t *rapid.T) *fixture {
	members := rapid.SliceOfNDistinct(rapid.Uint32Max(40), 1, 7, rapid.ID).Draw(t, "members")
	slices.Sort(members)
	return newFixture(t, rapid.IntRange(1, len(members)).Draw(t, "threshold"), members...)
}

func TestDecryptedSumIsPlainSum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fx := anyFixture(t)
		bound, n := rapid.Uint64Range(1, 1<<20).Draw(t, "bound"), rapid.IntRange(1, 3).Draw(t, "counts")
		hospitals := rapid.SliceOfN(rapid.SliceOfN(rapid.Uint64Max(bound), n, n), 1, 3).Draw(t, "hospitals")
		want := make([]uint64, rapid.IntRange(1, n).Draw(t, "decrypted"))
		sent := fx.report(bound, hospitals...)
		for h, counts := range hospitals {
			sent[h].Decrypted = len(want)
			for j := range want {
				want[j] += counts[j]
			}
		}
		sum, threshold := fx.sum(sent), fx.key.Threshold()
		shares := fx.checkedShares(sum, rapid.Permutation(fx.shares).Draw(t, "holders")[:threshold]...)

		got, err := sum.Decrypt(shares)
		must(t, err, sum.CheckCounts(shares, want))
		if !slices.Equal(got, want) {
			t.Fatalf("decrypted %v, want %v", got, want)
		}
		got[rapid.IntRange(0, len(got)-1).Draw(t, "spoilt")] ^= 1
		wantRefusal(t, sum.CheckCounts(shares, got), "claimed counts")
		if _, err := sum.Decrypt(slices.Concat(shares[1:], shares[1:])); !errors.Is(err, tally.ErrTooFewShares) {
			t.Fatalf("t-1 shares, each given twice: %v", err)
		}
	})
}

// t-1 members who ignore the API and interpolate anyway get no count at all.
func TestTooFewSharesDecryptNothing(t *testing.T) {
	fx := newFixture(t, 9, upTo(12)...)
	sum := fx.sum(fx.report(1<<20, []uint64{7}))
	_, b := halvesOf(sum)
	d := make([]group.Point, 9)
	for i, share := range fx.share(sum, fx.shares[:9]...) {
		must(t, d[i].Decode(share.Bytes[:group.PointSize]))
	}
	for n := 8; n <= 9; n++ {
		plain := new(group.Point).Sub(&b[0], shamir.Interpolator(upTo(n)).Points(d[:n]))
		if _, err := group.VarTimeLogarithms([]group.Point{*plain}, 1, []uint64{1 << 20}, []uint64{0}); (err == nil) != (n == 9) {
			t.Errorf("with %d shares: %v", n, err)
		}
	}
}

func TestBatchOfSharesNamesExactlyTheLiars(t *testing.T) {
	fx := newFixture(t, 3, upTo(5)...)
	sum := fx.sum(fx.report(9, []uint64{1, 2}))
	honest := fx.share(sum, fx.shares...)
	rapid.Check(t, func(t *rapid.T) {
		sent := slices.Clone(honest)
		liars := rapid.SliceOfDistinct(rapid.IntRange(0, len(sent)-1), rapid.ID).Draw(t, "liars")
		for _, i := range liars {
			// Another member's word is well formed, so that only the proof can fail.
			at := 32 * rapid.IntRange(0, len(sent[i].Bytes)/32-1).Draw(t, "word")
			sent[i].Bytes = slices.Clone(sent[i].Bytes)
			copy(sent[i].Bytes[at:at+32], honest[(i+1)%len(honest)].Bytes[at:])
			if rapid.Bool().Draw(t, "malformed too") {
				sent[i].Bytes[at+31] |= 0x80
			}
		}
		shares, errs := sum.CheckShares(sent)
		for i := range sent {
			_, alone := sum.CheckShares(sent[i : i+1])
			if lied := slices.Contains(liars, i); (errs[i] != nil) != lied || (alone[0] != nil) != lied || (shares[i] == nil) != lied {
				t.Fatalf("member %d: lied %v; in the batch %v; alone %v", i, lied, errs[i], alone[0])
			}
		}
	})
}

func TestBatchOfReportsNamesExactlyTheBadOnes(t *testing.T) {
	fx := newFixture(t, 1, 0)
	sent := fx.report(9, slices.Repeat([][]uint64{{1, 2, 3}}, 7)...)
	sent[0].Decrypted = 2
	sent[1].Bytes = sent[0].Bytes
	sent[2].Decrypted = 4
	sent[3].Decrypted = 0
	sent[4].Statement = nil
	sent[5].Bytes = nil
	reports, errs := fx.key.CheckReports(sent)
	for i := range sent {
		if good := i == 0 || i == 6; (errs[i] == nil) != good || (reports[i] != nil) != good {
			t.Errorf("report %d: %v", i, errs[i])
		}
	}
	sum, err := fx.key.Sum(nil, reports[:1])
	must(t, err)
	if kept, _ := halvesOf(sum); len(kept) != 2 {
		t.Errorf("a report that has 2 counts to decrypt keeps %d", len(kept))
	}
}

func TestSumRefuses(t *testing.T) {
	fx, other := newFixture(t, 1, 0), newFixture(t, 1, 0)
	reports := fx.check(fx.report(9, []uint64{1}, []uint64{1, 2}))
	for reason, cohort := range map[string][]*tally.Report{
		"no reports":                         nil,
		"0: the report has not been checked": {{}},
		"1: the report has not been checked": {reports[0], nil},
		"another key":                        other.check(other.report(9, []uint64{1})),
		"has 2 counts to decrypt":            reports,
		"a hospital counts once":             {reports[0], fx.check(fx.report(9, []uint64{2}))[0]},
		"too large to decrypt":               fx.check(fx.report(tally.MaxBound, slices.Repeat([][]uint64{{0}}, tally.MaxCount/tally.MaxBound+1)...)),
	} {
		_, err := fx.key.Sum(nil, cohort)
		wantRefusal(t, err, reason)
	}
}

func TestAccumulatorIsTheSumOfWhatRemains(t *testing.T) {
	fx := newFixture(t, 1, 0)
	sent := fx.report(9, []uint64{1}, []uint64{2}, []uint64{4})
	reports, accumulator := fx.check(sent), fx.key.NewAccumulator()
	for _, report := range reports {
		must(t, accumulator.Add(report))
	}
	whole, err := accumulator.Sum([]byte(testContext))
	must(t, err, accumulator.Remove(reports[2]))

	// Taking off what was never put on would decrypt a difference of two reports.
	secondReport := fx.check(fx.report(9, []uint64{3}))[0]
	for _, absent := range []*tally.Report{nil, {}, reports[2], secondReport} {
		wantRefusal(t, accumulator.Remove(absent), "not on the accumulator")
	}
	rest, err := accumulator.Sum([]byte(testContext))
	must(t, err)
	if rest.Digest() != fx.sum(sent[:2]).Digest() || !bytes.Equal(contentsOf(rest), contentsOf(fx.sum(sent[:2]))) {
		t.Error("the accumulator is not the sum of the first two reports")
	}
	must(t, rest.CheckCounts(fx.checkedShares(rest, fx.shares...), []uint64{3}))
	must(t, whole.CheckCounts(fx.checkedShares(whole, fx.shares...), []uint64{7}))
}

func TestStepsDoNotMix(t *testing.T) {
	fx := newFixture(t, 1, 0)
	sum, other := fx.sum(fx.report(9, []uint64{1})), fx.sum(fx.report(9, []uint64{1}))
	for _, notOurs := range []*tally.Sum{nil, {}, sum} {
		_, err := Share(newFixture(t, 1, 0).shares[0], notOurs)
		wantRefusal(t, err, "not made with member 0's key")
	}
	for _, share := range []*tally.Share{{}, fx.checkedShares(other, fx.shares...)[0]} {
		_, err := sum.Decrypt([]*tally.Share{share})
		wantRefusal(t, err, "another sum")
	}
}

func TestLargestCounts(t *testing.T) {
	fx := newFixture(t, 2, 0, 5, 1<<32-1)
	want := []uint64{0, 1 << 32}
	sum := fx.sum(fx.report(tally.MaxBound, want))
	if got, err := sum.Decrypt(fx.checkedShares(sum, fx.shares[1:]...)); err != nil || !slices.Equal(got, want) {
		t.Fatal(got, err)
	}
}

func TestShareIsTheSameInAnyOrderOfReports(t *testing.T) {
	fx := newFixture(t, 1, 0)
	sent := fx.report(9, []uint64{1}, []uint64{2}, []uint64{3})
	first := fx.share(fx.sum(sent), fx.shares...)
	slices.Reverse(sent)
	if again := fx.share(fx.sum(sent), fx.shares...); !bytes.Equal(first[0].Bytes, again[0].Bytes) {
		t.Fatal("the shares differ")
	}
}

// Reports outlive a resharing. Shares do not.
func TestResharedKey(t *testing.T) {
	secret := group.RandomScalar()
	before := deal(t, 1, shamir.NewPolynomial(secret, 2), upTo(2))
	after := deal(t, 2, shamir.NewPolynomial(secret, 3), upTo(4))
	sent := before.report(9, []uint64{4}, []uint64{5})
	sum, err := after.key.Sum([]byte(testContext), before.check(sent))
	must(t, err)
	if got, err := sum.Decrypt(after.checkedShares(sum, after.shares...)); err != nil || got[0] != 9 {
		t.Fatal(got, err)
	}
	_, errs := sum.CheckShares(before.share(before.sum(sent), before.shares[0]))
	wantRefusal(t, errs[0], "the proof fails")
}
