package merkle

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"iter"
)

// Check returns [ErrDamaged] unless the store holds every node under root, and values lists exactly the
// map's keys and values. It calls rest after each node and each value, and stops if that returns an error.
//
// The trie is ordered by the hashes of the keys, and a store lists values in the order of the keys. So Check
// compares the XOR of all leaves' hashes on each side. That finds accidents, and is no defence against a forger.
func (t *Tree) Check(root Hash, values iter.Seq2[[]byte, []byte], rest func() error) error {
	var difference Hash
	toggle := func(s subtree) {
		if s.kind == leaf {
			hash := s.hash()
			subtle.XORBytes(difference[:], difference[:], hash[:])
		}
	}
	top, err := t.root()
	if err != nil {
		return err
	}
	toggle(top)
	err = t.eachNode(top, position{}, func(children [2]subtree) error {
		toggle(children[0])
		toggle(children[1])
		return rest()
	})
	if err != nil {
		return err
	}
	for key, value := range values {
		toggle(newLeaf(sha256.Sum256(key), value))
		if err := rest(); err != nil {
			return err
		}
	}
	if top.hash() != root || difference != (Hash{}) {
		return fmt.Errorf("%w: its records are not those under its root", ErrDamaged)
	}
	return nil
}
