package ledgertest_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestAScoreIsTheSumOfThePlaintexts(t *testing.T) {
	c := ledgertest.New(4)
	c.Launch(c.Spec("sepsis"), []uint64{10, 20, 30, 40, 50}, "ada")
	c.Pretend("ada", "sepsis", "first")
	number := c.Score("ada", "sepsis", "second")

	want := make([]uint64, 4)
	for seat := range uint32(5) {
		for i, count := range c.Counts(number, seat)[:len(want)] {
			want[i] += count
		}
	}
	if got := c.Tally(number).Result.Counts; !slices.Equal(got, want) {
		t.Errorf("published %v, want %v", got, want)
	}
}
