// Package pedersen commits to vectors and values in constant time (Pedersen,
// CRYPTO 1991), and checks batches of equations among commitments.
//
// A vector v has the commitment Σ v[c]·g_c + β·H, and a value m has m·G + β·H. The
// blinder β must be uniform and secret. Every generator but G comes from hashing.
package pedersen

import (
	"context"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
)

// The fixed generators, which nobody may change. U is for inner products.
var (
	G = group.Generator()
	H = group.HashToPoint("inference/H", nil)
	U = group.HashToPoint("inference/U", nil)
)

var (
	tableG = sync.OnceValue(func() *group.Table { return group.NewTable(G) })
	tableH = sync.OnceValue(func() *group.Table { return group.NewTable(H) })
)

// The caches only grow, so what was handed out never changes.
var (
	generatorCache struct {
		sync.Mutex
		points []group.Point
	}
	basisCache struct {
		sync.Mutex
		size  int
		basis *group.Basis
	}
)

// Generators returns g_0..g_(n−1), which the caller must not change. Each takes
// about 10 µs to derive, once in a process.
func Generators(n int) []group.Point {
	generatorCache.Lock()
	defer generatorCache.Unlock()
	if known := len(generatorCache.points); known < n {
		fresh := make([]group.Point, n-known)
		_ = parallel.New(context.Background(), runtime.GOMAXPROCS(0)).Each(len(fresh), func(i int) {
			fresh[i] = *group.HashToPoint("inference/g", binary.LittleEndian.AppendUint64(nil, uint64(known+i)))
		})
		// Decoded points have z = 1, which saves an inversion in every multiplication.
		_ = group.DecodePoints(fresh, group.AppendPoints(nil, fresh))
		generatorCache.points = slices.Concat(generatorCache.points, fresh)
	}
	return generatorCache.points[:n:n]
}

// basis returns a basis that starts with g_0..g_(n−1).
func basis(n int) *group.Basis {
	basisCache.Lock()
	defer basisCache.Unlock()
	if basisCache.size < n {
		basisCache.size, basisCache.basis = n, group.NewBasis(Generators(n))
	}
	return basisCache.basis
}
