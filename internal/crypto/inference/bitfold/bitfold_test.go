package bitfold

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// Vectors of ones with one challenge make the limbs grow fastest, and there are
// enough of them to overflow an int64 if the limbs were never reduced.
func TestFoldAgreesWithTheDefinition(t *testing.T) {
	checkFolds(t, 5, 3*mostFolds)
	checkFolds(t, 2*partBlocks*blockWords+1, 25)
}

func checkFolds(t *testing.T, words, folds int) {
	y, f, one := group.RandomScalar(), scalars.Random(64*words), new(group.Scalar)
	workers := parallel.New(t.Context(), 2)
	a, weights := New(y, len(f)), scalars.Powers(y, len(f)+1)[1:]
	a.Mask(f)
	q := func(f []group.Scalar, one *group.Scalar) *group.Scalar {
		weighted := scalars.Times(f, weights)
		return new(group.Scalar).Subtract(scalars.Dot(weighted, f), scalars.Product(one, scalars.Total(weighted)))
	}
	for k := 0; k < folds; {
		vectors := make([][]uint64, 1+rand.IntN(MaxGroup))
		for n := range vectors {
			vectors[n] = slices.Repeat([]uint64{math.MaxUint64}, words)
			for w := 0; k < 20 && w < words; w++ {
				vectors[n][w] = rand.Uint64()
			}
		}
		if err := a.Fold(workers, vectors, func(n int, cross *group.Scalar) *group.Scalar {
			b, r := make([]group.Scalar, len(f)), &weights[min(k, 20)]
			for c := range b {
				b[c] = scalars.FromInt(int64(vectors[n][c/64] >> (c % 64) & 1))
			}
			if k < 20 || k%1000 == 0 || (k+MaxGroup)%mostFolds < 4*MaxGroup {
				sum := scalars.Scaled(scalars.One(), f)
				scalars.AddScaled(sum, scalars.One(), b)
				want := q(sum, new(group.Scalar).Add(one, scalars.One()))
				if cross.Equal(want.Subtract(want, q(f, one))) != 1 {
					t.Fatalf("cross term %d is wrong", k)
				}
			}
			scalars.AddScaled(f, r, b)
			one.Add(one, r)
			k++
			return r
		}); err != nil {
			t.Fatal(err)
		}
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
