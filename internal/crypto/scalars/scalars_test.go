package scalars

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// awkward returns scalars whose limbs, inside and out, are at the edges, and random ones.
func awkward() []Scalar {
	const full = math.MaxUint64
	edges := []Limbs{{}, {1}, {full}, {full, full, full, 1<<60 - 1}, {0, 0, 0, 1 << 60}, {order[0] - 1, order[1], 0, 1 << 60}}
	v := append(Random(40), shrunk(edges)...)
	return append(v, Scaled(&twoTo256, shrunk(edges))...)
}

func fromInt(k int64) *Scalar {
	b := make([]byte, 2*size)
	new(big.Int).Abs(big.NewInt(k)).FillBytes(b)
	slices.Reverse(b)
	s, _ := new(Scalar).SetUniformBytes(b)
	if k < 0 {
		s.Negate(s)
	}
	return s
}

func mustEqual(t *testing.T, what string, got, want *Scalar) {
	t.Helper()
	if *inside(got) != *inside(want) {
		t.Fatalf("%s is %x, and should be %x", what, got.Bytes(), want.Bytes())
	}
}

func TestProductsAgreeWithTheLibrary(t *testing.T) {
	v := awkward()
	for _, a := range v {
		for _, sum := range v {
			got := append([]Scalar(nil), v...)
			for i := range got {
				got[i] = sum
			}
			AddScaled(got, &a, v)
			for i := range v {
				mustEqual(t, "sum + a·b", &got[i], new(Scalar).MultiplyAdd(&a, &v[i], &sum))
			}
		}
	}
	var want Scalar
	for i := range v[1:] {
		want.MultiplyAdd(&v[i], &v[i+1], &want)
	}
	mustEqual(t, "the dot product", Dot(v, v[1:]), &want)
	mustEqual(t, "the total of the products", Total(Times(v[1:], v)), &want)
}

// The assembly puts off reducing a dot product, so long runs of the greatest limbs must still fit.
func TestLongDotProducts(t *testing.T) {
	const n = 5003
	for _, a := range awkward()[38:] {
		for _, b := range awkward()[38:] {
			want := new(Scalar).Multiply(&a, &b)
			mustEqual(t, "the dot product", Dot(slices.Repeat([]Scalar{a}, n), slices.Repeat([]Scalar{b}, n)), want.Multiply(want, fromInt(n)))
		}
	}
}

func TestInverses(t *testing.T) {
	for n := range 70 {
		v := Random(n)
		inverses := slices.Clone(v)
		VarTimeInvert(inverses)
		for i := range v {
			mustEqual(t, "an inverse", &inverses[i], new(Scalar).Invert(&v[i]))
		}
	}
}

func TestReadingAgreesWithTheLibrary(t *testing.T) {
	var b []byte
	for _, s := range awkward() {
		b = append(b, s.Bytes()...)
	}
	for i, s := range Decode(b) {
		if !slices.Equal(s.Bytes(), b[i*size:][:size]) {
			t.Fatalf("scalar %d was read as %x", i, s.Bytes())
		}
	}
	for _, bad := range []Limbs{order, {order[0], order[1] + 1, 0, order[3]}, {0, 0, 1, order[3]}, {3: 1 << 63}} {
		spoilt, _ := binary.Append(slices.Clone(b), binary.LittleEndian, bad)
		if got := len(Decode(append(spoilt, b...))); got != len(b)/size {
			t.Fatalf("%d scalars were read, of which only %d come before %x", got, len(b)/size, bad)
		}
	}
	b = append(b, slices.Repeat([]byte{255}, 4*size)...)
	for _, width := range []int{16, 64} {
		for i, s := range FromBytes(b, width) {
			want, _ := new(Scalar).SetUniformBytes(slices.Concat(b[i*width:][:width], make([]byte, 64-width)))
			mustEqual(t, "an integer", &s, want)
		}
	}
}

func TestLimbsAreTheEncoding(t *testing.T) {
	v := awkward()
	back := make([]Scalar, len(v))
	AddScaledLimbs(back, One(), LimbsOf(v))
	for i, limbs := range LimbsOf(v) {
		b, _ := binary.Append(nil, binary.LittleEndian, limbs)
		decoded, err := new(Scalar).SetCanonicalBytes(b)
		if err != nil {
			t.Fatal(err)
		}
		mustEqual(t, "the limbs' value", decoded, &v[i])
		mustEqual(t, "the value read back", &back[i], &v[i])
	}
}

