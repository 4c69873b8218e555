package sumcheckprover

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/sumcheck"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// A witness is all that a prover has committed to: ω, the pads, and then both sides of each dot product.
type witness [][]group.Scalar

func (w witness) clone() (c witness) {
	for _, v := range w {
		c = append(c, slices.Clone(v))
	}
	return c
}

func (w witness) pairs() (pairs []Pair) {
	for sides := range slices.Chunk(w[2:], 2) {
		pairs = append(pairs, Pair{A: sides[0], B: sides[1]})
	}
	return pairs
}

func (w witness) sum(weights []group.Scalar) *group.Scalar {
	sum := w[0][0]
	for i := range weights {
		scalars.AddProduct(&sum, &weights[i], scalars.Dot(w[2+2*i], w[3+2*i]))
	}
	return &sum
}

// extend returns a vector's multilinear extension at a point, by its definition.
func extend(v, point []group.Scalar) *group.Scalar {
	sum := new(group.Scalar)
	for index, term := range v {
		for j, x := range point {
			if index>>(len(point)-1-j)&1 == 0 {
				x.Subtract(scalars.One(), &x)
			}
			term.Multiply(&term, &x)
		}
		sum.Add(sum, &term)
	}
	return sum
}

// meets checks what the comment on [Claims] leaves to the caller.
func (w witness) meets(c *sumcheck.Claims, value *group.Scalar) bool {
	rights := new(group.Scalar).MultiplyAdd(&c.OnFirst, &w[0][0], scalars.Dot(c.OnPads, w[1]))
	for i, point := range c.Points {
		if new(group.Scalar).MultiplyAdd(&c.Last, &w[1][len(c.OnPads)+i], extend(w[2+2*i], point)).Equal(&c.Lefts[i]) == 0 {
			return false
		}
		scalars.AddProduct(rights, scalars.Product(&c.Weights[i], &c.Lefts[i]), extend(w[3+2*i], point))
	}
	return rights.Equal(value) == 1
}

// Any of the dot products may be the longest, and any entry of any of them the one that a prover lies about.
func TestAFalseSumLeavesAFalseClaim(t *testing.T) {
	workers := parallel.New(t.Context(), 1)
	rapid.Check(t, func(t *rapid.T) {
		lengths, weights := rapid.SliceOfN(rapid.IntRange(1, 70), 3, 3).Draw(t, "lengths"), scalars.Random(3)
		committed := witness{scalars.Random(1), scalars.Random(sumcheck.PaddedSize(lengths).Scalars)}
		for _, n := range lengths {
			committed = append(committed, scalars.Random(n), scalars.Random(n))
		}
		passes := func(used witness, claim *group.Scalar) bool {
			pairs := used.clone().pairs()
			out := tape.NewWriter(transcript.New("test"))
			if _, err := ProvePadded(workers, out, slices.Clone(weights), pairs, used[1]); err != nil {
				t.Fatal(err)
			}
			in, err := tape.NewReader(transcript.New("test"), out.Proof(), nil, sumcheck.PaddedSize(lengths))
			if err != nil {
				t.Fatal(err)
			}
			return committed.meets(sumcheck.VerifyPadded(in, claim, weights, lengths))
		}
		if !passes(committed, committed.sum(weights)) {
			t.Fatal("the truth is refused")
		}
		for vector := range committed {
			other := committed.clone()
			other[vector][rapid.IntRange(0, len(other[vector])-1).Draw(t, "entry")] = *group.RandomScalar()
			if passes(other, other.sum(weights)) {
				t.Fatalf("a proof about another vector %d passes", vector)
			}
			if vector != 1 && passes(committed, other.sum(weights)) {
				t.Fatal("a true proof passes for a false sum")
			}
		}
	})
}
