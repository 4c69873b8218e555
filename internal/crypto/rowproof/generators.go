package rowproof

import (
	"encoding/binary"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// Commitments use generators from hashing, and never the collective key, whose
// logarithm t members know.
var (
	pointG = group.Generator()
	pointJ = group.HashToPoint("row-proof/J", nil)
	pointH = group.HashToPoint("row-proof/H", nil)
	tableJ = sync.OnceValue(func() *group.Table { return group.NewTable(pointJ) })
	tableH = sync.OnceValue(func() *group.Table { return group.NewTable(pointH) })
)

// columnCache only grows, so a slice that was handed out never changes.
var columnCache struct {
	sync.Mutex
	points []group.Point
}

// columnGenerators returns g_0..g_(n−1), which the caller must not change.
func columnGenerators(n int) []group.Point {
	columnCache.Lock()
	defer columnCache.Unlock()
	for c := len(columnCache.points); c < n; c++ {
		g := group.HashToPoint("row-proof/g", binary.LittleEndian.AppendUint64(nil, uint64(c)))
		columnCache.points = append(columnCache.points, *g)
	}
	return columnCache.points[:n:n]
}
