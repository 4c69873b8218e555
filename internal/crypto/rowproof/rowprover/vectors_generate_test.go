package rowprover

import (
	"encoding/hex"
	"math"
	"math/big"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
)

func generateVectors() []vector {
	return slices.Concat(validVectors(false), statementVectors(), encodingVectors(), cheatingVectors(sampleForger), attackVectors())
}

func validVectors(halved bool) (vectors []vector) {
	add := func(name, hunts string, s *rowproof.Statement, w Witness, changes ...func(*forger)) {
		s.Format = formatOf(halved)
		f := newForger(s, w)
		for _, change := range changes {
			change(f)
		}
		v := newVector(name, "valid", hunts, f.item(f.report()))
		v.Steps = &vectorSteps{w.Counts, f.layout.Rows, f.layout.Columns, f.c.Y[0].Bytes(), f.c.U[1].Bytes(), f.c.W[0].Bytes()}
		vectors = append(vectors, v)
	}
	plain := func(name, hunts string, bounds, counts []uint64, constraints ...rowproof.Constraint) {
		add(name, hunts, &rowproof.Statement{Bounds: bounds, Constraints: constraints}, Witness{Counts: counts})
	}
	s, w := sample()
	add("sample", "the report that most refused vectors start from", s, w)
	add("identity points", "refusing the identity, which only harms the prover", s, w, func(f *forger) { f.r[1] = scalar(0) })
	plain("one bit", "a slot of one column", []uint64{1}, []uint64{1})
	plain("bits", "rows of 0-or-1 ciphertexts", repeat(1, 11), []uint64{1, 0, 0, 1, 1, 1, 0, 1, 0, 0, 1})
	plain("largest bound", "32-bit arithmetic", repeat(rowproof.MaxBound, 3), []uint64{0, rowproof.MaxBound - 1, rowproof.MaxBound})
	plain("every count to 6", "a wrong last weight", repeat(6, 7), []uint64{0, 1, 2, 3, 4, 5, 6})
	plain("all bounds different", "sorting bounds as text, or not at all", []uint64{256, 9, 255, 10, 1}, []uint64{256, 9, 128, 0, 1})
	plain("interleaved bounds", "an unstable sort", []uint64{900, 30, 900, 30, 900, 30, 900}, []uint64{1, 2, 3, 4, 5, 6, 7})
	plain("tie between layouts", "taking the most rows of a tie", []uint64{3, 3}, []uint64{1, 2})
	plain("repeated term", "keeping one term for each index", []uint64{9}, []uint64{4},
		rowproof.Constraint{Terms: []rowproof.Term{{Index: 0, Anchor: false, Coefficient: 2}, {Index: 0, Anchor: false, Coefficient: 3}, {Index: 0, Anchor: false, Coefficient: 0}}, Total: 20}, rowproof.Constraint{})
	plain("extreme coefficients", "64-bit overflow, or numbers read as floats", repeat(9, 3), []uint64{9, 8, 8},
		rowproof.Constraint{Terms: []rowproof.Term{{Index: 0, Anchor: false, Coefficient: math.MinInt64}, {Index: 1, Anchor: false, Coefficient: math.MaxInt64}, {Index: 2, Anchor: false, Coefficient: 1}}, Total: math.MinInt64})
	add("all zeros, of a true statement", "refusing a report that is true, though it hides nothing",
		&rowproof.Statement{Bounds: []uint64{9}}, Witness{Counts: []uint64{0}}, func(f *forger) {
			for _, secrets := range [][]group.Scalar{f.r, f.s, f.p, f.beta} {
				clear(secrets)
			}
			f.rStar = scalar(0)
		})
	s, w = realReport(50_037)
	add("confusion matrix and lanes", "a report of the real size", s, w)
	return vectors
}

