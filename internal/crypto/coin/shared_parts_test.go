package coin

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

func TestProofsThatShareTheirPartsGetTheVerdictsThatTheyWouldAlone(t *testing.T) {
	holders := deal(group.RandomScalar(), 1, 3, 5)
	coin, another := New(holders[0].Key(), "test"), New(holders[0].Key(), "another")
	_, first := toss(coin, holders[:3])
	_, middle := toss(coin, holders[1:4])
	_, last := toss(coin, holders[2:])
	_, foreign := toss(another, holders[:3])
	v, entries := first[:group.PointSize], slices.Collect(slices.Chunk(first[group.PointSize:], entrySize))
	falseShare := slices.Clone(first)
	falseShare[len(first)-group.ScalarSize] ^= 1
	claims := []Claim{
		{coin, first}, {coin, middle}, {coin, last}, {another, foreign}, // only these are good
		{another, first}, {coin, falseShare}, {coin, first[:len(first)-entrySize]},
		{coin, slices.Concat(foreign[:group.PointSize], first[group.PointSize:])},
		{coin, slices.Concat(v, entries[0], entries[0], entries[1])},
		{coin, slices.Concat(v, entries[1], entries[0], entries[2])},
	}
	for i := range claims {
		for j := range claims {
			// First nothing has been checked before. Then the whole batch has, and its false proofs must have left no trace.
			*coin.good, *another.good = goodPieces{}, goodPieces{}
			for _, batch := range [][]int{{0, 2, i, j}, {j, i}} {
				var chosen []Claim
				for _, k := range batch {
					chosen = append(chosen, claims[k])
				}
				values, errs := Verify(chosen)
				for n, k := range batch {
					if alone, _ := Verify(claims[k : k+1]); (errs[n] == nil) != (k < 4) || values[n] != alone[0] {
						t.Errorf("in the batch %v, the verdict on proof %d is %v", batch, k, errs[n])
					}
				}
			}
		}
	}
}
