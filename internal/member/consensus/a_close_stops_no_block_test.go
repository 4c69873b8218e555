package consensus

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"
)

// lateEntry begins what stands for a choice of finalist.
const lateEntry = "choice"

func (w *network) inTime(entries [][]byte, _ time.Duration) [][]byte {
	return slices.DeleteFunc(slices.Clone(entries), func(entry []byte) bool { return bytes.HasPrefix(entry, []byte(lateEntry)) && w.closed.Load() })
}

func (s *stage) proposeChoice(to ...*networkNode) types.BlockID {
	return s.proposeWith(types.ToTxs(newPacker(4).pack([][]byte{[]byte(lateEntry)})), 0, to...)
}

// Just before the close, a liar shows its block to two members, lets one of them lock on it, and falls silent.
func TestABlockThatWasLockedBeforeACloseIsDecidedAfterIt(t *testing.T) {
	decideAfterAClose(t, func(*networkNode) {})
}

// The other member that has prevoted for the block restarts, and replays its log after the close.
func TestARestartAfterACloseKeepsTheBlockThatALockNeeds(t *testing.T) {
	decideAfterAClose(t, func(witness *networkNode) {
		witness.Stop()
		witness.open(witness.db)
	})
}

func decideAfterAClose(t *testing.T, disturb func(witness *networkNode)) {
	onStage(t, func(s *stage) bool {
		locked, witness := s.start(uint32(s.order[1]), nil), s.start(uint32(s.order[2]), nil)
		block := s.proposeChoice(locked, witness)
		locked.give(witness.own(0, prevote), s.vote(s.order[0], 0, prevote, block))
		if !locked.own(0, prevote).BlockID.Equals(block) || !locked.own(0, precommit).BlockID.Equals(block) {
			return false
		}
		s.closed.Store(true)
		disturb(witness)
		unaware := s.start(uint32(s.order[3]), nil)
		witness.give(locked.own(0, prevote), unaware.own(0, prevote))
		unaware.give(locked.own(0, prevote), witness.own(0, prevote))
		witness.own(0, precommit)
		unaware.own(0, precommit)
		s.run(func() bool { return s.leastHeight() > 0 })
		return true
	})
}

// The liar prevotes for its own block, and proposes it again once a restart has replayed it.
func TestALiarsOwnBlockGetsNoPrevoteAfterAClose(t *testing.T) {
	onStage(t, func(s *stage) bool {
		s.closed.Store(true)
		n := s.start(uint32(s.order[1]), nil)
		defer s.stop()
		block := s.proposeChoice(n)
		n.give(s.vote(s.order[0], 0, prevote, block))
		first := n.own(0, prevote)
		n.Stop()
		n.open(n.db)
		for _, id := range []int{s.order[0], s.order[2], s.order[3]} {
			n.give(s.vote(id, 3, precommit, types.BlockID{}))
		}
		s.proposeWith(types.ToTxs(newPacker(4).pack([][]byte{[]byte(lateEntry)})), 4, n)
		if !first.BlockID.IsZero() || !n.own(4, prevote).BlockID.IsZero() {
			t.Error("it prevoted for a block with a late choice")
		}
		return true
	})
}

// More than a block's worth of choices, which a liar need not even sign, wait at each member as the close comes. It then sends more.
func TestChoicesThatMayBeLateKeepNoOtherEntryOut(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 4)
	flood := func() {
		for _, n := range w.nodes {
			for range 2 * maxBlockBytes / 1000 {
				_ = n.Offer(fmt.Appendf(nil, "%s%1000s", lateEntry, rand.Text()))
			}
		}
	}
	for id := range uint32(4) {
		w.start(id, nil)
	}
	flood()
	w.closed.Store(true)
	flood()
	entry := []byte("a vouch")
	w.run(func() bool {
		for _, n := range w.nodes {
			_ = n.Offer(entry)
		}
		return w.nodes[0].ordered.Contains(types.Tx(entry).Key())
	})
}
