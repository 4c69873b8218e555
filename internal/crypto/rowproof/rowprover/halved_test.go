package rowprover

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// halvedForger has the sample's statement with more counts, for two rows, two halvings, and a column in no slot.
func halvedForger() *forger {
	s, w := sample()
	s.Bounds, w.Counts, s.Format = append(s.Bounds, 2000, 2000), append(w.Counts, 2000, 1023), rowproof.Halved
	return newForger(s, w)
}

// halve is the naive twin of challenges.halve.
func (f *forger) halve(response []group.Scalar, beta, rho group.Scalar) []byte {
	proof := appendScalars(nil, f.val(response), beta, rho)
	f.rewrite("response", proof)
	f.c.Transcript.Append("response", proof)
	f.xi, f.h = *f.c.Transcript.Challenge("xi"), nil
	n, g, k := make([]group.Scalar, len(response)), slices.Clone(rowproof.Generators.Points(len(response))), *rowproof.One
	for c := range n {
		unit := make([]group.Scalar, len(n))
		k, unit[c] = times(k, *f.c.Lambda), *rowproof.One
		shift := minus(over(times(f.xi, f.val(unit)), times(k, k)), over(*scalars.Total(f.c.U[1:]), scalar(2)))
		n[c] = times(k, plus(response[c], shift))
		g[c].ScalarMult(new(over(*rowproof.One, k)), &g[c])
	}
	for len(n) > 12 {
		half := len(n) / 2
		var x, y group.Point
		x.VarTimeMultiScalarMult(append(slices.Concat(n[half:], n[:half]), times(scalar(-2), *scalars.Dot(n[:half], n[half:]))), append(slices.Clip(g), *rowproof.PointJ))
		y.VarTimeMultiScalarMult(append(slices.Clip(n[half:]), times(scalar(-1), *scalars.Dot(n[half:], n[half:]))), append(slices.Clip(g[half:]), *rowproof.PointJ))
		sent := y.AppendTo(x.Bytes())
		f.rewrite("halves", sent)
		f.c.Transcript.Append("halves", sent)
		h := f.c.Transcript.Challenge("h")
		for c := range half {
			n[c] = plus(n[c], times(*h, n[half+c]))
			g[c].Add(&g[c], new(group.Point).ScalarMult(h, &g[half+c]))
		}
		proof, n, g, f.h = append(proof, sent...), n[:half], g[:half], append(f.h, *h)
	}
	left := appendScalars(nil, n...)
	f.rewrite("left", left)
	return append(proof, left...)
}

// changing has one part changed before it is hashed.
func (f *forger) changing(part string, change func([]byte)) *forger {
	f.rewrite = func(name string, b []byte) {
		if name == part {
			change(b)
		}
	}
	return f
}

// forgeValue encrypts a billion, and sends the v that the ciphertexts need. It returns by how much that is not val(f).
func forgeValue() (f *forger, report []byte, excess group.Scalar) {
	f = halvedForger()
	f.m[0] = scalar(billion)
	report = f.changing("response", func(b []byte) {
		excess = times(f.c.W[0], scalar(billion-100))
		addToScalar(b, 0, excess)
	}).report()
	return f, report, excess
}

// lateForgeries each make a report with a count of a billion, and return it before and after one of its parts is fitted to the challenges.
var lateForgeries = []struct {
	name  string
	forge func() (f *forger, before, after []byte)
}{
	{"v chosen after ξ", func() (*forger, []byte, []byte) {
		// The mask makes up for v in the third equation, so this takes a verifier that hashes neither.
		f := halvedForger().stuff(0, scalar(billion))
		before := f.report()
		after, by := slices.Clone(before), over(f.poleError(), plus(f.xi, f.xi))
		addToScalar(must(f.layout.Split(after)).Response, 0, by)
		addToPoint(must(f.layout.Split(after)).Mask, 1, by, rowproof.PointG)
		return f, before, after
	}},
	{"the first X chosen after its challenge", func() (*forger, []byte, []byte) {
		f, before, excess := forgeValue()
		after := slices.Clone(before)
		addToPoint(must(f.layout.Split(after)).Halves, 0, over(times(plus(f.xi, f.xi), excess), f.h[0]), rowproof.PointJ)
		return f, before, after
	}},
	{"the last Y chosen after its challenge", func() (*forger, []byte, []byte) {
		f := halvedForger().stuff(0, scalar(billion))
		before := f.report()
		after, h := slices.Clone(before), f.h[len(f.h)-1]
		addToPoint(must(f.layout.Split(after)).Halves, -1, over(f.poleError(), minus(*rowproof.One, times(h, h))), rowproof.PointJ)
		return f, before, after
	}},
}

