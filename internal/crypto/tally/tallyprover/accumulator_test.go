package tallyprover

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

func TestAccumulatorForgetsWhatIsRemoved(t *testing.T) {
	fx := newFixture(t, 1, 0)
	reports := fx.check(fx.report(9, []uint64{1}, []uint64{2}, []uint64{4}))
	accumulator := fx.key.NewAccumulator()
	for _, report := range reports {
		if err := accumulator.Add(report); err != nil {
			t.Fatal(err)
		}
	}
	// The same hospital's second report must not take the first one's place.
	wantRefusal(t, accumulator.Remove(fx.check(fx.report(9, []uint64{3}))[0]), "not on the accumulator")
	if err := accumulator.Remove(reports[1]); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, accumulator.Remove(reports[1]), "not on the accumulator")

	got, err := accumulator.Sum(nil)
	if err != nil {
		t.Fatal(err)
	}
	want, err := fx.key.Sum(nil, []*tally.Report{reports[0], reports[2]})
	if err != nil {
		t.Fatal(err)
	}
	if got.Digest() != want.Digest() || !bytes.Equal(contentsOf(got), contentsOf(want)) {
		t.Error("the accumulator differs from the sum of the reports left on it")
	}
}

func TestAReleasedReportLeavesItsSumAloneAndCannotBeAddedAgain(t *testing.T) {
	fx := newFixture(t, 1, 0)
	sent, accumulator := fx.report(9, []uint64{1}), fx.key.NewAccumulator()
	report := fx.check(sent)[0]
	if err := accumulator.Add(report); err != nil {
		t.Fatal(err)
	}
	report.Release()
	fx.check(fx.report(9, []uint64{5}))
	wantRefusal(t, fx.key.NewAccumulator().Add(report), "not been checked")
	got, _ := accumulator.Sum(nil)
	if want, _ := fx.key.Sum(nil, fx.check(sent)); got.Digest() != want.Digest() {
		t.Error("a later report changed the sum")
	}
}

func TestAPackedSumTakesTheSameSharesAndDecryptsTheSame(t *testing.T) {
	fx := newFixture(t, 2, 0, 1, 2)
	sum := fx.sum(fx.report(9, []uint64{1, 0, 9}, []uint64{2, 0, 4}))
	packed, contents := sum.Pack()
	_, other := fx.sum(fx.report(9, []uint64{1, 0, 9})).Pack()
	_, err := packed.Unpack(other)
	wantRefusal(t, err, "not the contents")
	unpacked, err := packed.Unpack(contents)
	must(t, err)
	shares, errs := unpacked.CheckShares(fx.share(sum, fx.shares[:2]...))
	must(t, errs...)
	counts, err := unpacked.Decrypt(shares)
	must(t, err)
	if want := []uint64{3, 0, 13}; !slices.Equal(counts, want) {
		t.Errorf("it decrypts to %v, want %v", counts, want)
	}
	packed, contents = sum.Unshareable().Pack()
	quoted, err := packed.Unpack(contents)
	must(t, err)
	_, err = Share(fx.shares[0], quoted)
	wantRefusal(t, err, "only a sum of checked reports")
}
