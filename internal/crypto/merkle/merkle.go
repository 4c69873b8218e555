// Package merkle checks proofs about the authenticated map that holds the ledger's state.
//
// The map is a binary trie on the SHA-256 of each key, in which a subtree with one
// key is just that key's leaf. The root therefore depends on what the map holds
// and not on the order in which it was filled.
//
// A server answers a query with a proof from package merkletree. The client calls [Verify]
// with a root that it trusts, and runs the same query on the [Partial] that it gets back.
//
// docs/reference/protocol/primitives.md gives the hashes and the encoding of proofs.
package merkle

// Hash is a SHA-256 digest. The root of the empty map is all zeros.
type Hash = [32]byte

// Reader looks keys up. Get returns nil, nil for a key that is absent, and a
// slice that is not nil for one that is present, even if its value is empty.
// The caller may keep the slice but must not change it.
type Reader interface {
	Get(key []byte) ([]byte, error)
}

// Write sets Key to Value, or deletes it if Value is nil.
type Write struct{ Key, Value []byte }
