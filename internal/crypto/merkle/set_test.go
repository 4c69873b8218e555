package merkle

import (
	"bytes"
	"crypto/sha256"
	"testing"
)

func TestAPathLeadsToASetsRootFromItsOwnLeafAlone(t *testing.T) {
	var leaves [][]byte
	for n := range 20 {
		leaf := sha256.Sum256([]byte{byte(n)})
		leaves = append(leaves, leaf[:])
		set := NewSet(leaves)
		for i := range leaves {
			for j, leaf := range leaves {
				if path := set.Path(i); !IsPath(path) || bytes.Equal(SetRoot(leaf, path), set.Root()) != (i == j) {
					t.Fatalf("of %d leaves, path %d is wrong about leaf %d", len(leaves), i, j)
				}
			}
		}
	}
}
