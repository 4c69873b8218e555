package tally

import "testing"

func TestPileForgetsWhatIsRemoved(t *testing.T) {
	fx := newFixture(t, 1, 0)
	reports := fx.check(fx.report(9, []uint64{1}, []uint64{2}, []uint64{4}))
	pile := fx.key.NewPile()
	for _, report := range reports {
		if err := pile.Add(report); err != nil {
			t.Fatal(err)
		}
	}
	// The same hospital's second report must not take the first one's place.
	wantRefusal(t, pile.Remove(fx.check(fx.report(9, []uint64{3}))[0]), "not on the pile")
	if err := pile.Remove(reports[1]); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, pile.Remove(reports[1]), "not on the pile")

	got, err := pile.Sum(nil)
	if err != nil {
		t.Fatal(err)
	}
	want, err := fx.key.Sum(nil, []*Report{reports[0], reports[2]})
	if err != nil {
		t.Fatal(err)
	}
	if got.digest != want.digest || !got.b[0].Equal(&want.b[0]) || got.bounds[0] != want.bounds[0] {
		t.Error("the pile differs from the sum of the reports left on it")
	}
}
