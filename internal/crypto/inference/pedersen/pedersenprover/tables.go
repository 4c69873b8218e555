package pedersenprover

import (
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
)

var (
	tableG = sync.OnceValue(func() *group.Table { return group.NewTable(pedersen.G) })
	tableU = sync.OnceValue(func() *group.Table { return group.NewTable(pedersen.U) })
	tableH = sync.OnceValue(func() *group.Table { return group.NewTable(pedersen.H) })
)

// Prepare makes the tables for committing to vectors of up to n entries.
func Prepare(n int) { group.SubsetSums([][]uint64{{0}}, pedersen.Basis(n)) }
