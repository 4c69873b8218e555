package consensus

import (
	"slices"
	"testing"
)

func TestNoBacklogKeepsTheProposersOwnEntryOutOfItsBlock(t *testing.T) {
	a := &app{packer: newPacker(4), own: func() [][]byte { return [][]byte{[]byte("own")} }}
	for _, waiting := range []int{0, 3, maxBlockEntries, 2 * maxBlockEntries} {
		entries, err := a.unpack(a.pack(a.withOwn(slices.Repeat([][]byte{[]byte("junk")}, waiting))))
		if err != nil || len(entries) != min(waiting+1, maxBlockEntries) || string(entries[len(entries)-1]) != "own" {
			t.Errorf("with %d entries waiting, the block has %d, or does not end with the proposer's (%v)", waiting, len(entries), err)
		}
	}
}
