package coinprover

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

func TestProofsThatShareTheirPartsGetTheVerdictsThatTheyWouldAlone(t *testing.T) {
	holders := deal(group.RandomScalar(), 1, 3, 5)
	own, another := coin.New(holders[0].Key(), "test"), coin.New(holders[0].Key(), "another")
	_, first := toss(own, holders[:3])
	_, middle := toss(own, holders[1:4])
	_, last := toss(own, holders[2:])
	_, foreign := toss(another, holders[:3])
	entrySize := coin.ProofSize(1) - coin.ProofSize(0)
	v, entries := first[:group.PointSize], slices.Collect(slices.Chunk(first[group.PointSize:], entrySize))
	falseShare := slices.Clone(first)
	falseShare[len(first)-group.ScalarSize] ^= 1
	claims := []coin.Claim{
		{Toss: own, Proof: first}, {Toss: own, Proof: middle}, {Toss: own, Proof: last}, {Toss: another, Proof: foreign}, // only these are good
		{Toss: another, Proof: first}, {Toss: own, Proof: falseShare}, {Toss: own, Proof: first[:len(first)-entrySize]},
		{Toss: own, Proof: slices.Concat(foreign[:group.PointSize], first[group.PointSize:])},
		{Toss: own, Proof: slices.Concat(v, entries[0], entries[0], entries[1])},
		{Toss: own, Proof: slices.Concat(v, entries[1], entries[0], entries[2])},
	}
	for i := range claims {
		for j := range claims {
			// First nothing has been checked before. Then the whole batch has, and its false proofs must have left no trace.
			*own, *another = *coin.New(own.Key(), "test"), *coin.New(own.Key(), "another")
			for _, batch := range [][]int{{0, 2, i, j}, {j, i}} {
				var chosen []coin.Claim
				for _, k := range batch {
					chosen = append(chosen, claims[k])
				}
				values, errs := coin.Verify(chosen)
				for n, k := range batch {
					if alone, _ := coin.Verify(claims[k : k+1]); (errs[n] == nil) != (k < 4) || values[n] != alone[0] {
						t.Errorf("in the batch %v, the verdict on proof %d is %v", batch, k, errs[n])
					}
				}
			}
		}
	}
}
