package rowprover

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
)

// must unwraps the result of a set-up step that cannot fail.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func keyFor(secret *group.Scalar) *rowproof.Key {
	return must(rowproof.NewKey(new(group.Point).ScalarBaseMult(secret)))
}

var (
	testSecret = group.ScalarFromUint64(0x7a11b0a2d)
	testKey    = keyFor(testSecret)
	otherKey   = keyFor(group.ScalarFromUint64(0x07e2))
)

func decryptsTo(c *group.Ciphertext, m *group.Scalar) bool {
	var plain group.Point
	plain.Sub(&c.B, plain.ScalarMult(testSecret, &c.A))
	return plain.Equal(new(group.Point).ScalarBaseMult(m))
}

func prove(t rapid.TB, key *rowproof.Key, s *rowproof.Statement, w Witness) []byte {
	t.Helper()
	report, _, err := Prove(key, s, w)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func repeat(value uint64, n int) []uint64 { return slices.Repeat([]uint64{value}, n) }

// enrol proves class counts, and returns them as anchors.
func enrol(counts []uint64, bound uint64) ([]rowproof.Anchor, []rowproof.Opening) {
	s := &rowproof.Statement{Context: []byte("enrolment"), Bounds: repeat(bound, len(counts))}
	report, openings, err := Prove(testKey, s, Witness{Counts: counts, Seed: new([32]byte)})
	return must(s.AnchorsOf(must(report, err))), openings
}

func laneBounds(records uint64, lanes int) []uint64 {
	q, longer := records/uint64(lanes), int(records%uint64(lanes))
	return slices.Concat(repeat(q+1, longer), repeat(q, lanes-longer))
}

// realReport is a 10-class confusion matrix whose rows add up to anchors, and
// 100 lanes that add up to its diagonal.
func realReport(records uint64) (*rowproof.Statement, Witness) {
	s := &rowproof.Statement{Context: []byte("report"), Bounds: slices.Concat(repeat(records, 100), laneBounds(records, 100))}
	w := Witness{Counts: make([]uint64, 200)}
	var diagonal rowproof.Constraint
	for class := range 10 {
		row := rowproof.Constraint{Terms: []rowproof.Term{{Index: class, Anchor: true, Coefficient: -1}}}
		for k := 10 * class; k < 10*class+10; k++ {
			w.Counts[k], w.Counts[100+k] = 20, 2
			row.Terms = append(row.Terms, rowproof.Term{Index: k, Anchor: false, Coefficient: 1})
			diagonal.Terms = append(diagonal.Terms, rowproof.Term{Index: 100 + k, Anchor: false, Coefficient: -1})
		}
		diagonal.Terms = append(diagonal.Terms, rowproof.Term{Index: 11 * class, Anchor: false, Coefficient: 1})
		s.Constraints = append(s.Constraints, row)
	}
	s.Constraints = append(s.Constraints, diagonal)
	s.Anchors, w.Anchors = enrol(repeat(200, 10), records)
	return s, w
}

func TestRealReport(t *testing.T) {
	s, w := realReport(50_037)
	report, openings, err := Prove(testKey, s, w)
	if err != nil {
		t.Fatal(err)
	}
	ciphertexts, err := rowproof.Verify(testKey, s, report)
	if err != nil || len(ciphertexts) != len(w.Counts) {
		t.Fatalf("got %d ciphertexts and %v", len(ciphertexts), err)
	}
	for j := range ciphertexts {
		if openings[j].Count != w.Counts[j] || !decryptsTo(&ciphertexts[j], group.ScalarFromUint64(w.Counts[j])) {
			t.Fatalf("ciphertext %d holds the wrong count", j)
		}
	}
}

var anyBound = rapid.OneOf(rapid.Uint64Range(1, rowproof.MaxBound), rapid.SampledFrom([]uint64{1, 2, 3, 255, 256, rowproof.MaxBound - 1, rowproof.MaxBound}))

// drawTrue draws a small statement with a witness.
func drawTrue(t *rapid.T, key *rowproof.Key) (*rowproof.Statement, Witness) {
	bounds := rapid.SampledFrom(rapid.SliceOfN(anyBound, 1, 2).Draw(t, "different bounds"))
	s := &rowproof.Statement{Context: rapid.SliceOf(rapid.Byte()).Draw(t, "context"), Bounds: rapid.SliceOfN(bounds, 1, 8).Draw(t, "bounds")}
	s.Format = formatOf(rapid.Bool().Draw(t, "halved"))
	var w Witness
	for _, bound := range s.Bounds {
		w.Counts = append(w.Counts, rapid.Uint64Range(0, bound).Draw(t, "count"))
	}
	for range rapid.IntRange(0, 2).Draw(t, "anchors") {
		o := rowproof.Opening{Count: rapid.Uint64Range(0, 9).Draw(t, "anchor"), Randomness: *group.RandomScalar()}
		w.Anchors = append(w.Anchors, o)
		s.Anchors = append(s.Anchors, rowproof.Anchor{Ciphertext: [64]byte(Encrypt(key, []rowproof.Opening{o})), Bound: 9})
	}
	for range rapid.IntRange(0, 3).Draw(t, "constraints") {
		var c rowproof.Constraint
		for _, j := range rapid.SliceOfN(rapid.IntRange(0, len(s.Bounds)+len(s.Anchors)-1), 0, 6).Draw(t, "terms") {
			a := rapid.Int64Range(-1<<20, 1<<20).Draw(t, "coefficient")
			if k := j - len(s.Bounds); k >= 0 {
				c.Terms, c.Total = append(c.Terms, rowproof.Term{Index: k, Anchor: true, Coefficient: a}), c.Total+a*int64(w.Anchors[k].Count)
			} else {
				c.Terms, c.Total = append(c.Terms, rowproof.Term{Index: j, Anchor: false, Coefficient: a}), c.Total+a*int64(w.Counts[j])
			}
		}
		s.Constraints = append(s.Constraints, c)
	}
	return s, w
}

func TestTrueStatementsPass(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, w := drawTrue(t, testKey)
		if _, err := rowproof.Verify(testKey, s, prove(t, testKey, s, w)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestProveRefusesFalseStatements(t *testing.T) {
	for name, spoil := range map[string]func(*rowproof.Statement, *Witness){
		"count above its bound": func(s *rowproof.Statement, w *Witness) { w.Counts[1] = 10 },
		"count of 2^64 − 1":     func(s *rowproof.Statement, w *Witness) { w.Counts[1] = math.MaxUint64 },
		"broken constraint":     func(s *rowproof.Statement, w *Witness) { w.Counts[0]++ },
		"missing count":         func(s *rowproof.Statement, w *Witness) { w.Counts = w.Counts[:1] },
		"missing anchor":        func(s *rowproof.Statement, w *Witness) { w.Anchors = nil },
		"wrong anchor count":    func(s *rowproof.Statement, w *Witness) { w.Counts[0]++; w.Anchors[0].Count++ },
		"wrong randomness":      func(s *rowproof.Statement, w *Witness) { w.Anchors[0].Randomness = *rowproof.One },
	} {
		s := &rowproof.Statement{Bounds: []uint64{9, 9}, Constraints: []rowproof.Constraint{{Terms: []rowproof.Term{{Index: 0, Anchor: false, Coefficient: 1}, {Index: 0, Anchor: true, Coefficient: -1}}}}}
		w := Witness{Counts: []uint64{4, 9}}
		s.Anchors, w.Anchors = enrol([]uint64{4}, 9)
		prove(t, testKey, s, w)
		spoil(s, &w)
		if _, _, err := Prove(testKey, s, w); !errors.Is(err, ErrWitness) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestSeedFixesCiphertextsButNotTheProof(t *testing.T) {
	s, seed := &rowproof.Statement{Context: []byte("a"), Bounds: repeat(9, 3)}, &[32]byte{1}
	counts := []uint64{1, 2, 3}
	l := must(s.Layout())
	report := prove(t, testKey, s, Witness{Counts: counts, Seed: seed})
	first, again := must(l.Split(report)), must(l.Split(prove(t, testKey, s, Witness{Counts: counts, Seed: seed})))
	if !bytes.Equal(first.Ciphertexts, again.Ciphertexts) || bytes.Equal(first.Commitments, again.Commitments) {
		t.Error("a seed must fix the ciphertexts, and nothing else")
	}
	openings := DeriveOpenings(testKey, s.Context, counts, seed)
	if !Encrypts(testKey, s, report, openings) {
		t.Error("the derived openings do not open the report")
	}
	if Encrypts(testKey, s, report, openings[:2]) || Encrypts(testKey, s, report[1:], openings) ||
		Encrypts(testKey, s, prove(t, testKey, s, Witness{Counts: counts}), openings) {
		t.Error("Encrypts accepts too few openings, a short report, or another report")
	}
	for name, other := range map[string][]rowproof.Opening{
		"seed":    DeriveOpenings(testKey, s.Context, counts, &[32]byte{2}),
		"key":     DeriveOpenings(otherKey, s.Context, counts, seed),
		"context": DeriveOpenings(testKey, []byte("b"), counts, seed),
		"count":   DeriveOpenings(testKey, s.Context, []uint64{1, 2, 4}, seed),
	} {
		if other[0].Randomness.Equal(&openings[0].Randomness) == 1 || Encrypts(testKey, s, report, other) {
			t.Errorf("another %s gives the same randomness", name)
		}
	}
}

func BenchmarkProve(b *testing.B) {
	s, w := realReport(50_037)
	for b.Loop() {
		prove(b, testKey, s, w)
	}
}

func BenchmarkVerifyBatch(b *testing.B) {
	s, w := realReport(50_037)
	items := make([]rowproof.Item, 40)
	for i := range items {
		items[i] = rowproof.Item{Key: testKey, Statement: s, Report: prove(b, testKey, s, w)}
	}
	for _, c := range []struct {
		name      string
		size, bad int
	}{{"1", 1, 0}, {"8", 8, 0}, {"40", 40, 0}, {"40-one-bad", 40, 1}, {"40-all-bad", 40, 40}} {
		batch := slices.Clone(items[:c.size])
		for i := range c.bad {
			batch[i].Report = slices.Clone(batch[i].Report)
			batch[i].Report[len(batch[i].Report)-group.ScalarSize] ^= 1
		}
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				for i, v := range rowproof.VerifyBatch(batch) {
					if (v.Err != nil) != (i < c.bad) {
						b.Fatalf("report %d: %v", i, v.Err)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*c.size), "µs/report")
		})
	}
}
