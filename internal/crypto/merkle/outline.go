package merkle

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle/trie"
)

// An Outline is a proof that lacks some values, which its reader may hold already, or can get from anyone.
type Outline struct {
	Partial
	// Keys are those whose values it lacks, and Hashes the SHA-256 of each of those values. Both are proved.
	Keys, Hashes [][]byte

	encoded []byte
	gaps    [][2]int // where the leaf of each of those begins and ends
}

// VerifyOutline is [Verify] for what merkletree.Tree.Outline gives.
func VerifyOutline(root Hash, encoded []byte) (*Outline, error) {
	o := &Outline{encoded: bytes.Clone(encoded)}
	o.outline = o
	if err := o.verify(root, o.encoded); err != nil {
		return nil, err
	}
	return o, nil
}

// readGap reads what follows the kind of a withheld leaf.
func (o *Outline) readGap(d *trie.Decoder) trie.Subtree {
	begins := len(o.encoded) - len(d.Rest) - 1
	digest, key := d.Hash(), d.Value()
	o.Keys, o.Hashes = append(o.Keys, key), append(o.Hashes, digest[:])
	o.gaps = append(o.gaps, [2]int{begins, len(o.encoded) - len(d.Rest)})
	path := sha256.Sum256(key)
	o.leaves[path] = nil
	return trie.Subtree{Kind: trie.Leaf, Path: path, Digest: digest}
}

// Fill returns what merkletree.Tree.Prove would have, given the value of each of the outline's Keys.
func (o *Outline) Fill(values [][]byte) []byte {
	size := len(o.encoded)
	for _, value := range values {
		size += binary.MaxVarintLen32 + len(value)
	}
	proof, from := make([]byte, 0, size), 0
	for i, gap := range o.gaps {
		proof = trie.AppendLeaf(append(proof, o.encoded[from:gap[0]]...), trie.OpenLeaf, sha256.Sum256(o.Keys[i]), values[i])
		from = gap[1]
	}
	return append(proof, o.encoded[from:]...)
}
