package replica

import (
	"bytes"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Every member sends its latest checkpoint each second. One whose checkpoint is not in this member's history helps to confirm
// no read, so a member that more than f differ from is not ready. Fewer do not stop it, or one liar could stop all.

// differsFor is how long a peer counts as holding another history after it last showed one.
const differsFor = 5 * time.Second

// IsOfOtherHistory reports whether a peer's checkpoint cannot be in this member's history, now or later.
func (r *Replica) IsOfOtherHistory(at *wire.Checkpoint) bool {
	if !bytes.Equal(at.GetGeneration(), r.generation.At(at.GetHeight()).ID()) {
		return true
	}
	if at.GetHeight() == 0 || at.Height > r.Head().Height {
		return false
	}
	own, err := r.historyAt(at.Height)
	return err == nil && !bytes.Equal(own, at.History)
}

// showDifference gives a peer on a shorter history this member's at that height, since it cannot compare any later one.
// That has no root, and so gets no answer in its turn.
func (r *Replica) showDifference(peer uint32, its *wire.Checkpoint) {
	if its.Root == nil || its.Height >= r.Head().Height {
		return
	}
	if history, err := r.historyAt(its.Height); err == nil {
		own := &wire.Checkpoint{Height: its.Height, History: history, Generation: r.generation.At(its.Height).ID()}
		r.Peers.Send(peer, &wire.GossipMessage{Is: &wire.GossipMessage_Endorsement{Endorsement: &wire.SignedCheckpoint{Checkpoint: own}}})
	}
}

// Differing returns the members that hold another history than this one, by their own word.
func (r *Replica) Differing() []*wire.Member {
	r.mu.Lock()
	defer r.mu.Unlock()
	return lists.Filter(r.latest().membership.Roster.Members, func(m *wire.Member) bool { return time.Since(r.heard[m.Id].differed) < differsFor })
}
