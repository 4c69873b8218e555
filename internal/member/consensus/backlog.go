package consensus

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// A liar can give each member junk of its own, faster than that member's turns to propose take it away. If entries only
// waited in line, honest ones would wait behind all of that, at every member, until no more could even join the line.
// So when more waits than a block holds, those who brought it share the block. And a mempool that is nearly full is
// emptied after the next block, since honest senders offer their entries again.

// inRotation orders entries so that all who brought some get equal parts of a block, as far as they need them.
// It keeps the order of each one's own. An entry's place is drawn from within its span, so that none is always passed over for its size.
func (p *packer) inRotation(entries [][]byte, bringerOf func([]byte) string) [][]byte {
	type placed struct {
		entry []byte
		place int
	}
	var (
		all   = make([]placed, len(entries))
		taken = map[string]int{}
	)
	for i, entry := range entries {
		bringer, span := bringerOf(entry), max(len(entry), p.maxEntryBytes/maxBlockEntries)
		all[i] = placed{entry, taken[bringer] + rand.N(span)}
		taken[bringer] += span
	}
	slices.SortStableFunc(all, func(a, b placed) int { return cmp.Compare(a.place, b.place) })
	return lists.Map(all, func(p placed) []byte { return p.entry })
}

// nextBlock returns the entries that get the next block, of all that wait.
func (n *Node) nextBlock(bringerOf func([]byte) string) [][]byte {
	entries := n.app.inRotation(n.waiting.ReapMaxTxs(-1).ToSliceOfBytes(), bringerOf)
	return entries[:n.app.fitting(entries)]
}

// dropIfNearlyFull takes the mempool's lock, which CometBFT holds during the application's Commit.
func (n *Node) dropIfNearlyFull() {
	if waiting := n.waiting; waiting.Size() > mostWaiting*3/4 || waiting.SizeBytes() > mostWaitingBytes*3/4 {
		waiting.Flush()
	}
}
