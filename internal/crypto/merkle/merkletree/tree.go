// Package merkletree keeps the authenticated map in a store, and makes the proofs that package merkle checks.
//
// A [Tree] does no I/O of its own and keeps nothing in memory. It reads from a
// store, and [Tree.Update] returns the writes that the caller must apply to that
// store, all or none, before it uses the tree again.
//
// To answer a query with proof, a server runs it on a [Recorder] and passes the keys that it read to [Tree.Prove].
package merkletree

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/trie"
)

// Every key that a tree puts in its store starts with one of these.
const (
	// ValuePrefix is followed by a key of the map, so that a store with ordered
	// keys can list the map without walking the trie.
	ValuePrefix = "v"
	// NodePrefix is followed by an inner node's position. Alone, it holds the root.
	NodePrefix = "n"
)

// Tree is the map that a store holds. It is as safe for concurrent use as the store.
type Tree struct{ store merkle.Reader }

// New returns the tree in store. An empty store holds the empty map.
func New(store merkle.Reader) *Tree { return &Tree{store} }

// Get returns the value of key, or nil if it is absent.
func (t *Tree) Get(key []byte) ([]byte, error) { return t.store.Get(valueKey(key)) }

// Update returns the root that the map has after writes, and the writes that
// bring the store to that state. Of several writes to one key, the last counts.
// The store's writes share their values with the given ones.
func (t *Tree) Update(writes []merkle.Write) (root merkle.Hash, storeWrites []merkle.Write, err error) {
	old, err := t.root()
	if err != nil {
		return merkle.Hash{}, nil, err
	}
	u := updater{tree: t}
	changes := byPath(writes)
	for _, c := range changes {
		u.writes = append(u.writes, merkle.Write{Key: valueKey(c.Key), Value: c.Value})
	}
	updated, err := u.update(old, trie.Position{}, changes)
	switch {
	case err != nil:
		return merkle.Hash{}, nil, err
	case updated == old:
	case updated.Kind == trie.Empty:
		u.writes = append(u.writes, merkle.Write{Key: []byte(NodePrefix)})
	default:
		u.writes = append(u.writes, merkle.Write{Key: []byte(NodePrefix), Value: updated.Append(nil)})
	}
	return updated.Hash(), u.writes, nil
}

type updater struct {
	tree   *Tree
	writes []merkle.Write
}

// update applies changes, which all lie under at, to the subtree old.
func (u *updater) update(old trie.Subtree, at trie.Position, changes []entry) (trie.Subtree, error) {
	if len(changes) == 0 {
		return old, nil
	}
	if c := changes[0]; len(changes) == 1 && (old.Kind == trie.Empty || old.Kind == trie.Leaf && old.Path == c.path) {
		if c.Value == nil {
			return trie.Subtree{}, nil
		}
		return trie.NewLeaf(c.path, c.Value), nil
	}

	children, err := u.tree.children(old, at)
	if err != nil {
		return trie.Subtree{}, err
	}
	for side, part := range split(changes, at.Depth) {
		children[side], err = u.update(children[side], at.Child(side), part)
		if err != nil {
			return trie.Subtree{}, err
		}
	}

	updated := trie.Join(children)
	switch {
	case updated == old:
	case updated.Kind == trie.Inner:
		u.writes = append(u.writes, merkle.Write{Key: storeKey(at), Value: encodeNode(children)})
	case old.Kind == trie.Inner:
		u.writes = append(u.writes, merkle.Write{Key: storeKey(at)})
	}
	return updated, nil
}

func (t *Tree) root() (trie.Subtree, error) {
	stored, err := t.store.Get([]byte(NodePrefix))
	if err != nil || stored == nil {
		return trie.Subtree{}, err
	}
	d := trie.Decoder{Rest: stored}
	root := d.Subtree(d.Kind())
	if !d.Done() {
		return trie.Subtree{}, fmt.Errorf("%w: its root does not parse", ErrDamaged)
	}
	return root, nil
}

// children returns the two halves of s. A leaf moves down to the side of its path.
func (t *Tree) children(s trie.Subtree, at trie.Position) (children [2]trie.Subtree, err error) {
	if s.Kind != trie.Inner {
		children[trie.Bit(s.Path, at.Depth)] = s
		return children, nil
	}
	stored, err := t.store.Get(storeKey(at))
	if err != nil {
		return children, err
	}
	d := trie.Decoder{Rest: stored}
	children = [2]trie.Subtree{d.Subtree(d.Kind()), d.Subtree(d.Kind())}
	if !d.Done() || trie.Join(children) != s {
		return children, fmt.Errorf("%w: node %x does not match its parent", ErrDamaged, storeKey(at))
	}
	return children, nil
}

func valueKey(key []byte) []byte { return append([]byte(ValuePrefix), key...) }

// An entry is a key that is being written or proved, with its path in the trie.
type entry struct {
	merkle.Write
	path merkle.Hash
}

// byPath orders writes as the trie does, keeping the last for each key.
func byPath(writes []merkle.Write) []entry {
	entries := make([]entry, 0, len(writes))
	for _, w := range slices.Backward(writes) {
		entries = append(entries, entry{w, sha256.Sum256(w.Key)})
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return bytes.Compare(a.path[:], b.path[:]) })
	return slices.CompactFunc(entries, func(a, b entry) bool { return a.path == b.path })
}

// split divides ordered entries whose paths agree above depth by their bit at depth.
func split(entries []entry, depth int) [2][]entry {
	i := sort.Search(len(entries), func(i int) bool { return trie.Bit(entries[i].path, depth) == 1 })
	return [2][]entry{entries[:i], entries[i:]}
}