// statementVectors check the sample's honest report against something else.
func statementVectors() (vectors []vector) {
	f := sampleForger()
	report := f.report()
	add := func(name, result, hunts string, change func(*rowproof.Statement)) {
		s, _ := sample()
		change(s)
		vectors = append(vectors, newVector(name, result, hunts, rowproof.Item{Key: testKey, Statement: s, Report: report}))
	}
	add("no ciphertexts", "statement", "an empty layout", func(s *rowproof.Statement) { *s = rowproof.Statement{Bounds: []uint64{}} })
	add("bound 0", "statement", "a slot with no columns", func(s *rowproof.Statement) { s.Bounds[0] = 0 })
	add("bound above 2^32", "statement", "constraints that can wrap", func(s *rowproof.Statement) { s.Bounds[0] = rowproof.MaxBound + 1 })
	add("anchor bound 0", "statement", "an anchor that was never proved", func(s *rowproof.Statement) { s.Anchors[0].Bound = 0 })
	add("anchor bound above 2^32", "statement", "constraints that can wrap", func(s *rowproof.Statement) { s.Anchors[0].Bound = rowproof.MaxBound + 1 })
	add("index past the ciphertexts", "statement", "reading on into the anchors", func(s *rowproof.Statement) {
		s.Constraints[0].Terms[2] = rowproof.Term{Index: 5, Anchor: false, Coefficient: -1}
	})
	add("index past the anchors", "statement", "a panic", func(s *rowproof.Statement) { s.Constraints[0].Terms[2].Index = 2 })
	add("negative index", "statement", "counting from the end", func(s *rowproof.Statement) { s.Constraints[0].Terms[0].Index = -3 })
	add("malformed anchor", "statement", "not decoding anchors", func(s *rowproof.Statement) { s.Anchors[1].Ciphertext[63] |= 0x80 })

	const unhashed = "leaving it out of the hash"
	add("another context", "commitments", "replay by another hospital", func(s *rowproof.Statement) { s.Context[9]++ })
	add("context with a 0 after it", "commitments", "padding the context", func(s *rowproof.Statement) { s.Context = append(s.Context, 0) })
	add("another bound of the same width", "commitments", unhashed, func(s *rowproof.Statement) { copy(s.Bounds, repeat(101, 3)) })
	add("another total", "commitments", unhashed, func(s *rowproof.Statement) { s.Constraints[1].Total++ })
	add("another coefficient", "commitments", unhashed, func(s *rowproof.Statement) { s.Constraints[1].Terms[0].Coefficient++ })
	add("another index", "commitments", unhashed, func(s *rowproof.Statement) { s.Constraints[0].Terms[0].Index = 1 })
	add("a ciphertext for an anchor", "commitments", unhashed, func(s *rowproof.Statement) { s.Constraints[0].Terms[2].Anchor = false })
	add("constraints swapped", "commitments", "sorting constraints", func(s *rowproof.Statement) { slices.Reverse(s.Constraints) })
	add("a constraint fewer", "commitments", unhashed, func(s *rowproof.Statement) { s.Constraints = s.Constraints[:1] })
	add("anchors swapped", "commitments", unhashed, func(s *rowproof.Statement) { slices.Reverse(s.Anchors) })
	add("another anchor bound", "commitments", unhashed, func(s *rowproof.Statement) { s.Anchors[0].Bound++ })
	add("an unused anchor more", "commitments", unhashed, func(s *rowproof.Statement) { s.Anchors = append(s.Anchors, s.Anchors[0]) })

	f.key = &rowproof.Key{Encoded: make([]byte, group.PointSize)}
	return append(vectors,
		newVector("another key", "commitments", unhashed, rowproof.Item{Key: otherKey, Statement: f.statement, Report: report}),
		newVector("identity key", "statement", "a key that hides nothing", f.item(f.report())))
}

// rewritten changes element k of one part before it is hashed, so that the rest of
// the proof fits it.
func rewritten(part string, k int, change func([]byte)) rowproof.Item {
	f := sampleForger()
	f.rewrite = func(name string, b []byte) {
		if name == part {
			change(element(b, k))
		}
	}
	return f.item(f.report())
}

// asInteger changes a little-endian integer.
func asInteger(change func(*big.Int)) func([]byte) {
	return func(b []byte) {
		slices.Reverse(b)
		n := new(big.Int).SetBytes(b)
		change(n)
		slices.Reverse(n.FillBytes(b))
	}
}

