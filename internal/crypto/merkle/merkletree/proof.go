package merkletree

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/trie"
)

// Prove returns one proof of the value or absence of each key. The proof does
// not depend on the order of keys, or on repeats among them.
func (t *Tree) Prove(keys [][]byte) ([]byte, error) { return t.Outline(keys, nil) }

// Outline is [Tree.Prove] without the values of those keys for which withholds is true. If that is not nil, see [merkle.VerifyOutline].
func (t *Tree) Outline(keys [][]byte, withholds func(key string) bool) ([]byte, error) {
	root, err := t.root()
	if err != nil {
		return nil, err
	}
	wanted := make([]merkle.Write, len(keys))
	for i, key := range keys {
		wanted[i].Key = key
	}
	return t.prove(nil, root, trie.Position{}, byPath(wanted), withholds)
}

// prove appends s to proof, opened as far as the wanted keys lead.
func (t *Tree) prove(proof []byte, s trie.Subtree, at trie.Position, wanted []entry, withholds func(string) bool) ([]byte, error) {
	if len(wanted) == 0 || s.Kind == trie.Empty {
		return s.Append(proof), nil
	}
	if s.Kind == trie.Leaf {
		return t.proveLeaf(proof, s, wanted, withholds)
	}
	children, err := t.children(s, at)
	if err != nil {
		return nil, err
	}
	proof = append(proof, byte(trie.OpenInner))
	for side, part := range split(wanted, at.Depth) {
		child := children[side]
		if len(part) == 0 && child.Kind == trie.Leaf {
			// Only its hash is needed, which is half the size.
			child = trie.Subtree{Kind: trie.Inner, Digest: child.Hash()}
		}
		proof, err = t.prove(proof, child, at.Child(side), part, withholds)
		if err != nil {
			return nil, err
		}
	}
	return proof, nil
}

func (t *Tree) proveLeaf(proof []byte, s trie.Subtree, wanted []entry, withholds func(string) bool) ([]byte, error) {
	i := slices.IndexFunc(wanted, func(e entry) bool { return e.path == s.Path })
	if i < 0 {
		// Another key stands where the wanted ones would be, so they are absent.
		return s.Append(proof), nil
	}
	if key := wanted[i].Key; withholds != nil && withholds(string(key)) {
		return trie.AppendLeaf(proof, trie.Withheld, s.Digest, key), nil
	}
	value, err := t.Get(wanted[i].Key)
	if err != nil {
		return nil, err
	}
	if value == nil || trie.NewLeaf(s.Path, value) != s {
		return nil, fmt.Errorf("%w: the value of %q does not match its leaf", ErrDamaged, wanted[i].Key)
	}
	return trie.AppendLeaf(proof, trie.OpenLeaf, s.Path, value), nil
}
