package group

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/gtank/ristretto255"
	"pgregory.net/rapid"
)

// The oracle is gtank/ristretto255, which shares only the field with us.

func oraclePoint(t rapid.TB, p *Point) *ristretto255.Element {
	e, err := ristretto255.NewIdentityElement().SetCanonicalBytes(p.Bytes())
	if err != nil {
		t.Fatalf("the oracle refuses our encoding %x", p.Bytes())
	}
	return e
}

func oracleScalar(s *Scalar) *ristretto255.Scalar {
	o, _ := ristretto255.NewScalar().SetCanonicalBytes(s.Bytes())
	return o
}

func oracleSum(t rapid.TB, scalars []Scalar, points []Point) *ristretto255.Element {
	sum := ristretto255.NewIdentityElement()
	for i := range points {
		sum.Add(sum, ristretto255.NewIdentityElement().ScalarMult(oracleScalar(&scalars[i]), oraclePoint(t, &points[i])))
	}
	return sum
}

func agree(t rapid.TB, what string, got *Point, want *ristretto255.Element) {
	t.Helper()
	if !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Fatalf("%s = %x, the oracle says %x", what, got.Bytes(), want.Bytes())
	}
}

var anyBlock = rapid.Map(rapid.SliceOfN(rapid.Byte(), 64, 64), func(b []byte) *[64]byte { return (*[64]byte)(b) })

var anyScalar = rapid.OneOf(
	rapid.Map(anyBlock, ScalarFromUniform),
	rapid.Map(rapid.Int64(), ScalarFromInt64),
	rapid.Map(rapid.Byte(), func(b byte) *Scalar { // equal digits, for the longest carries
		s, _ := DecodeScalar(append(bytes.Repeat([]byte{b}, 31), b&15))
		return s
	}),
)

var anyPoint = rapid.OneOf(rapid.Map(anyBlock, fromUniform), rapid.Just(&Point{}), rapid.Just(Generator()))

func TestArithmeticAgreesWithOracle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, q, s := anyPoint.Draw(t, "p"), anyPoint.Draw(t, "q"), anyScalar.Draw(t, "s")
		op, oq, os := oraclePoint(t, p), oraclePoint(t, q), oracleScalar(s)
		o := ristretto255.NewIdentityElement
		agree(t, "p + q", new(Point).Add(p, q), o().Add(op, oq))
		agree(t, "p − q", new(Point).Sub(p, q), o().Subtract(op, oq))
		agree(t, "−p", new(Point).Neg(p), o().Negate(op))
		agree(t, "s·p", new(Point).ScalarMult(s, p), o().ScalarMult(os, op))
		agree(t, "s·p by a multiplier", Multiplier(p)(s), o().ScalarMult(os, op))
		agree(t, "s·p by table", new(Point).TableMult(s, NewTable(p)), o().ScalarMult(os, op))
		agree(t, "s·G", new(Point).ScalarBaseMult(s), o().ScalarBaseMult(os))
		alias := *p
		agree(t, "p + p in place", alias.Add(&alias, &alias), o().Add(op, op))
		if p.Equal(q) != (op.Equal(oq) == 1) || p.IsIdentity() != (op.Equal(o()) == 1) {
			t.Fatal("Equal or IsIdentity disagrees with the oracle")
		}
		m := rapid.Uint64().Draw(t, "m")
		agree(t, "m·G", &Encrypt(generatorTable(), []uint64{m}, make([]Scalar, 1))[0].B, o().ScalarBaseMult(oracleScalar(ScalarFromUint64(m))))
		block := anyBlock.Draw(t, "block")
		derived, _ := o().SetUniformBytes(block[:])
		agree(t, "derived element", fromUniform(block), derived)
	})
}

func TestManyAtOnceAgreeWithOracle(t *testing.T) {
	o := ristretto255.NewIdentityElement
	key := HashToPoint("test", nil)
	table, oracleKey := NewTable(key), oraclePoint(t, key)
	rapid.Check(t, func(t *rapid.T) {
		n, s := rapid.IntRange(0, 2*laneCount+1).Draw(t, "n"), anyScalar.Draw(t, "s")
		points, scalars, counts := make([]Point, n), make([]Scalar, n), make([]uint64, n)
		for i := range n {
			points[i], scalars[i], counts[i] = *anyPoint.Draw(t, "p"), *anyScalar.Draw(t, "r"), rapid.Uint64().Draw(t, "m")
		}
		products, sums, ciphertexts := ScalarMultAll(s, points), slices.Clone(points), Encrypt(table, counts, scalars)
		AddTableMults(sums, scalars, table)
		var encoded []byte
		for i := range n {
			p, r, m := oraclePoint(t, &points[i]), oracleScalar(&scalars[i]), oracleScalar(ScalarFromUint64(counts[i]))
			rKey := o().ScalarMult(r, oracleKey)
			agree(t, "s·p", &products[i], o().ScalarMult(oracleScalar(s), p))
			agree(t, "p + r·PK", &sums[i], o().Add(p, rKey))
			encoded = slices.Concat(encoded, o().ScalarBaseMult(r).Bytes(), o().Add(o().ScalarBaseMult(m), rKey).Bytes())
		}
		if !bytes.Equal(AppendCiphertexts(nil, ciphertexts), encoded) {
			t.Fatal("the ciphertexts are not the oracle's")
		}
	})
}

