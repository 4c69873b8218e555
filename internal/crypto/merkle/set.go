package merkle

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// MaxPathBytes bounds a path in a [Set].
const MaxPathBytes = 32 * sha256.Size

// A Set is a binary tree over some hashes, from its leaves up. A path shows that a hash is under a root, and not where.
// So one set's root can be a leaf of another, and their paths join end to end. The caller must hash its
// own leaves under a label, so that none can pass for a node.
type Set [][][]byte

// NewSet pairs neighbours from the left. An odd one at the end moves up unchanged.
func NewSet(leaves [][]byte) Set {
	set := Set{leaves}
	for level := leaves; len(level) > 1; level = set[len(set)-1] {
		var above [][]byte
		for pair := range slices.Chunk(level, 2) {
			above = append(above, SetRoot(pair[0], slices.Concat(pair[1:]...)))
		}
		set = append(set, above)
	}
	return set
}

// Root returns the root of a set that is not empty.
func (s Set) Root() []byte { return s[len(s)-1][0] }

// Path returns the other half of each pair from the i-th leaf up to the root, end to end.
func (s Set) Path(i int) (path []byte) {
	for _, level := range s {
		if other := i ^ 1; other < len(level) {
			path = append(path, level[other]...)
		}
		i /= 2
	}
	return path
}

// IsPath reports whether some bytes have a path's length.
func IsPath(path []byte) bool { return len(path) <= MaxPathBytes && len(path)%sha256.Size == 0 }

// SetRoot returns the root to which a path leads from a leaf.
func SetRoot(leaf, path []byte) []byte {
	for other := range slices.Chunk(path, sha256.Size) {
		if bytes.Compare(leaf, other) > 0 {
			leaf, other = other, leaf
		}
		parent := sha256.Sum256(slices.Concat([]byte("tallyboard/v2/set"), leaf, other))
		leaf = parent[:]
	}
	return leaf
}
