package openingprover

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/opening"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen/pedersenprover"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

func TestOnlyTheTrueStatementOpens(t *testing.T) {
	for shape := range 12 {
		width, halved := opening.MinWidth<<(shape/2), shape%2 == 1
		a, b, xi, blinder := scalars.Random(width), scalars.Random(width), group.RandomScalar(), group.RandomScalar()
		w := tape.NewWriter(transcript.New("test"))
		left, err := Prove(parallel.New(t.Context(), 3), w, a, b, xi, blinder, halved)
		if err != nil {
			t.Fatal(err)
		}
		for n, off := range []*group.Point{new(group.Point), pedersen.U, pedersen.G, pedersen.H, &pedersen.Generators(width)[width-1]} {
			for _, generators := range [][]group.Point{nil, left} {
				r, _ := tape.NewReader(transcript.New("test"), w.Proof(), nil, opening.Size(width, halved))
				e := pedersen.NewEquation(errors.New("false"), 0)
				e.Add(scalars.One(), pedersenprover.Commit(scalars.LimbsOf(a), pedersenprover.ScalarBits, blinder))
				e.Add(scalars.Product(xi, scalars.Dot(a, b)), pedersen.U)
				e.Add(scalars.One(), off)
				answer, k := opening.Verify(r, e, width, halved, generators), opening.Blocks(width)
				for word := range width / opening.Word {
					dot := scalars.Product(&answer.Powers[word%k], scalars.Dot(answer.Entries[word/k*opening.Word:][:opening.Word], b[word*opening.Word:]))
					e.Add(scalars.Minus(scalars.Product(xi, dot)), pedersen.U)
				}
				if err := pedersen.Check([][]*pedersen.Equation{{e}})[0]; (err == nil) != (n == 0) {
					t.Errorf("width %d, statement %d: %v", width, n, err)
				}
			}
		}
	}
}

// BenchmarkTables times what a prover does once for each width.
func BenchmarkTables(b *testing.B) {
	for _, width := range []int{1024, 8192, 32768} {
		pedersen.Generators(width)
		b.Run(fmt.Sprint(width), func(b *testing.B) {
			for d := opening.DomainOf(width); b.Loop(); {
				group.BlockSums(make([]group.Scalar, d.Padded), newBasis(d), d.Padded, 0)
			}
		})
	}
}

// For a vector of zeros the answer is the mask, from which the values can be worked out without their blinders.
func TestEachValueHasABlinderOfItsOwn(t *testing.T) {
	d, zeros, w := opening.DomainOf(opening.MinWidth), make([]group.Scalar, opening.MinWidth), tape.NewWriter(transcript.New("test"))
	at, err := sendValues(d, parallel.New(t.Context(), 1), w, zeros, zeros, scalars.One(), new(group.Scalar))
	if err != nil {
		t.Fatal(err)
	}
	// The halvings hide nothing, so every entry must be masked, and not only the few that they leave.
	entries := map[group.Scalar]bool{{}: true}
	for _, entry := range at.a {
		entries[entry] = true
	}
	if len(entries) != 1+d.M {
		t.Error("an entry of the answer has no mask, or another's")
	}
	r, _ := tape.NewReader(transcript.New("test"), w.Proof(), nil, tape.Size{Points: 2*d.K - 1, Scalars: 1})
	sent := r.Points("P", 2*d.K-1)
	seen := map[string]bool{string(new(group.Point).Bytes()): true}
	for e := range sent {
		var factors []group.Scalar
		for _, power := range scalars.Powers(&d.Places[1+e], d.K) {
			factors = append(factors, scalars.Scaled(&power, at.a)...)
		}
		blinding := string(sent[e].Sub(&sent[e], new(group.Point).VarTimeMultiScalarMult(factors, pedersen.Generators(opening.MinWidth))).Bytes())
		if seen[blinding] {
			t.Errorf("value %d has no blinder, or another's", 1+e)
		}
		seen[blinding] = true
	}
}
