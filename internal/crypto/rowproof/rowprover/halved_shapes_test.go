package rowprover

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/halving"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
)

// Each liar encrypts one more than a bound, at any place, in layouts with no halving, with many, and with columns in no slot.
func TestNoLiarPassesAHalvedProofOfAnyShape(t *testing.T) {
	random, roundsSeen := rand.New(rand.NewPCG(49, 0)), map[int]bool{}
	for shape := range 36 {
		s, w := &rowproof.Statement{Format: rowproof.Halved}, Witness{}
		for range 1 + shape%12 {
			bound := uint64(1)<<random.IntN(1+shape%32) + random.Uint64N(2)
			for range 1 + random.IntN(3) {
				s.Bounds, w.Counts = append(s.Bounds, bound), append(w.Counts, bound)
			}
		}
		j, honest := random.IntN(len(s.Bounds)), newForger(s, w)
		rounds, _ := halving.Shape(honest.layout.Columns)
		roundsSeen[rounds] = true
		items, liars := []rowproof.Item{honest.item(honest.report())}, []string{"nobody"}
		for name, lie := range map[string]func(*forger){
			"true bits":     func(*forger) {},
			"a bit too big": func(f *forger) { *f.bit(j, 0) = plus(*f.bit(j, 0), *rowproof.One) },
			"the excess in the last column": func(f *forger) {
				last := &f.b[f.layout.Places[j].Row][f.layout.Columns-1]
				*last = minus(*rowproof.One, *last)
			},
			"the v that the ciphertexts need": func(f *forger) {
				f.changing("response", func(b []byte) { addToScalar(b, 0, f.c.W[j]) })
			},
		} {
			f := newForger(s, w)
			f.m[j] = plus(f.m[j], *rowproof.One)
			lie(f)
			items, liars = append(items, f.item(f.report())), append(liars, name)
		}
		for i, verdict := range rowproof.VerifyBatch(items) {
			if (verdict.Err == nil) != (i == 0) {
				t.Errorf("bounds %v, count %d, %s: %v", s.Bounds, j, liars[i], verdict.Err)
			}
		}
	}
	if !roundsSeen[0] || len(roundsSeen) < 5 {
		t.Errorf("the proofs had %v halvings", roundsSeen)
	}
}
