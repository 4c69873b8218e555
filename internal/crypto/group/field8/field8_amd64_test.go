//go:build !purego

package field8

import (
	"math/big"
	"testing"

	"filippo.io/edwards25519/field"
	"pgregory.net/rapid"
)

// The oracle is math/big. Limbs are drawn at the edges of their range, where a
// lost carry would hide from random field elements.

var p = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

const (
	ones    = 1<<51 - 1
	largest = 1<<52 - 38
)

var anyLimb = rapid.OneOf(
	rapid.SampledFrom([]uint64{0, 1, ones - 19, ones - 18, ones, ones + 1, largest - 1<<26 + 37, largest}),
	rapid.Uint64Range(0, largest),
)

var anyLane = rapid.OneOf(
	rapid.SliceOfN(anyLimb, 5, 5),
	rapid.Map(anyLimb, func(l uint64) []uint64 { return []uint64{l, l, l, l, l} }),
	rapid.Map(rapid.Uint64Range(ones-21, ones+21), func(l uint64) []uint64 { return []uint64{l, ones, ones, ones, ones} }),
	rapid.Just([]uint64{largest, largest, ones + 19, ones - 1, ones}),
)

func draw(t *rapid.T) *Element {
	v := new(Element)
	for i := range Lanes {
		for k, limb := range anyLane.Draw(t, "lane") {
			v[k][i] = limb
		}
	}
	return v
}

func (v *Element) integer(i int) *big.Int {
	n := new(big.Int)
	for k := 4; k >= 0; k-- {
		n.Lsh(n, 51).Add(n, new(big.Int).SetUint64(v[k][i]))
	}
	return n.Mod(n, p)
}

// onEveryPath checks a property with each set of instructions that the processor has.
func onEveryPath(t *testing.T, property func(*rapid.T)) {
	if !limbsAsExpected() {
		t.Fatal("the library's field elements have changed their layout")
	}
	if !Supported {
		t.Skip("this processor has no AVX2")
	}
	if IFMA {
		t.Run("IFMA", rapid.MakeCheck(property))
		IFMA = false
		defer func() { IFMA = true }()
	}
	t.Run("AVX2", rapid.MakeCheck(property))
}

func TestAgreesWithBigIntegers(t *testing.T) {
	exponent := new(big.Int).Rsh(p, 3)
	onEveryPath(t, func(t *rapid.T) {
		a, b, m := draw(t), draw(t), Mask(rapid.Uint8().Draw(t, "mask"))
		alias := *a
		sum, difference, product := new(Element).Add(a, b), new(Element).Subtract(a, b), alias.Multiply(&alias, b)
		squared, power := new(Element).Square(a), new(Element).Pow22523(a)
		zero, negative := a.Classify()
		taken := *a
		taken.Take(m, b)
		from := [Lanes]uint8(rapid.SliceOfN(rapid.Uint8Range(0, Lanes-1), Lanes, Lanes).Draw(t, "from"))
		permuted := *a
		permuted.Permute(&permuted, &from)
		var first, second field.Element
		a.Lane(0, &first)
		b.Lane(0, &second)
		chosen := new(Element).Choose(m, &second, &first)
		for i := range Lanes {
			x, y := a.integer(i), b.integer(i)
			for got, want := range map[*Element]*big.Int{
				sum: new(big.Int).Add(x, y), difference: new(big.Int).Sub(x, y), product: new(big.Int).Mul(x, y),
				squared: new(big.Int).Mul(x, x), power: new(big.Int).Exp(x, exponent, p),
			} {
				if got.integer(i).Cmp(want.Mod(want, p)) != 0 {
					t.Fatalf("lane %d is %v, want %v", i, got.integer(i), want)
				}
				if max(got[0][i], got[1][i], got[2][i], got[3][i], got[4][i]) >= 1<<51+1<<15 {
					t.Fatalf("lane %d has a limb that is too large", i)
				}
			}
			if (zero>>i&1 == 1) != (x.Sign() == 0) || uint(negative>>i&1) != x.Bit(0) {
				t.Fatalf("lane %d is classified wrongly", i)
			}
			if taken.integer(i).Cmp([]*big.Int{x, y}[m>>i&1]) != 0 {
				t.Fatalf("lane %d is taken wrongly", i)
			}
			if chosen.integer(i).Cmp([]*Element{a, b}[m>>i&1].integer(0)) != 0 {
				t.Fatalf("lane %d is chosen wrongly", i)
			}
			if permuted.integer(i).Cmp(a.integer(int(from[i]))) != 0 {
				t.Fatalf("lane %d is permuted wrongly", i)
			}
		}
	})
}

func TestRowsAreLanes(t *testing.T) {
	onEveryPath(t, func(t *rapid.T) {
		q := Quad{X: *draw(t), Y: *draw(t), Z: *draw(t), T: *draw(t)}
		var rows [Lanes]*Row
		for i := range rows {
			rows[i] = new(Row)
		}
		q.Scatter(&rows)
		var gathered, copied Quad
		gathered.Gather(&rows)
		for i, row := range rows {
			copied.X.SetLane(i, &row.X)
			copied.Y.SetLane(i, &row.Y)
			copied.Z.SetLane(i, &row.Z)
			copied.T.SetLane(i, &row.T)
		}
		if gathered != q || copied != q {
			t.Fatal("lanes changed on their way through rows")
		}
	})
}

// The formulas hold for any coordinates, so these need not be on the curve.
func TestAddingPointsAgreesWithTheStepsOneByOne(t *testing.T) {
	if !IFMA {
		t.Skip("this processor has no IFMA")
	}
	rapid.Check(t, func(t *rapid.T) {
		point := func() Quad { return Quad{X: *draw(t), Y: *draw(t), Z: *draw(t), T: *draw(t)} }
		q, p, twoD := point(), point(), draw(t)
		check := func(got Quad, diff, sum, t2d, d *Element) {
			var a, b, c, e, f, g, h, want Element
			a.Multiply(a.Subtract(&q.Y, &q.X), diff)
			b.Multiply(b.Add(&q.Y, &q.X), sum)
			c.Multiply(&q.T, t2d)
			d.Add(d, d)
			e.Subtract(&b, &a)
			f.Subtract(d, &c)
			g.Add(d, &c)
			h.Add(&b, &a)
			for _, v := range [][3]*Element{{&got.X, &e, &f}, {&got.Y, &g, &h}, {&got.Z, &f, &g}, {&got.T, &e, &h}} {
				want.Multiply(v[1], v[2])
				for i := range Lanes {
					if v[0].integer(i).Cmp(want.integer(i)) != 0 || max(v[0][0][i], v[0][1][i], v[0][2][i], v[0][3][i], v[0][4][i]) >= 1<<51+1<<15 {
						t.Fatalf("lane %d is wrong, or its limbs are too large", i)
					}
				}
			}
		}
		affine, full := q, q
		affine.AddAffine(&p.X, &p.Y, &p.T, new(Scratch))
		check(affine, &p.X, &p.Y, &p.T, new(q.Z))
		full.Add(&p, twoD, new(Scratch))
		check(full, new(Element).Subtract(&p.Y, &p.X), new(Element).Add(&p.Y, &p.X), new(Element).Multiply(&p.T, twoD), new(Element).Multiply(&q.Z, &p.Z))
	})
}