// An element is any of four curve points, and all must encode alike.
func TestEveryCurvePointOfAnElementEncodesAlike(t *testing.T) {
	quarter := extended{x: *sqrtM1, z: *feOne}
	rapid.Check(t, func(t *rapid.T) {
		p := anyPoint.Draw(t, "p")
		points := []Point{*p, *p, *p, *p}
		for i := 1; i < len(points); i++ {
			points[i].Add(&points[i-1], new(Point).put(quarter))
		}
		if got := AppendPoints(nil, points); !bytes.Equal(got, bytes.Repeat(p.Bytes(), 4)) {
			t.Fatalf("%x encodes as %x", p.Bytes(), got)
		}
	})
}

// randomTerms mixes decoded points, whose z is 1, with computed ones.
func randomTerms(n int) ([]Scalar, []Point) {
	scalars, points := make([]Scalar, n), make([]Point, n)
	for i := range points {
		scalars[i], points[i] = *RandomScalar(), *HashToPoint("test", []byte(rand.Text()))
		if i%16 != 0 {
			points[i].Decode(points[i].Bytes())
		}
	}
	return scalars, points
}

func TestMultiScalarMultAgreesWithOracle(t *testing.T) {
	for _, n := range []int{0, 1, 2, 7, 95, 96, 129, 700} {
		scalars, points := randomTerms(n)
		for i := 0; i+1 < n; i += 5 { // special values, and repeats that meet in a bucket
			scalars[i], points[i] = *anyScalar.Example(i), *anyPoint.Example(i)
			scalars[i+1], points[i+1] = scalars[i], points[i]
		}
		want := oracleSum(t, scalars, points)
		agree(t, fmt.Sprint("constant-time sum of ", n), new(Point).MultiScalarMult(scalars, points), want)
		agree(t, fmt.Sprint("variable-time sum of ", n), new(Point).VarTimeMultiScalarMult(scalars, points), want)
	}
}

func TestSignedDigitsAddUp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, width := anyScalar.Draw(t, "s"), rapid.IntRange(minWidth, maxWidth).Draw(t, "width")
		digits := signedDigits([]Scalar{*s}, width, windowGroups(width, 1)).all
		var sum Scalar
		for w := len(digits) - 1; w >= 0; w-- {
			if half := int16(1) << (width - 1); digits[w] <= -half || digits[w] > half {
				t.Fatalf("digit %d has no bucket", digits[w])
			}
			sum.MultiplyAdd(&sum, ScalarFromUint64(1<<width), ScalarFromInt64(int64(digits[w])))
		}
		if sum.Equal(s) == 0 {
			t.Fatal("the digits do not add up to the scalar")
		}
	})
}

func TestSubsetSum(t *testing.T) {
	_, all := randomTerms(140)
	rapid.Check(t, func(t *rapid.T) {
		chosen := rapid.SliceOfN(rapid.Bool(), 0, len(all)).Draw(t, "chosen")
		bits := make([]uint64, (len(chosen)+63)/64)
		var want Point
		for i, in := range chosen {
			if in {
				bits[i/64] |= 1 << (i % 64)
				want.Add(&want, &all[i])
			}
		}
		if !SubsetSums([][]uint64{bits}, NewBasis(all[:len(chosen)]))[0].Equal(&want) {
			t.Fatal("wrong sum")
		}
	})
}

func TestScalarHelpers(t *testing.T) {
	for _, v := range []int64{1, 2, math.MaxInt64, math.MinInt64} {
		minus := new(Scalar).Negate(ScalarFromUint64(uint64(v)))
		if ScalarFromInt64(-v).Equal(minus) == 0 {
			t.Errorf("ScalarFromInt64(%d) is wrong", -v)
		}
	}
}

func TestCiphertextsAdd(t *testing.T) {
	secret := RandomScalar()
	key := NewTable(new(Point).ScalarBaseMult(secret))
	randomness, _ := randomTerms(3)
	var sum, c Ciphertext
	for _, c = range Encrypt(key, []uint64{0, 5, 1 << 32}, randomness) {
		sum.Add(&sum, &c)
	}
	decoded, err := DecodeCiphertexts(sum.AppendTo(nil))
	if err != nil || !bytes.Equal(decoded[0].AppendTo(nil), sum.AppendTo(nil)) || bytes.Equal(decoded[0].AppendTo(nil), c.AppendTo(nil)) {
		t.Fatalf("the sum does not survive encoding: %v", err)
	}
	var plain Point
	plain.Sub(&sum.B, plain.ScalarMult(secret, &sum.A))
	if !plain.Equal(new(Point).ScalarBaseMult(ScalarFromUint64(5 + 1<<32))) {
		t.Fatal("the sum decrypts wrongly")
	}
}