func encodingVectors() (vectors []vector) {
	add := func(name, result, hunts string, item rowproof.Item) {
		vectors = append(vectors, newVector(name, result, hunts, item))
	}
	f := sampleForger()
	report := f.report()
	add("empty report", "length", "a panic", f.item(nil))
	add("a byte short", "length", "padding with zeros", f.item(report[:len(report)-1]))
	add("a byte long", "length", "ignoring what follows", f.item(slices.Concat(report, []byte{0})))
	add("a decoding hint", "length", "trusting bytes outside the format", f.item(slices.Concat(report, report[:32])))
	add("ciphertexts alone", "length", "an optional proof", f.item(report[:5*group.CiphertextSize]))

	p := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	topBit, negate := func(b []byte) { b[31] |= 0x80 }, asInteger(func(n *big.Int) { n.Sub(p, n) })
	plusOrder := asInteger(func(n *big.Int) { n.Add(n, order) })
	replace := func(s string) func([]byte) { return func(b []byte) { copy(b, must(hex.DecodeString(s))) } }
	const masking, signless, reducing = "masking the top bit", "not checking the sign of s", "reducing modulo ℓ"
	add("A with its top bit set", "point", masking, rewritten("ciphertexts", 0, topBit))
	add("last B with its top bit set", "point", masking, rewritten("ciphertexts", -1, topBit))
	add("B negative", "point", signless, rewritten("ciphertexts", 1, negate))
	add("C_0 negative", "point", signless, rewritten("commitments", 0, negate))
	add("C_R with its top bit set", "point", masking, rewritten("commitments", -1, topBit))
	add("A* negative", "point", signless, rewritten("mask", 0, negate))
	add("B* with its top bit set", "point", masking, rewritten("mask", 1, topBit))
	add("A is p + 3", "point", "reducing modulo p", rewritten("ciphertexts", 2, asInteger(func(n *big.Int) { n.Add(p, big.NewInt(3)) })))
	add("A has y = 0", "point", "not checking y", rewritten("ciphertexts", 2, asInteger(func(n *big.Int) { n.Sub(p, big.NewInt(1)) })))
	add("A is off the curve", "point", "not checking the square root", rewritten("ciphertexts", 2, replace("26948d35ca62e643e26a83177332e6b6afeb9d08e4268b650f1f5bbd8d81d371")))
	add("A has a negative xy", "point", "not checking the sign of xy", rewritten("ciphertexts", 2, replace("3eb858e78f5a7254d8c9731174a94f76755fd3941c0ac93735c07ba14579630e")))
	add("q_0 plus ℓ", "scalar", reducing, rewritten("q", 0, plusOrder))
	add("q_R plus ℓ", "scalar", reducing, rewritten("q", -1, plusOrder))
	add("f_0 plus ℓ", "scalar", reducing, rewritten("response", 0, plusOrder))
	add("β plus ℓ", "scalar", reducing, rewritten("response", -2, plusOrder))
	add("ρ plus ℓ", "scalar", reducing, rewritten("response", -1, plusOrder))
	add("ρ with its top bit set", "scalar", masking, rewritten("response", -1, topBit))
	add("ρ is ℓ", "scalar", "comparing with > instead of ≥", rewritten("response", -1, asInteger(func(n *big.Int) { n.Set(order) })))

	increment := func(b []byte) { addToScalar(b, 0, *rowproof.One) }
	shift := func(b []byte) { addToPoint(b, 0, *rowproof.One, rowproof.PointG) }
	add("all zeros", "randomness", "stopping after the first equation, which 0 = 0 meets", f.item(make([]byte, len(report))))
	add("q_0 off by one", "commitments", "skipping the first equation", rewritten("q", 0, increment))
	add("q_R off by one", "commitments", "skipping the last row", rewritten("q", -1, increment))
	add("C_R shifted", "commitments", "skipping the last row", rewritten("commitments", -1, shift))
	add("last f off by one", "commitments", "skipping the last column", rewritten("response", -3, increment))
	add("β off by one", "commitments", "skipping the first equation", rewritten("response", -2, increment))
	add("ρ off by one", "randomness", "skipping the second equation", rewritten("response", -1, increment))
	add("A shifted", "randomness", "checking only B, so that the sum never opens", rewritten("ciphertexts", 0, shift))
	add("A* shifted", "randomness", "skipping the second equation", rewritten("mask", 0, shift))
	add("B* shifted", "counts", "skipping the third equation", rewritten("mask", 1, shift))
	return vectors
}

