package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// pathBits is the length of a path, and so the greatest depth of a leaf.
const pathBits = 256

// ErrDamaged means that a store does not hold what a tree wrote to it.
var ErrDamaged = errors.New("the stored state is damaged and must be rebuilt")

// A kind is the first byte of a subtree's encoding, in the store and in proofs.
type kind byte

const (
	empty     kind = iota // no keys
	leaf                  // one key: its path and its value's hash follow
	inner                 // two or more keys: its hash follows
	openLeaf              // in proofs only: a leaf's path and value follow
	openInner             // in proofs only: an inner node's children follow
	withheld              // in outlines only: the hash of a leaf's value and its key follow
)

// A subtree is what a parent knows of its child. Leaves have no record of their
// own in the store, which saves a read and a write for each key.
type subtree struct {
	kind   kind
	path   Hash // of a leaf
	digest Hash // the hash of a leaf's value, or an inner node's own hash
}

func newLeaf(path Hash, value []byte) subtree {
	return subtree{kind: leaf, path: path, digest: sha256.Sum256(value)}
}

// join returns the subtree with these halves.
func join(children [2]subtree) subtree {
	for side, child := range children {
		if child.kind != inner && children[1-side].kind == empty {
			return child
		}
	}
	return subtree{kind: inner, digest: hashPair(inner, children[0].hash(), children[1].hash())}
}

func (s subtree) hash() Hash {
	if s.kind == leaf {
		return hashPair(leaf, s.path, s.digest)
	}
	return s.digest
}

// hashPair starts with the kind, so that a leaf cannot pass for an inner node.
func hashPair(k kind, a, b Hash) Hash {
	var input [1 + 2*sha256.Size]byte
	input[0] = byte(k)
	copy(input[1:], a[:])
	copy(input[1+sha256.Size:], b[:])
	return sha256.Sum256(input[:])
}

func (s subtree) append(b []byte) []byte {
	b = append(b, byte(s.kind))
	if s.kind == leaf {
		b = append(b, s.path[:]...)
	}
	if s.kind != empty {
		b = append(b, s.digest[:]...)
	}
	return b
}

// encodeNode returns what the store holds for an inner node.
func encodeNode(children [2]subtree) []byte { return children[1].append(children[0].append(nil)) }

// A position names a node by the bits that lead to it. Later bits of prefix are 0.
type position struct {
	prefix Hash
	depth  int
}

func (p position) child(side int) position {
	p.prefix[p.depth/8] |= byte(side) << (7 - p.depth%8)
	p.depth++
	return p
}

// storeKey puts the prefix first, so that the nodes of a subtree are neighbours on disk.
func (p position) storeKey() []byte {
	key := append([]byte(NodePrefix), p.prefix[:(p.depth+7)/8]...)
	return append(key, byte(p.depth))
}

func bit(path Hash, depth int) int { return int(path[depth/8]>>(7-depth%8)) & 1 }

// A decoder reads subtrees. After its first failure it returns zero values.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) fail()      { d.rest, d.failed = nil, true }
func (d *decoder) done() bool { return !d.failed && len(d.rest) == 0 }

func (d *decoder) take(n uint64) []byte {
	if n > uint64(len(d.rest)) {
		d.fail()
		return nil
	}
	taken := d.rest[:n:n]
	d.rest = d.rest[n:]
	return taken
}

func (d *decoder) kind() kind {
	if b := d.take(1); b != nil {
		return kind(b[0])
	}
	return empty
}

func (d *decoder) hash() (h Hash) {
	copy(h[:], d.take(sha256.Size))
	return h
}

// value reads a length, in its shortest form, and that many bytes.
func (d *decoder) value() []byte {
	length, n := binary.Uvarint(d.rest)
	if n <= 0 || n > 1 && d.rest[n-1] == 0 {
		d.fail()
		return nil
	}
	d.rest = d.rest[n:]
	return d.take(length)
}

// subtree reads what follows k in the encoding of a subtree that is not opened.
func (d *decoder) subtree(k kind) subtree {
	switch k {
	case empty:
		return subtree{}
	case leaf:
		return subtree{kind: leaf, path: d.hash(), digest: d.hash()}
	case inner:
		// A zero hash would be a second way to write the empty subtree.
		if digest := d.hash(); digest != (Hash{}) {
			return subtree{kind: inner, digest: digest}
		}
	}
	d.fail()
	return subtree{}
}
