package merkletree

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/trie"
)

func prove(t rapid.TB, store *Memory, keys ...[]byte) []byte {
	t.Helper()
	proof, err := New(store).Prove(keys)
	if err != nil {
		t.Fatal(err)
	}
	return proof
}

func TestAnyChangedByteFails(t *testing.T) {
	store, root := filled(t, 6)
	proof := prove(t, store, key(1), key(100), key(101))
	for i := range proof {
		for change := 1; change < 256; change++ {
			changed := bytes.Clone(proof)
			changed[i] ^= byte(change)
			if _, err := merkle.Verify(root, changed); err == nil {
				t.Fatalf("accepted with byte %d xor %#x", i, change)
			}
		}
		if _, err := merkle.Verify(root, proof[:i]); err == nil {
			t.Fatalf("accepted when cut to %d bytes", i)
		}
	}
}

func TestRefusedProofs(t *testing.T) {
	path, digest := sha256.Sum256(key(0)), sha256.Sum256(key(0))
	_, root := filled(t, 1)
	open := func(length ...byte) []byte {
		return slices.Concat([]byte{byte(trie.OpenLeaf)}, path[:], length, key(0))
	}
	closed := func(h merkle.Hash) []byte { return append([]byte{byte(trie.Inner)}, h[:]...) }
	pair := func(left, right []byte) []byte { return slices.Concat([]byte{byte(trie.OpenInner)}, left, right) }
	none := []byte{byte(trie.Empty)}

	for _, c := range []struct {
		name  string
		root  merkle.Hash
		proof []byte
		want  error
	}{
		{"the honest proof", root, open(5), nil},
		{"no bytes", merkle.Hash{}, nil, merkle.ErrMalformed},
		{"a trailing byte", root, append(open(5), 0), merkle.ErrMalformed},
		{"a padded length", root, open(0x85, 0), merkle.ErrMalformed},
		{"a length of 2^63", root, open(0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 1), merkle.ErrMalformed},
		{"an unknown kind", root, []byte{5}, merkle.ErrMalformed},
		{"the empty map as a closed subtree", merkle.Hash{}, closed(merkle.Hash{}), merkle.ErrMalformed},
		{"a leaf pushed one level down", root, pair(open(5), none), merkle.ErrMalformed},
		{"an inner node over nothing", merkle.Hash{}, pair(none, none), merkle.ErrMalformed},
		{"a node opened for nothing", trie.HashPair(trie.Inner, path, digest), pair(closed(path), closed(digest)), merkle.ErrMalformed},
		{"endless nesting", root, bytes.Repeat([]byte{byte(trie.OpenInner)}, 1<<20), merkle.ErrMalformed},
		{"a claim that the map is empty", root, none, merkle.ErrWrongRoot},
		{"a closed root pushed one level down", root, pair(closed(root), none), merkle.ErrWrongRoot},
	} {
		if _, err := merkle.Verify(c.root, c.proof); err != c.want {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}
}

// A server may withhold a value, but that must never read as absence.
func TestWithheldValueIsNotAbsent(t *testing.T) {
	_, root := filled(t, 1)
	for _, s := range []trie.Subtree{trie.NewLeaf(sha256.Sum256(key(0)), key(0)), {Kind: trie.Inner, Digest: root}} {
		partial, err := merkle.Verify(root, s.Append(nil))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := partial.Get(key(0)); !errors.Is(err, merkle.ErrNotProved) {
			t.Errorf("kind %d: got %v", s.Kind, err)
		}
	}
}

// FuzzVerify requires that whatever verifies tells the truth.
func FuzzVerify(f *testing.F) {
	const present = 12
	store, root := filled(f, present)
	f.Add(prove(f, store))
	for i := range 2 * present {
		f.Add(prove(f, store, key(i), key(i*i)))
	}
	f.Fuzz(func(t *testing.T, proof []byte) {
		partial, err := merkle.Verify(root, proof)
		if err != nil {
			return
		}
		for i := range 4 * present {
			want, _ := New(store).Get(key(i))
			if got, err := partial.Get(key(i)); err == nil && !same(got, want) {
				t.Fatalf("key %d reads as %q, want %q", i, got, want)
			}
		}
	})
}