// cheatingVectors follow the protocol on a false witness.
func cheatingVectors(honest func() *forger) (vectors []vector) {
	add := func(name, result, hunts string, cheat func(*forger)) {
		f := honest()
		cheat(f)
		vectors = append(vectors, newVector(name, result, hunts, f.item(f.report())))
	}
	const untied, unbits = "not tying plaintexts to the bits", "not forcing bits"
	add("count one above its bound", "counts", untied, func(f *forger) { f.m[0] = scalar(101) })
	add("count of −1", "counts", untied, func(f *forger) { f.m[1] = scalar(-1) })
	add("count of 127 as seven ones", "counts", "a last weight of 64", func(f *forger) {
		f.m[0] = scalar(127)
		for k := range 7 {
			*f.bit(0, k) = *rowproof.One
		}
	})
	add("errors that cancel between rows", "counts", "one weight for all rows", func(f *forger) { f.m[0], f.m[1] = scalar(101), scalar(-1) })
	add("error that cancels in another slot", "counts", "one weight for all slots", func(f *forger) { f.m[0], *f.bit(3, 0) = scalar(99), scalar(0) })
	add("a bit in an unused slot", "counts", "skipping unused slots", func(f *forger) {
		for t, slot := range f.layout.Slots {
			if !slices.Contains(f.layout.Places, rowproof.Place{Row: f.layout.Rows, Slot: t}) {
				f.b[f.layout.Rows][slot.First] = *rowproof.One
			}
		}
	})
	add("a bit of 2", "commitments", unbits, func(f *forger) { f.stuff(1, scalar(2)) })
	add("a bit of −1", "commitments", unbits, func(f *forger) { f.stuff(1, scalar(-1)) })
	add("a bit of a billion", "commitments", unbits, func(f *forger) { f.stuff(0, scalar(billion)) })
	add("false total", "counts", "skipping the last constraint", func(f *forger) { f.statement.Constraints[1].Total++ })
	add("total of the wrong sign", "counts", "unsigned totals", func(f *forger) { f.statement.Constraints[1].Total = 2 })
	add("counts that miss their anchor", "counts", "skipping anchors", func(f *forger) { f.m[2], *f.bit(2, 0) = scalar(36), scalar(0) })
	add("errors that cancel between constraints", "counts", "one weight for all constraints", func(f *forger) {
		f.statement.Constraints[0].Total++
		f.statement.Constraints[1].Total--
	})
	add("total true only modulo 2^64", "counts", "64-bit overflow", func(f *forger) {
		f.statement.Constraints[1] = rowproof.Constraint{Terms: []rowproof.Term{{Index: 4, Anchor: false, Coefficient: math.MinInt64}}}
	})
	add("empty constraint with a total", "counts", "skipping empty constraints", func(f *forger) { f.statement.Constraints[1].Terms = nil })
	add("anchor with unknown randomness", "randomness", "leaving anchors out of the second equation", func(f *forger) { f.r[len(f.m)] = scalar(0) })
	return vectors
}

func attackVectors() []vector {
	colluders, wide, copier := collude(), forgeWide(), forgeCopy()
	smuggler, ledger := forgeAnchors()
	vectors := []vector{
		newVector("colluder with a billion", "randomness", "batch weights u_1, u_2, u_3, or any that depend only on x", colluders[0]),
		newVector("colluder's accomplice", "randomness", "the same, in a batch with the vector before", colluders[1]),
		newVector("eight columns for bound 5", "length", "taking the layout from the report", wide.item(wide.report())),
		newVector("a victim's ciphertext", "randomness", "not proving knowledge of r", copier.item(copier.report())),
		newVector("the prover's own anchors", "commitments", "taking anchors from the prover", rowproof.Item{Key: testKey, Statement: ledger, Report: smuggler.report()}),
		newVector("error moved from J to H", "commitments", "one generator for J and H", forgeWithEqualGenerators()),
	}
	for _, part := range hashedParts {
		f, report := forgeLate(part)
		vectors = append(vectors, newVector(part+" chosen after the challenges", "commitments", "leaving it out of the hash", f.item(report)))
	}
	return vectors
}
