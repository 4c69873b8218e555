// Package trie is the nodes of the authenticated map, with their hashes and encoding. Only packages merkle and merkletree need it.
package trie

import (
	"crypto/sha256"
	"encoding/binary"
)

// Hash is a SHA-256 digest.
type Hash = [32]byte

// PathBits is the length of a path, and so the greatest depth of a leaf.
const PathBits = 256

// A Kind is the first byte of a subtree's encoding, in the store and in proofs.
type Kind byte

const (
	Empty     Kind = iota // no keys
	Leaf                  // one key: its path and its value's hash follow
	Inner                 // two or more keys: its hash follows
	OpenLeaf              // in proofs only: a leaf's path and value follow
	OpenInner             // in proofs only: an inner node's children follow
	Withheld              // in outlines only: the hash of a leaf's value and its key follow
)

// A Subtree is what a parent knows of its child. Leaves have no record of their
// own in the store, which saves a read and a write for each key.
type Subtree struct {
	Kind   Kind
	Path   Hash // of a leaf
	Digest Hash // the hash of a leaf's value, or an inner node's own hash
}

func NewLeaf(path Hash, value []byte) Subtree {
	return Subtree{Kind: Leaf, Path: path, Digest: sha256.Sum256(value)}
}

// Join returns the subtree with these halves.
func Join(children [2]Subtree) Subtree {
	for side, child := range children {
		if child.Kind != Inner && children[1-side].Kind == Empty {
			return child
		}
	}
	return Subtree{Kind: Inner, Digest: HashPair(Inner, children[0].Hash(), children[1].Hash())}
}

func (s Subtree) Hash() Hash {
	if s.Kind == Leaf {
		return HashPair(Leaf, s.Path, s.Digest)
	}
	return s.Digest
}

// HashPair starts with the kind, so that a leaf cannot pass for an inner node.
func HashPair(k Kind, a, b Hash) Hash {
	var input [1 + 2*sha256.Size]byte
	input[0] = byte(k)
	copy(input[1:], a[:])
	copy(input[1+sha256.Size:], b[:])
	return sha256.Sum256(input[:])
}

func (s Subtree) Append(b []byte) []byte {
	b = append(b, byte(s.Kind))
	if s.Kind == Leaf {
		b = append(b, s.Path[:]...)
	}
	if s.Kind != Empty {
		b = append(b, s.Digest[:]...)
	}
	return b
}

// A Position names a node by the bits that lead to it. Later bits of Prefix are 0.
type Position struct {
	Prefix Hash
	Depth  int
}

func (p Position) Child(side int) Position {
	p.Prefix[p.Depth/8] |= byte(side) << (7 - p.Depth%8)
	p.Depth++
	return p
}

func Bit(path Hash, depth int) int { return int(path[depth/8]>>(7-depth%8)) & 1 }

// A Decoder reads subtrees. After its first failure it returns zero values.
type Decoder struct {
	Rest   []byte
	failed bool
}

func (d *Decoder) Fail() { d.Rest, d.failed = nil, true }

func (d *Decoder) Done() bool { return !d.failed && len(d.Rest) == 0 }

func (d *Decoder) take(n uint64) []byte {
	if n > uint64(len(d.Rest)) {
		d.Fail()
		return nil
	}
	taken := d.Rest[:n:n]
	d.Rest = d.Rest[n:]
	return taken
}

func (d *Decoder) Kind() Kind {
	if b := d.take(1); b != nil {
		return Kind(b[0])
	}
	return Empty
}

func (d *Decoder) Hash() (h Hash) {
	copy(h[:], d.take(sha256.Size))
	return h
}

// Value reads a length, in its shortest form, and that many bytes.
func (d *Decoder) Value() []byte {
	length, n := binary.Uvarint(d.Rest)
	if n <= 0 || n > 1 && d.Rest[n-1] == 0 {
		d.Fail()
		return nil
	}
	d.Rest = d.Rest[n:]
	return d.take(length)
}

// Subtree reads what follows k in the encoding of a subtree that is not opened.
func (d *Decoder) Subtree(k Kind) Subtree {
	switch k {
	case Empty:
		return Subtree{}
	case Leaf:
		return Subtree{Kind: Leaf, Path: d.Hash(), Digest: d.Hash()}
	case Inner:
		// A zero hash would be a second way to write the empty subtree.
		if digest := d.Hash(); digest != (Hash{}) {
			return Subtree{Kind: Inner, Digest: digest}
		}
	}
	d.Fail()
	return Subtree{}
}

func AppendLeaf(proof []byte, k Kind, hash Hash, contents []byte) []byte {
	proof = append(append(proof, byte(k)), hash[:]...)
	return append(binary.AppendUvarint(proof, uint64(len(contents))), contents...)
}
