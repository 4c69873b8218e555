package merkle

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrNotProved means that a proof says nothing about a key. The key may or may
// not exist: treat the answer as incomplete, and ask another member.
var ErrNotProved = errors.New("the proof does not cover this key")

var (
	errMalformed = errors.New("the state proof is malformed")
	errWrongRoot = errors.New("the state proof does not match the trusted root")
)

// Prove returns one proof of the value or absence of each key. The proof does
// not depend on the order of keys, or on repeats among them.
func (t *Tree) Prove(keys [][]byte) ([]byte, error) { return t.Outline(keys, nil) }

// Outline is [Tree.Prove] without the values of those keys for which withholds is true. If that is not nil, see [VerifyOutline].
func (t *Tree) Outline(keys [][]byte, withholds func(key string) bool) ([]byte, error) {
	root, err := t.root()
	if err != nil {
		return nil, err
	}
	wanted := make([]Write, len(keys))
	for i, key := range keys {
		wanted[i].Key = key
	}
	return t.prove(nil, root, position{}, byPath(wanted), withholds)
}

// prove appends s to proof, opened as far as the wanted keys lead.
func (t *Tree) prove(proof []byte, s subtree, at position, wanted []entry, withholds func(string) bool) ([]byte, error) {
	if len(wanted) == 0 || s.kind == empty {
		return s.append(proof), nil
	}
	if s.kind == leaf {
		return t.proveLeaf(proof, s, wanted, withholds)
	}
	children, err := t.children(s, at)
	if err != nil {
		return nil, err
	}
	proof = append(proof, byte(openInner))
	for side, part := range split(wanted, at.depth) {
		child := children[side]
		if len(part) == 0 && child.kind == leaf {
			// Only its hash is needed, which is half the size.
			child = subtree{kind: inner, digest: child.hash()}
		}
		proof, err = t.prove(proof, child, at.child(side), part, withholds)
		if err != nil {
			return nil, err
		}
	}
	return proof, nil
}

func (t *Tree) proveLeaf(proof []byte, s subtree, wanted []entry, withholds func(string) bool) ([]byte, error) {
	i := slices.IndexFunc(wanted, func(e entry) bool { return e.path == s.path })
	if i < 0 {
		// Another key stands where the wanted ones would be, so they are absent.
		return s.append(proof), nil
	}
	if key := wanted[i].Key; withholds != nil && withholds(string(key)) {
		return appendLeaf(proof, withheld, s.digest, key), nil
	}
	value, err := t.Get(wanted[i].Key)
	if err != nil {
		return nil, err
	}
	if value == nil || newLeaf(s.path, value) != s {
		return nil, fmt.Errorf("%w: the value of %q does not match its leaf", ErrDamaged, wanted[i].Key)
	}
	return appendLeaf(proof, openLeaf, s.path, value), nil
}

func appendLeaf(proof []byte, k kind, hash Hash, contents []byte) []byte {
	proof = append(append(proof, byte(k)), hash[:]...)
	return append(binary.AppendUvarint(proof, uint64(len(contents))), contents...)
}

// Partial is the part of a map that a proof shows. It is safe for concurrent use.
type Partial struct {
	leaves  map[Hash][]byte   // by path; nil where only the value's hash was shown
	closed  map[position]bool // subtrees of which only the hash was shown
	depth   int               // of the deepest closed subtree
	outline *Outline          // nil unless this is part of one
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
	p.leaves, p.closed = map[Hash][]byte{}, map[position]bool{}
	d := decoder{rest: proof}
	top, _ := p.read(&d, position{})
	if !d.done() {
		return errMalformed
	}
	if top.hash() != root {
		return errWrongRoot
	}
	return nil
}

// read takes in the subtree at a position, and reports whether it was closed.
func (p *Partial) read(d *decoder, at position) (s subtree, closed bool) {
	switch k := d.kind(); {
	case k == openInner && at.depth < pathBits:
		left, leftClosed := p.read(d, at.child(0))
		right, rightClosed := p.read(d, at.child(1))
		// No tree has an inner node over fewer than two keys, and no prover opens one for nothing.
		s = join([2]subtree{left, right})
		if s.kind != inner || leftClosed && rightClosed {
			d.fail()
		}
	case k == openLeaf:
		path, value := d.hash(), d.value()
		s, p.leaves[path] = newLeaf(path, value), value
	case k == withheld && p.outline != nil:
		s = p.outline.readGap(d)
	default:
		s = d.subtree(k)
		switch s.kind {
		case leaf:
			p.leaves[s.path] = nil
		case inner:
			p.closed[at], p.depth = true, max(p.depth, at.depth)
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
	var at position
	for !p.closed[at] && at.depth < p.depth {
		at = at.child(bit(path, at.depth))
	}
	return p.closed[at]
}
