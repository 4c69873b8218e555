package merkletree

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/trie"
)

// Nodes visits the stored form of the root, and then of each inner node: a parent before its children,
// and left before right. Those, and then the map's records in the order of their keys, are what a [Copy] takes.
func (t *Tree) Nodes(visit func(node []byte) error) error {
	root, err := t.root()
	if err != nil {
		return err
	}
	if err := visit(root.Append(nil)); err != nil {
		return err
	}
	return t.eachNode(root, trie.Position{}, func(children [2]trie.Subtree) error { return visit(encodeNode(children)) })
}

// eachNode visits the children of each inner node under s, parents first.
func (t *Tree) eachNode(s trie.Subtree, at trie.Position, visit func(children [2]trie.Subtree) error) error {
	if s.Kind != trie.Inner {
		return nil
	}
	children, err := t.children(s, at)
	if err != nil {
		return err
	}
	if err := visit(children); err != nil {
		return err
	}
	for side, child := range children {
		if err := t.eachNode(child, at.Child(side), visit); err != nil {
			return err
		}
	}
	return nil
}

var (
	errFalseNode   = errors.New("the copy has a node that is not the next one under the trusted root")
	errFalseRecord = errors.New("the copy has a record that is out of order, or not under the trusted root")
)

// A Copy takes in a whole map from a source that may lie, and checks each piece before it is stored.
//
// The trie comes first, so each node is checked against its parent. Then come the records, each of which must
// match a leaf. Both ends therefore read and write their stores in order, where a proof for each record would
// make them jump about. After an error a Copy is of no further use.
type Copy struct {
	root     merkle.Hash
	hasRoot  bool
	expected []placed // the inner nodes that parents have named and that have not come; the next is last

	// A copy remembers 8 bytes of each leaf. They are hashed with a secret, so a source cannot
	// search for a record that passes for one: each guess that fails ends the copy.
	secret  merkle.Hash
	leaves  [][8]byte // sorted once the records begin
	records int
	lastKey []byte
}

type placed struct {
	trie.Subtree
	at trie.Position
}

// NewCopy begins a copy of the map that has this root, into an empty store.
func NewCopy(root merkle.Hash) *Copy {
	c := &Copy{root: root}
	rand.Read(c.secret[:])
	return c
}

// AddNode checks the next node from [Tree.Nodes], and returns the write that stores it.
func (c *Copy) AddNode(node []byte) (merkle.Write, error) {
	d := trie.Decoder{Rest: node}
	if !c.hasRoot {
		root := d.Subtree(d.Kind())
		if !d.Done() || root.Hash() != c.root {
			return merkle.Write{}, errFalseNode
		}
		c.hasRoot = true
		c.expect(root, trie.Position{})
		if root.Kind == trie.Empty {
			node = nil
		}
		return merkle.Write{Key: []byte(NodePrefix), Value: node}, nil
	}
	if len(c.expected) == 0 {
		return merkle.Write{}, errFalseNode
	}
	next := c.expected[len(c.expected)-1]
	c.expected = c.expected[:len(c.expected)-1]
	children := [2]trie.Subtree{d.Subtree(d.Kind()), d.Subtree(d.Kind())}
	if !d.Done() || trie.Join(children) != next.Subtree {
		return merkle.Write{}, errFalseNode
	}
	c.expect(children[1], next.at.Child(1))
	c.expect(children[0], next.at.Child(0))
	return merkle.Write{Key: storeKey(next.at), Value: node}, nil
}

func (c *Copy) expect(s trie.Subtree, at trie.Position) {
	switch s.Kind {
	case trie.Inner:
		c.expected = append(c.expected, placed{s, at})
	case trie.Leaf:
		c.leaves = append(c.leaves, c.fingerprint(s))
	}
}

func (c *Copy) fingerprint(s trie.Subtree) [8]byte {
	hash := trie.HashPair(trie.Leaf, c.secret, s.Hash())
	return [8]byte(hash[:8])
}

func compareFingerprints(a, b [8]byte) int { return bytes.Compare(a[:], b[:]) }

// AddRecord checks the map's next key and value, and returns the write that stores them.
func (c *Copy) AddRecord(key, value []byte) (merkle.Write, error) {
	if !c.hasTrie() || (c.records > 0 && bytes.Compare(key, c.lastKey) <= 0) {
		return merkle.Write{}, errFalseRecord
	}
	if c.records == 0 {
		slices.SortFunc(c.leaves, compareFingerprints)
	}
	if _, found := slices.BinarySearchFunc(c.leaves, c.fingerprint(trie.NewLeaf(sha256.Sum256(key), value)), compareFingerprints); !found {
		return merkle.Write{}, errFalseRecord
	}
	c.records++
	c.lastKey = append(c.lastKey[:0], key...)
	if value == nil {
		value = []byte{} // nil would delete it
	}
	return merkle.Write{Key: valueKey(key), Value: value}, nil
}

func (c *Copy) hasTrie() bool { return c.hasRoot && len(c.expected) == 0 }

// Done reports whether the whole map has come. No key comes twice, so as many records as leaves are all of them.
func (c *Copy) Done() bool { return c.hasTrie() && c.records == len(c.leaves) }
