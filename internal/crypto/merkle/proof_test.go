package merkle

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"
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
			if _, err := Verify(root, changed); err == nil {
				t.Fatalf("accepted with byte %d xor %#x", i, change)
			}
		}
		if _, err := Verify(root, proof[:i]); err == nil {
			t.Fatalf("accepted when cut to %d bytes", i)
		}
	}
}

func TestRefusedProofs(t *testing.T) {
	path, digest := sha256.Sum256(key(0)), sha256.Sum256(key(0))
	_, root := filled(t, 1)
	open := func(length ...byte) []byte { return slices.Concat([]byte{byte(openLeaf)}, path[:], length, key(0)) }
	closed := func(h Hash) []byte { return append([]byte{byte(inner)}, h[:]...) }
	pair := func(left, right []byte) []byte { return slices.Concat([]byte{byte(openInner)}, left, right) }
	none := []byte{byte(empty)}

	for _, c := range []struct {
		name  string
		root  Hash
		proof []byte
		want  error
	}{
		{"the honest proof", root, open(5), nil},
		{"no bytes", Hash{}, nil, errMalformed},
		{"a trailing byte", root, append(open(5), 0), errMalformed},
		{"a padded length", root, open(0x85, 0), errMalformed},
		{"a length of 2^63", root, open(0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 1), errMalformed},
		{"an unknown kind", root, []byte{5}, errMalformed},
		{"the empty map as a closed subtree", Hash{}, closed(Hash{}), errMalformed},
		{"a leaf pushed one level down", root, pair(open(5), none), errMalformed},
		{"an inner node over nothing", Hash{}, pair(none, none), errMalformed},
		{"a node opened for nothing", hashPair(inner, path, digest), pair(closed(path), closed(digest)), errMalformed},
		{"endless nesting", root, bytes.Repeat([]byte{byte(openInner)}, 1<<20), errMalformed},
		{"a claim that the map is empty", root, none, errWrongRoot},
		{"a closed root pushed one level down", root, pair(closed(root), none), errWrongRoot},
	} {
		if _, err := Verify(c.root, c.proof); err != c.want {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}
}

// A server may withhold a value, but that must never read as absence.
func TestWithheldValueIsNotAbsent(t *testing.T) {
	_, root := filled(t, 1)
	for _, s := range []subtree{newLeaf(sha256.Sum256(key(0)), key(0)), {kind: inner, digest: root}} {
		partial, err := Verify(root, s.append(nil))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := partial.Get(key(0)); !errors.Is(err, ErrNotProved) {
			t.Errorf("kind %d: got %v", s.kind, err)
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
		partial, err := Verify(root, proof)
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
