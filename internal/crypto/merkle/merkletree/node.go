package merkletree

import (
	"errors"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle/trie"
)

// ErrDamaged means that a store does not hold what a tree wrote to it.
var ErrDamaged = errors.New("the stored state is damaged and must be rebuilt")

// storeKey puts the prefix first, so that the nodes of a subtree are neighbours on disk.
func storeKey(p trie.Position) []byte {
	key := append([]byte(NodePrefix), p.Prefix[:(p.Depth+7)/8]...)
	return append(key, byte(p.Depth))
}

// encodeNode returns what the store holds for an inner node.
func encodeNode(children [2]trie.Subtree) []byte { return children[1].Append(children[0].Append(nil)) }
