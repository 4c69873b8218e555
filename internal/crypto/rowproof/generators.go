package rowproof

import (
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// Commitments use generators from hashing, and never the collective key, whose
// logarithm t members know.
var (
	PointG     = group.Generator()
	PointJ     = group.FixedPoint("row-proof/J")
	PointH     = group.FixedPoint("row-proof/H")
	Generators = group.NewGenerators("row-proof/g")
	TableJ     = sync.OnceValue(func() *group.Table { return group.NewTable(PointJ) })
	TableH     = sync.OnceValue(func() *group.Table { return group.NewTable(PointH) })
)
