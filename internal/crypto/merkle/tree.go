// Package merkle is the authenticated map that holds the ledger's state.
//
// It is a binary trie on the SHA-256 of each key, in which a subtree with one
// key is just that key's leaf. The root therefore depends on what the map holds
// and not on the order in which it was filled.
//
// A [Tree] does no I/O of its own and keeps nothing in memory. It reads from a
// store, and [Tree.Update] returns the writes that the caller must apply to that
// store, all or none, before it uses the tree again.
//
// To answer a query with proof, a server runs it on a [Recorder] and passes the
// keys that it read to [Tree.Prove]. The client calls [Verify] with a root that
// it trusts, and runs the same query on the [Partial] that it gets back.
//
// docs/reference/protocol.md gives the hashes and the encoding of proofs.
package merkle

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
)

// Hash is a SHA-256 digest. The root of the empty map is all zeros.
type Hash = [32]byte

// Reader looks keys up. Get returns nil, nil for a key that is absent, and a
// slice that is not nil for one that is present, even if its value is empty.
// The caller may keep the slice but must not change it.
type Reader interface {
	Get(key []byte) ([]byte, error)
}

// Write sets Key to Value, or deletes it if Value is nil.
type Write struct{ Key, Value []byte }

// Every key that a tree puts in its store starts with one of these.
const (
	// ValuePrefix is followed by a key of the map, so that a store with ordered
	// keys can list the map without walking the trie.
	ValuePrefix = "v"
	// NodePrefix is followed by an inner node's position. Alone, it holds the root.
	NodePrefix = "n"
)

// Tree is the map that a store holds. It is as safe for concurrent use as the store.
type Tree struct{ store Reader }

// New returns the tree in store. An empty store holds the empty map.
func New(store Reader) *Tree { return &Tree{store} }

// Get returns the value of key, or nil if it is absent.
func (t *Tree) Get(key []byte) ([]byte, error) { return t.store.Get(valueKey(key)) }

// Root returns the hash that commits to the whole map.
func (t *Tree) Root() (Hash, error) {
	root, err := t.root()
	return root.hash(), err
}

// Update returns the root that the map has after writes, and the writes that
// bring the store to that state. Of several writes to one key, the last counts.
// The store's writes share their values with the given ones.
func (t *Tree) Update(writes []Write) (root Hash, storeWrites []Write, err error) {
	old, err := t.root()
	if err != nil {
		return Hash{}, nil, err
	}
	u := updater{tree: t}
	changes := byPath(writes)
	for _, c := range changes {
		u.writes = append(u.writes, Write{valueKey(c.Key), c.Value})
	}
	updated, err := u.update(old, position{}, changes)
	switch {
	case err != nil:
		return Hash{}, nil, err
	case updated == old:
	case updated.kind == empty:
		u.writes = append(u.writes, Write{Key: []byte(NodePrefix)})
	default:
		u.writes = append(u.writes, Write{[]byte(NodePrefix), updated.append(nil)})
	}
	return updated.hash(), u.writes, nil
}

type updater struct {
	tree   *Tree
	writes []Write
}

// update applies changes, which all lie under at, to the subtree old.
func (u *updater) update(old subtree, at position, changes []entry) (subtree, error) {
	if len(changes) == 0 {
		return old, nil
	}
	if c := changes[0]; len(changes) == 1 && (old.kind == empty || old.kind == leaf && old.path == c.path) {
		if c.Value == nil {
			return subtree{}, nil
		}
		return newLeaf(c.path, c.Value), nil
	}

	children, err := u.tree.children(old, at)
	if err != nil {
		return subtree{}, err
	}
	for side, part := range split(changes, at.depth) {
		children[side], err = u.update(children[side], at.child(side), part)
		if err != nil {
			return subtree{}, err
		}
	}

	updated := join(children)
	switch {
	case updated == old:
	case updated.kind == inner:
		u.writes = append(u.writes, Write{at.storeKey(), encodeNode(children)})
	case old.kind == inner:
		u.writes = append(u.writes, Write{Key: at.storeKey()})
	}
	return updated, nil
}

func (t *Tree) root() (subtree, error) {
	stored, err := t.store.Get([]byte(NodePrefix))
	if err != nil || stored == nil {
		return subtree{}, err
	}
	d := decoder{rest: stored}
	root := d.subtree(d.kind())
	if !d.done() {
		return subtree{}, fmt.Errorf("%w: its root does not parse", ErrDamaged)
	}
	return root, nil
}

// children returns the two halves of s. A leaf moves down to the side of its path.
func (t *Tree) children(s subtree, at position) (children [2]subtree, err error) {
	if s.kind != inner {
		children[bit(s.path, at.depth)] = s
		return children, nil
	}
	stored, err := t.store.Get(at.storeKey())
	if err != nil {
		return children, err
	}
	d := decoder{rest: stored}
	children = [2]subtree{d.subtree(d.kind()), d.subtree(d.kind())}
	if !d.done() || join(children) != s {
		return children, fmt.Errorf("%w: node %x does not match its parent", ErrDamaged, at.storeKey())
	}
	return children, nil
}

func valueKey(key []byte) []byte { return append([]byte(ValuePrefix), key...) }

// An entry is a key that is being written or proved, with its path in the trie.
type entry struct {
	Write
	path Hash
}

// byPath orders writes as the trie does, keeping the last for each key.
func byPath(writes []Write) []entry {
	entries := make([]entry, 0, len(writes))
	for _, w := range slices.Backward(writes) {
		entries = append(entries, entry{w, sha256.Sum256(w.Key)})
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return bytes.Compare(a.path[:], b.path[:]) })
	return slices.CompactFunc(entries, func(a, b entry) bool { return a.path == b.path })
}

// split divides ordered entries whose paths agree above depth by their bit at depth.
func split(entries []entry, depth int) [2][]entry {
	i := sort.Search(len(entries), func(i int) bool { return bit(entries[i].path, depth) == 1 })
	return [2][]entry{entries[:i], entries[i:]}
}