func TestSumAgreesWithTheLibrary(t *testing.T) {
	for _, k := range []int64{0, 1, -1, math.MaxInt64, math.MinInt64, rand.Int64(), -rand.Int64()} {
		var sum Sum
		var want Scalar
		for _, x := range awkward() {
			var alone Sum
			alone.Add(&x, k)
			mustEqual(t, "one term", new(alone.Value()), new(Scalar).Multiply(&x, fromInt(k)))
			for range 100 {
				sum.Add(&x, k)
				want.MultiplyAdd(&x, fromInt(k), &want)
			}
			mustEqual(t, "the sum", new(sum.Value()), &want)
		}
	}
}

func TestTermsAgreeWithAddingOneByOne(t *testing.T) {
	type term struct {
		Wire        int32
		Coefficient int64
	}
	v := awkward()
	var got, want Sum
	for _, k := range []int64{0, 1, -1, math.MaxInt64, math.MinInt64, rand.Int64(), -rand.Int64()} {
		var terms []term
		for i := range v {
			AddTerms(&got, v, terms)
			for _, t := range terms {
				want.Add(&v[t.Wire], t.Coefficient)
			}
			mustEqual(t, "the sum", new(got.Value()), new(want.Value()))
			terms = append(terms, term{int32(i), k})
		}
	}
	for _, index := range []int32{-1, int32(len(v))} {
		func() {
			defer func() { _ = recover() }()
			AddTerms(&got, v, []term{{index, 1}})
			t.Errorf("entry %d of %d was read", index, len(v))
		}()
	}
}

func TestFactoredAgreesWithItsEntries(t *testing.T) {
	for variables := range 10 {
		point, x := Random(variables), Random(2)
		f := EqOf(point).Times(PowersOf(&x[0], variables)).Scaled(&x[1])
		var total Scalar
		power := x[1]
		for i := range 1 << variables {
			mustEqual(t, "a prefix's total", f.Total(i), &total)
			want := power
			for j := range point {
				factor := point[j]
				if i>>(variables-1-j)&1 == 0 {
					factor.Subtract(&one, &factor)
				}
				want.Multiply(&want, &factor)
			}
			mustEqual(t, "an entry", &f.Expand(i + 1)[i], &want)
			high, low := f.Split(variables / 2)
			mustEqual(t, "an entry of the halves", Product(&high.Expand(1 << high.Variables())[i>>low.Variables()], &low.Expand(1 << low.Variables())[i&(1<<low.Variables()-1)]), &want)
			mustEqual(t, "an entry of a block", &f.Block(i&^1, min(variables, 1)).Expand(i&1 + 1)[i&1], &want)
			total.Add(&total, &want)
			power.Multiply(&power, &x[0])
		}
		mustEqual(t, "the total", f.Total(1<<variables), &total)
	}
}

func BenchmarkAddScaled(b *testing.B) {
	dst, v := Random(1000), Random(1000)
	for b.Loop() {
		AddScaled(dst, &v[0], v)
	}
}

func BenchmarkDot(b *testing.B) {
	u, v := Random(1000), Random(1000)
	for b.Loop() {
		Dot(u, v)
	}
}

func TestIntegersAgreeWithTheLibrary(t *testing.T) {
	integers := slices.Repeat([]int64{0, 1, -1, 1 << 53, -1 << 53, math.MaxInt64, math.MinInt64}, 20)
	for n := range integers {
		got := Random(n)
		SetInts(got, integers[:n])
		for i := range got {
			mustEqual(t, "an integer", Product(&got[i], ForLimbs()), fromInt(integers[i]))
		}
	}
}

func TestTotalOfAddsTheEntriesOfASubset(t *testing.T) {
	v := append(Random(130), slices.Repeat([]Scalar{*Minus(One())}, 62)...)
	for _, subset := range [][]uint64{{0, 0, 0}, {1, 1 << 63, 5}, {1<<64 - 1, 1<<64 - 1, 1<<64 - 1}} {
		var want Scalar
		for k := range v {
			if subset[k/64]>>(k%64)&1 == 1 {
				want.Add(&want, &v[k])
			}
		}
		if TotalOf(v, subset).Equal(&want) != 1 {
			t.Errorf("the subset %x has another sum", subset)
		}
	}
}
