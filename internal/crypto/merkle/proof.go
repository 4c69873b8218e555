package merkle

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle/trie"
)

// ErrNotProved means that a proof says nothing about a key. The key may or may
// not exist: treat the answer as incomplete, and ask another member.
var ErrNotProved = errors.New("the proof does not cover this key")

// Why [Verify] refuses a proof.
var (
	ErrMalformed = errors.New("the state proof is malformed")
	ErrWrongRoot = errors.New("the state proof does not match the trusted root")
)

// Partial is the part of a map that a proof shows. It is safe for concurrent use.
type Partial struct {
	leaves  map[Hash][]byte        // by path; nil where only the value's hash was shown
	closed  map[trie.Position]bool // subtrees of which only the hash was shown
	depth   int                    // of the deepest closed subtree
	outline *Outline               // nil unless this is part of one
}

// Verify checks proof against a root that the caller trusts. It takes time and
// memory in proportion to the proof's length, whatever the proof claims.
func Verify(root Hash, proof []byte) (*Partial, error) {
	p := new(Partial)
	if err := p.verify(root, bytes.Clone(proof)); err != nil {
		return nil, err
	}
	return p, nil
}

func (p *Partial) verify(root Hash, proof []byte) error {
	p.leaves, p.closed = map[Hash][]byte{}, map[trie.Position]bool{}
	d := trie.Decoder{Rest: proof}
	top, _ := p.read(&d, trie.Position{})
	if !d.Done() {
		return ErrMalformed
	}
	if top.Hash() != root {
		return ErrWrongRoot
	}
	return nil
}

// read takes in the subtree at a position, and reports whether it was closed.
func (p *Partial) read(d *trie.Decoder, at trie.Position) (s trie.Subtree, closed bool) {
	switch k := d.Kind(); {
	case k == trie.OpenInner && at.Depth < trie.PathBits:
		left, leftClosed := p.read(d, at.Child(0))
		right, rightClosed := p.read(d, at.Child(1))
		// No tree has an inner node over fewer than two keys, and no prover opens one for nothing.
		s = trie.Join([2]trie.Subtree{left, right})
		if s.Kind != trie.Inner || leftClosed && rightClosed {
			d.Fail()
		}
	case k == trie.OpenLeaf:
		path, value := d.Hash(), d.Value()
		s, p.leaves[path] = trie.NewLeaf(path, value), value
	case k == trie.Withheld && p.outline != nil:
		s = p.outline.readGap(d)
	default:
		s = d.Subtree(k)
		switch s.Kind {
		case trie.Leaf:
			p.leaves[s.Path] = nil
		case trie.Inner:
			p.closed[at], p.depth = true, max(p.depth, at.Depth)
			return s, true
		}
	}
	return s, false
}

// Get returns the proved value of key, nil if the key is proved to be absent,
// and otherwise an error that wraps [ErrNotProved].
func (p *Partial) Get(key []byte) ([]byte, error) {
	path := sha256.Sum256(key)
	value, shown := p.leaves[path]
	if value == nil && (shown || p.hides(path)) {
		return nil, fmt.Errorf("%w: %q", ErrNotProved, key)
	}
	return value, nil
}

// hides reports whether path leads into a closed subtree.
func (p *Partial) hides(path Hash) bool {
	var at trie.Position
	for !p.closed[at] && at.Depth < p.depth {
		at = at.Child(trie.Bit(path, at.Depth))
	}
	return p.closed[at]
}
