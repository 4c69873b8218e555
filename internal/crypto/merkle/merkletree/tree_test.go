package merkletree

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
)

// naiveRoot follows docs/reference/protocol/primitives.md, and shares no code with the tree.
func naiveRoot(state map[string][]byte, depth int) merkle.Hash {
	var halves = [2]map[string][]byte{{}, {}}
	for key, value := range state {
		path, digest := sha256.Sum256([]byte(key)), sha256.Sum256(value)
		if len(state) == 1 {
			return sha256.Sum256(slices.Concat([]byte{1}, path[:], digest[:]))
		}
		halves[path[depth/8]<<(depth%8)>>7][key] = value
	}
	if len(state) == 0 {
		return merkle.Hash{}
	}
	left, right := naiveRoot(halves[0], depth+1), naiveRoot(halves[1], depth+1)
	return sha256.Sum256(slices.Concat([]byte{2}, left[:], right[:]))
}

func apply(t rapid.TB, store *Memory, writes []merkle.Write) merkle.Hash {
	t.Helper()
	root, storeWrites, err := New(store).Update(writes)
	if err != nil {
		t.Fatal(err)
	}
	written := map[string]bool{}
	for _, w := range storeWrites {
		if written[string(w.Key)] {
			t.Fatalf("%x is written twice", w.Key)
		}
		written[string(w.Key)] = true
	}
	store.Apply(storeWrites)
	return root
}

func key(i int) []byte { return fmt.Appendf(nil, "key %d", i) }

// filled returns a store in which keys 0 to n-1 hold their own names.
func filled(t rapid.TB, n int) (*Memory, merkle.Hash) {
	var writes []merkle.Write
	for i := range n {
		writes = append(writes, merkle.Write{Key: key(i), Value: key(i)})
	}
	store := new(Memory)
	return store, apply(t, store, writes)
}

// same tells an empty value from an absent one, which bytes.Equal does not.
func same(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }

func TestAgainstNaiveTwin(t *testing.T) {
	const universe = 40
	keys := rapid.Map(rapid.IntRange(0, universe-1), key)
	values := rapid.SampledFrom([][]byte{nil, nil, {}, {0}, []byte("a"), bytes.Repeat([]byte("b"), 200)})
	write := rapid.Custom(func(t *rapid.T) merkle.Write {
		return merkle.Write{Key: keys.Draw(t, "key"), Value: values.Draw(t, "value")}
	})

	rapid.Check(t, func(t *rapid.T) {
		store, twin := new(Memory), map[string][]byte{}
		tree := New(store)
		for _, batch := range rapid.SliceOfN(rapid.SliceOfN(write, 0, 60), 1, 8).Draw(t, "batches") {
			for _, w := range batch {
				twin[string(w.Key)] = w.Value
				if w.Value == nil {
					delete(twin, string(w.Key))
				}
			}
			root := apply(t, store, batch)
			if stored, err := tree.root(); err != nil || stored.Hash() != root || root != naiveRoot(twin, 0) {
				t.Fatalf("root %x, stored %x (%v), want %x", root, stored, err, naiveRoot(twin, 0))
			}

			asked := rapid.SliceOf(keys).Draw(t, "asked")
			partial, err := merkle.Verify(root, prove(t, store, asked...))
			if err != nil {
				t.Fatal(err)
			}
			for i := range universe {
				want := twin[string(key(i))]
				if got, err := tree.Get(key(i)); err != nil || !same(got, want) {
					t.Fatalf("tree has %q (%v) for key %d, want %q", got, err, i, want)
				}
				got, err := partial.Get(key(i))
				wasAsked := slices.ContainsFunc(asked, func(k []byte) bool { return bytes.Equal(k, key(i)) })
				if !(err == nil && same(got, want) || errors.Is(err, merkle.ErrNotProved) && !wasAsked) {
					t.Fatalf("proof has %q (%v) for key %d, want %q", got, err, i, want)
				}
			}
		}

		// History leaves no trace: not in the root, and not as litter in the store.
		var all []merkle.Write
		for k, v := range twin {
			all = append(all, merkle.Write{Key: []byte(k), Value: v})
		}
		fresh := new(Memory)
		apply(t, fresh, all)
		if !maps.EqualFunc(store.entries, fresh.entries, same) {
			t.Fatalf("the store has %d entries, and a fresh one %d", len(store.entries), len(fresh.entries))
		}
	})
}

func TestDamagedStoreIsNoticed(t *testing.T) {
	store, _ := filled(t, 8)
	var all [][]byte
	for i := range 8 {
		all = append(all, key(i))
	}
	for name, stored := range store.entries {
		damages := [][]byte{stored[:len(stored)-1], append(bytes.Clone(stored), 0)}
		if name != NodePrefix {
			damages = append(damages, nil)
		}
		for i := range stored {
			flipped := bytes.Clone(stored)
			flipped[i] ^= 1
			damages = append(damages, flipped)
		}
		for _, damage := range damages {
			damaged := store.Clone()
			damaged.Apply([]merkle.Write{{Key: []byte(name), Value: damage}})
			if _, err := New(damaged).Prove(all); !errors.Is(err, ErrDamaged) {
				t.Fatalf("with %x under %x: %v", damage, name, err)
			}
		}
	}
}

func Example() {
	var store Memory
	tree := New(&store)
	root, writes, _ := tree.Update([]merkle.Write{
		{Key: []byte("quota/red"), Value: []byte("19")},
		{Key: []byte("quota/blue"), Value: []byte("3")},
	})
	store.Apply(writes)

	// The server runs a query and proves what it read.
	query := NewRecorder(tree)
	query.Get([]byte("quota/red"))
	query.Get([]byte("quota/green"))
	proof, _ := tree.Prove(query.Keys())

	// The client needs only the root.
	state, _ := merkle.Verify(root, proof)
	for _, key := range []string{"quota/red", "quota/green", "quota/blue"} {
		value, err := state.Get([]byte(key))
		fmt.Printf("%q %v\n", value, err)
	}
	// Output:
	// "19" <nil>
	// "" <nil>
	// "" the proof does not cover this key: "quota/blue"
}
