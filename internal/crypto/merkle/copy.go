package merkle

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"
)

// Nodes visits the stored form of the root, and then of each inner node: a parent before its children,
// and left before right. Those, and then the map's records in the order of their keys, are what a [Copy] takes.
func (t *Tree) Nodes(visit func(node []byte) error) error {
	root, err := t.root()
	if err != nil {
		return err
	}
	if err := visit(root.append(nil)); err != nil {
		return err
	}
	return t.eachNode(root, position{}, func(children [2]subtree) error { return visit(encodeNode(children)) })
}

// eachNode visits the children of each inner node under s, parents first.
func (t *Tree) eachNode(s subtree, at position, visit func(children [2]subtree) error) error {
	if s.kind != inner {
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
		if err := t.eachNode(child, at.child(side), visit); err != nil {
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
	root     Hash
	hasRoot  bool
	expected []placed // the inner nodes that parents have named and that have not come; the next is last

	// A copy remembers 8 bytes of each leaf. They are hashed with a secret, so a source cannot
	// search for a record that passes for one: each guess that fails ends the copy.
	secret  Hash
	leaves  [][8]byte // sorted once the records begin
	records int
	lastKey []byte
}

type placed struct {
	subtree
	at position
}

// NewCopy begins a copy of the map that has this root, into an empty store.
func NewCopy(root Hash) *Copy {
	c := &Copy{root: root}
	rand.Read(c.secret[:])
	return c
}

// AddNode checks the next node from [Tree.Nodes], and returns the write that stores it.
func (c *Copy) AddNode(node []byte) (Write, error) {
	d := decoder{rest: node}
	if !c.hasRoot {
		root := d.subtree(d.kind())
		if !d.done() || root.hash() != c.root {
			return Write{}, errFalseNode
		}
		c.hasRoot = true
		c.expect(root, position{})
		if root.kind == empty {
			node = nil
		}
		return Write{[]byte(NodePrefix), node}, nil
	}
	if len(c.expected) == 0 {
		return Write{}, errFalseNode
	}
	next := c.expected[len(c.expected)-1]
	c.expected = c.expected[:len(c.expected)-1]
	children := [2]subtree{d.subtree(d.kind()), d.subtree(d.kind())}
	if !d.done() || join(children) != next.subtree {
		return Write{}, errFalseNode
	}
	c.expect(children[1], next.at.child(1))
	c.expect(children[0], next.at.child(0))
	return Write{next.at.storeKey(), node}, nil
}

func (c *Copy) expect(s subtree, at position) {
	switch s.kind {
	case inner:
		c.expected = append(c.expected, placed{s, at})
	case leaf:
		c.leaves = append(c.leaves, c.fingerprint(s))
	}
}

func (c *Copy) fingerprint(s subtree) [8]byte {
	hash := hashPair(leaf, c.secret, s.hash())
	return [8]byte(hash[:8])
}

func compareFingerprints(a, b [8]byte) int { return bytes.Compare(a[:], b[:]) }

// AddRecord checks the map's next key and value, and returns the write that stores them.
func (c *Copy) AddRecord(key, value []byte) (Write, error) {
	if !c.hasTrie() || (c.records > 0 && bytes.Compare(key, c.lastKey) <= 0) {
		return Write{}, errFalseRecord
	}
	if c.records == 0 {
		slices.SortFunc(c.leaves, compareFingerprints)
	}
	if _, found := slices.BinarySearchFunc(c.leaves, c.fingerprint(newLeaf(sha256.Sum256(key), value)), compareFingerprints); !found {
		return Write{}, errFalseRecord
	}
	c.records++
	c.lastKey = append(c.lastKey[:0], key...)
	if value == nil {
		value = []byte{} // nil would delete it
	}
	return Write{valueKey(key), value}, nil
}

func (c *Copy) hasTrie() bool { return c.hasRoot && len(c.expected) == 0 }

// Done reports whether the whole map has come. No key comes twice, so as many records as leaves are all of them.
func (c *Copy) Done() bool { return c.hasTrie() && c.records == len(c.leaves) }
