package rowproof

import (
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// Commitments use generators from hashing, and never the collective key, whose
// logarithm t members know.
var (
	pointG     = group.Generator()
	pointJ     = group.FixedPoint("row-proof/J")
	pointH     = group.FixedPoint("row-proof/H")
	generators = group.NewGenerators("row-proof/g")
	tableJ     = sync.OnceValue(func() *group.Table { return group.NewTable(pointJ) })
	tableH     = sync.OnceValue(func() *group.Table { return group.NewTable(pointH) })
)
