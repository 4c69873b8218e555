package consensus

import (
	"bytes"
	"slices"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A [lock] needs only votes, so after a disaster it can be on a block that no disk holds any more. Nobody can propose that block,
// and those who are locked on it vote for no other. So a lock also ends once every voter has said that it lacks the block.
//
// The first proof for a block has the prevotes of more than f honest members who held it. Each keeps it until the height is decided,
// and finds it in its log after a restart. So no liar can end a lock in this way, unless all of those have lost their disks.
// A member that has got the block since, or has decided the height, does not say that it lacks it either.

// A holding is what the [reproposer] had when consensus last asked for a vote. It does not change.
type holding struct {
	*wire.HeldBlocks
	voters []*types.Validator // of whom only the addresses are read
}

// publish must come before each vote is signed, so that no peer hears of a prevote and is then told that this member lacks its block.
func (r *reproposer) publish() {
	held := &wire.HeldBlocks{Height: uint64(r.consensus.Height)}
	for _, block := range r.prevoted {
		held.Hashes = append(held.Hashes, block.id.Hash)
	}
	for _, block := range r.refused { // a logged prevote may yet name it
		held.Hashes = append(held.Hashes, block.id.Hash)
	}
	if r.valid.Block != nil && r.valid.Height == r.consensus.Height {
		held.Hashes = append(held.Hashes, r.valid.Hash())
	}
	r.holding.Store(&holding{held, r.consensus.Validators.Validators})
}

// Held returns the blocks that this member could propose again or decide, for another member's [Node.EndLostLock].
// It is nil unless this member has been asked for a vote at a height that it has not decided.
// A node has replayed its log by the time that [Start] returns it.
func (n *Node) Held() *wire.HeldBlocks {
	decided := func(h *holding) bool { return h == nil || int64(h.Height) <= n.node.BlockStore().Height() }
	if decided(n.reproposer.holding.Load()) { // so that no answer waits for a block to run
		return nil
	}
	// A block can come after the last vote. Consensus is read first, since its next vote moves such a block into the holding.
	now := n.reproposer.consensus.GetRoundState()
	own := n.reproposer.holding.Load()
	if decided(own) || int64(own.Height) != now.Height {
		return nil
	}
	held := &wire.HeldBlocks{Height: own.Height, Hashes: slices.Clone(own.Hashes)}
	for _, block := range []*types.Block{now.ProposalBlock, now.ValidBlock, now.LockedBlock} {
		if block != nil {
			held.Hashes = append(held.Hashes, block.Hash())
		}
	}
	return held
}

// EndLostLock ends this member's lock if no voter holds its block, and reports whether it did.
// It calls ask for a peer's [Node.Held] as that is now, which is nil if there is no answer.
func (n *Node) EndLostLock(ask func(*wire.Member) *wire.HeldBlocks) bool {
	own, signer := n.reproposer.holding.Load(), n.app.signer
	if own == nil {
		return false
	}
	id, locked := signer.lockAt(int64(own.Height)) // before any answer, which could be from before the block otherwise
	lacks := func(held *wire.HeldBlocks) bool {
		return held.GetHeight() == own.Height && !slices.ContainsFunc(held.Hashes, func(hash []byte) bool { return bytes.Equal(hash, id.Hash) })
	}
	if !locked || !lacks(n.Held()) {
		return false
	}
	for _, v := range own.voters {
		if bytes.Equal(v.Address, signer.key.PubKey().Address()) {
			continue
		}
		if peer := voter(n.app.machine.Roster(), v.Address); peer == nil || !lacks(ask(peer)) {
			return false
		}
	}
	signer.giveUp(id)
	return true
}

// giveUp ends a lock on a block that is lost, and lets no proof for that block bind this member again until it restarts.
func (s *Signer) giveUp(block types.BlockID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lost = append(s.lost, block)
	for s.lock != nil && s.lock.BlockID.Equals(block) {
		s.lock = s.lock.proved
	}
}
