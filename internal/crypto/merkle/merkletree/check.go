package merkletree

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"iter"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/trie"
)

// Check returns [ErrDamaged] unless the store holds every node under root, and values lists exactly the
// map's keys and values. It calls rest after each node and each value, and stops if that returns an error.
//
// The trie is ordered by the hashes of the keys, and a store lists values in the order of the keys. So Check
// compares the XOR of all leaves' hashes on each side. That finds accidents, and is no defence against a forger.
func (t *Tree) Check(root merkle.Hash, values iter.Seq2[[]byte, []byte], rest func() error) error {
	var difference merkle.Hash
	toggle := func(s trie.Subtree) {
		if s.Kind == trie.Leaf {
			hash := s.Hash()
			subtle.XORBytes(difference[:], difference[:], hash[:])
		}
	}
	top, err := t.root()
	if err != nil {
		return err
	}
	toggle(top)
	err = t.eachNode(top, trie.Position{}, func(children [2]trie.Subtree) error {
		toggle(children[0])
		toggle(children[1])
		return rest()
	})
	if err != nil {
		return err
	}
	for key, value := range values {
		toggle(trie.NewLeaf(sha256.Sum256(key), value))
		if err := rest(); err != nil {
			return err
		}
	}
	if top.Hash() != root || difference != (merkle.Hash{}) {
		return fmt.Errorf("%w: its records are not those under its root", ErrDamaged)
	}
	return nil
}
