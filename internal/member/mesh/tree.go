package mesh

import (
	"bytes"
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// via returns the peer through which a model should come to this member, or nil if it should come straight from a holder.
//
// A bulky model that one member holds spreads down a binary tree, in which each passes it on as it comes. So no line carries more than
// two copies. The holder is the root, and the others follow it in the order of their keys, so each finds its place without a message.
func (m *Mesh) via(size int, holders []uint32) *link.Link {
	if size <= wire.BulkyModelBytes || len(holders) != 1 {
		return nil
	}
	self := &peer{key: m.key.Public()}
	ring := append(slices.Clone(m.peers()), self)
	slices.SortFunc(ring, func(a, b *peer) int { return bytes.Compare(a.key, b.key) })
	root := slices.IndexFunc(ring, func(p *peer) bool { return p != self && p.id == holders[0] })
	if root < 0 {
		return nil
	}
	tree := slices.Concat(ring[root:], ring[:root])
	if parent := (slices.Index(tree, self) - 1) / 2; parent > 0 {
		return tree[parent].link
	}
	return nil
}
