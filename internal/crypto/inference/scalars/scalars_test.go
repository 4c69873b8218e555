package scalars

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// awkward returns scalars whose limbs, inside and out, are at the edges, and random ones.
func awkward() []group.Scalar {
	const full = math.MaxUint64
	edges := []Limbs{{}, {1}, {full}, {full, full, full, 1<<60 - 1}, {0, 0, 0, 1 << 60}, {order[0] - 1, order[1], 0, 1 << 60}}
	v := append(Random(40), shrunk(edges)...)
	return append(v, Scaled(&twoTo256, shrunk(edges))...)
}

func mustEqual(t *testing.T, what string, got, want *group.Scalar) {
	t.Helper()
	if *inside(got) != *inside(want) {
		t.Fatalf("%s is %x, and should be %x", what, got.Bytes(), want.Bytes())
	}
}

func TestProductsAgreeWithTheLibrary(t *testing.T) {
	v := awkward()
	for _, a := range v {
		for _, sum := range v {
			got := append([]group.Scalar(nil), v...)
			for i := range got {
				got[i] = sum
			}
			AddScaled(got, &a, v)
			for i := range v {
				mustEqual(t, "sum + a·b", &got[i], new(group.Scalar).MultiplyAdd(&a, &v[i], &sum))
			}
		}
	}
	var want group.Scalar
	for i := range v[1:] {
		want.MultiplyAdd(&v[i], &v[i+1], &want)
	}
	mustEqual(t, "the dot product", Dot(v, v[1:]), &want)
	mustEqual(t, "the total of the products", Total(Times(v[1:], v)), &want)
}

func TestLimbsAreTheEncoding(t *testing.T) {
	v := awkward()
	back := make([]group.Scalar, len(v))
	AddScaledLimbs(back, One(), LimbsOf(v))
	for i, limbs := range LimbsOf(v) {
		b, _ := binary.Append(nil, binary.LittleEndian, limbs)
		decoded, err := group.DecodeScalar(b)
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
		var want group.Scalar
		for _, x := range awkward() {
			var alone Sum
			alone.Add(&x, k)
			mustEqual(t, "one term", new(alone.Value()), new(group.Scalar).Multiply(&x, group.ScalarFromInt64(k)))
			for range 100 {
				sum.Add(&x, k)
				want.MultiplyAdd(&x, group.ScalarFromInt64(k), &want)
			}
			mustEqual(t, "the sum", new(sum.Value()), &want)
		}
	}
}

func TestFactoredAgreesWithItsEntries(t *testing.T) {
	for variables := range 7 {
		point, x := Random(variables), Random(2)
		f := EqOf(point).Times(PowersOf(&x[0], variables)).Scaled(&x[1])
		var total group.Scalar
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