func TestAttackHalvingLeftOutOfTheHash(t *testing.T) {
	for _, late := range lateForgeries {
		t.Run(late.name, func(t *testing.T) {
			f, before, after := late.forge()
			// A verifier that does not hash the part keeps the earlier challenges.
			hashed, sent, careless := must(f.layout.Split(before)), must(f.layout.Split(after)), must(rowproof.NewEquations(f.item(after)))
			c := rowproof.FirstChallenges(f.key, f.statement, f.layout, hashed.Ciphertexts, hashed.Commitments)
			must(0, c.Second(hashed.Mask, hashed.Q))
			careless.DeriveHalved(c, hashed, must(rowproof.DecodeScalars(sent.Q)), &must(rowproof.DecodeScalars(sent.Response))[0], must(rowproof.DecodeScalars(sent.Left)))
			expectCarelessPass(t, careless, scalar(billion))
			expect(t, f.item(after), rowproof.ErrCommitments)
		})
	}
}

func TestEveryValueOfAHalvedProofMatters(t *testing.T) {
	f := halvedForger()
	report, other := f.report(), halvedForger()
	other.statement.Context = []byte("other")
	spare := newForger(other.statement, Witness{Counts: make([]uint64, len(f.m))}).report()
	for k := range len(report) / 32 {
		changed := slices.Clone(report)
		copy(element(changed, k), element(spare, k))
		if _, err := rowproof.Verify(f.key, f.statement, changed); err == nil {
			t.Errorf("value %d can be changed", k)
		}
	}
}

func halvedVectors() (vectors []vector) {
	add := func(name, result, hunts string, f *forger) {
		vectors = append(vectors, newVector(name, result, hunts, f.item(f.report())))
	}
	add("two halvings", "valid", "the report that the refused vectors start from", halvedForger())
	f, _, _ := forgeValue()
	add("v fitted to the ciphertexts", "commitments", "not tying v to f", f)
	f = halvedForger()
	f.b[1][f.layout.Columns-1] = scalar(2)
	add("a bit of 2 in a column of no slot", "commitments", "giving those columns no y", f)
	// 6/5 and 2/5 have the errors b(b − 1) of 6/25 and −6/25.
	f = halvedForger()
	f.m[1], *f.bit(1, 0), *f.bit(1, 2) = over(scalar(14), scalar(5)), over(scalar(6), scalar(5)), over(scalar(2), scalar(5))
	add("errors that cancel between columns", "commitments", "one y for all columns", f)
	for _, c := range []struct {
		name, result, part string
		change             func([]byte)
	}{
		{"v off by one", "commitments", "response", func(b []byte) { addToScalar(b, 0, *rowproof.One) }},
		{"β off by one", "commitments", "response", func(b []byte) { addToScalar(b, 1, *rowproof.One) }},
		{"ρ off by one", "randomness", "response", func(b []byte) { addToScalar(b, 2, *rowproof.One) }},
		{"X shifted", "commitments", "halves", func(b []byte) { addToPoint(b, 0, *rowproof.One, rowproof.PointH) }},
		{"Y shifted", "commitments", "halves", func(b []byte) { addToPoint(b, 1, *rowproof.One, rowproof.PointJ) }},
		{"the last scalar off by one", "commitments", "left", func(b []byte) { addToScalar(b, -1, *rowproof.One) }},
		{"Y with its top bit set", "point", "halves", func(b []byte) { b[len(b)-1] |= 0x80 }},
		{"v with its top bit set", "scalar", "response", func(b []byte) { b[31] |= 0x80 }},
		{"the last scalar with its top bit set", "scalar", "left", func(b []byte) { b[len(b)-1] |= 0x80 }},
	} {
		add(c.name, c.result, "not checking that value", halvedForger().changing(c.part, c.change))
	}
	for _, late := range lateForgeries {
		f, _, report := late.forge()
		vectors = append(vectors, newVector(late.name, "commitments", "leaving it out of the hash", f.item(report)))
	}
	f = newForger(&rowproof.Statement{Bounds: []uint64{rowproof.MaxBound}}, Witness{Counts: []uint64{7}})
	whole := f.report()
	f.statement.Format = rowproof.Halved
	vectors = append(vectors, newVector("a whole response", "length", "taking the format from the report", f.item(whole)))
	return slices.Concat(validVectors(true), vectors, cheatingVectors(halvedForger))
}
