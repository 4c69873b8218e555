package bitfold

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// Vectors of ones with one challenge make the limbs grow fastest, and there are
// enough of them to overflow an int64 if the limbs were never reduced.
func TestFoldAgreesWithTheDefinition(t *testing.T) {
	const words, folds = 5, 3 * mostFolds
	y, f, one := group.RandomScalar(), make([]group.Scalar, 64*words), new(group.Scalar)
	workers := parallel.New(t.Context(), 2)
	a, weights := New(y, len(f)), scalars.Powers(y, len(f)+1)[1:]
	q := func(f []group.Scalar, one *group.Scalar) *group.Scalar {
		weighted := scalars.Times(f, weights)
		return new(group.Scalar).Subtract(scalars.Dot(weighted, f), scalars.Product(one, scalars.Total(weighted)))
	}
	for k := range folds {
		bits, b := make([]uint64, words), make([]group.Scalar, len(f))
		for w := range bits {
			bits[w] = math.MaxUint64
			if k < 20 {
				bits[w] = rand.Uint64()
			}
		}
		for c := range b {
			b[c] = scalars.FromInt(int64(bits[c/64] >> (c % 64) & 1))
		}
		cross, _ := a.Cross(workers, bits)
		if k < 20 || k%1000 == 0 {
			sum := scalars.Scaled(scalars.One(), f)
			scalars.AddScaled(sum, scalars.One(), b)
			want := q(sum, new(group.Scalar).Add(one, scalars.One()))
			if cross.Equal(want.Subtract(want, q(f, one))) != 1 {
				t.Fatalf("cross term %d is wrong", k)
			}
		}
		a.Add(&weights[3], bits)
		scalars.AddScaled(f, &weights[3], b)
		one.Add(one, &weights[3])
	}
	got := make([]group.Scalar, len(f))
	if err := a.Vector(workers, got); err != nil {
		t.Fatal(err)
	}
	for c := range f {
		if got[c].Equal(&f[c]) != 1 {
			t.Fatalf("entry %d of the fold is wrong", c)
		}
	}
}
