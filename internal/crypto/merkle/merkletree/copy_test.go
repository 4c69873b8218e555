package merkletree

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/trie"
)

// A transfer is what an honest source sends of a map.
type transfer struct {
	root    merkle.Hash
	store   *Memory
	nodes   [][]byte
	records []merkle.Write
}

func newTransfer(t *testing.T, keys int) transfer {
	x := transfer{store: new(Memory)}
	for i := range keys {
		x.records = append(x.records, merkle.Write{Key: fmt.Appendf(nil, "key%04d", i), Value: bytes.Repeat([]byte{byte(i)}, i%5)})
	}
	root, writes, err := New(x.store).Update(x.records)
	x.root = root
	x.store.Apply(writes)
	if err == nil {
		err = New(x.store).Nodes(func(node []byte) error { x.nodes = append(x.nodes, node); return nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	return x
}

// receive returns what was stored before the first error, and whether the copy was complete.
func (x transfer) receive() (*Memory, bool) {
	store, c := new(Memory), NewCopy(x.root)
	keep := func(w merkle.Write, err error) bool {
		if err == nil {
			store.Apply([]merkle.Write{w})
		}
		return err == nil
	}
	for _, node := range x.nodes {
		if !keep(c.AddNode(node)) {
			return store, false
		}
	}
	for _, r := range x.records {
		if !keep(c.AddRecord(r.Key, r.Value)) {
			return store, false
		}
	}
	return store, c.Done()
}

func TestACopyIsTheSameStore(t *testing.T) {
	for _, keys := range []int{0, 1, 2, 500} {
		x := newTransfer(t, keys)
		if store, done := x.receive(); !done || !maps.EqualFunc(store.entries, x.store.entries, bytes.Equal) {
			t.Errorf("a copy of %d keys is done: %v, and has %d of %d entries", keys, done, len(store.entries), len(x.store.entries))
		}
	}
}

func TestALyingSourceCompletesNoCopyAndStoresNoFalseRecord(t *testing.T) {
	honest := newTransfer(t, 12)
	refused := func(lie string, change func(*transfer)) {
		t.Helper()
		x := honest
		x.nodes, x.records = slices.Clone(x.nodes), slices.Clone(x.records)
		change(&x)
		store, done := x.receive()
		if done {
			t.Errorf("%s went unnoticed", lie)
		}
		for key, value := range store.entries {
			if want, ok := honest.store.entries[key]; key[:1] == ValuePrefix && (!ok || !bytes.Equal(value, want)) {
				t.Errorf("%s stored %q", lie, key)
			}
		}
	}
	for i, node := range honest.nodes {
		refused("a missing node", func(x *transfer) { x.nodes = slices.Delete(x.nodes, i, i+1) })
		refused("a repeated node", func(x *transfer) { x.nodes = slices.Insert(x.nodes, i, node) })
		refused("a longer node", func(x *transfer) { x.nodes[i] = append(bytes.Clone(node), 0) })
		for j := range node {
			refused("a changed node", func(x *transfer) { x.nodes[i] = bytes.Clone(node); x.nodes[i][j] ^= 1 })
		}
		// A proof may give a leaf by its hash alone, and the parent's hash is then the same.
		d := trie.Decoder{Rest: node}
		if left := d.Subtree(d.Kind()); i > 0 && left.Kind == trie.Leaf {
			refused("a leaf that is hidden with its record", func(x *transfer) {
				x.nodes[i] = append(trie.Subtree{Kind: trie.Inner, Digest: left.Hash()}.Append(nil), d.Rest...)
				x.records = slices.DeleteFunc(x.records, func(r merkle.Write) bool { return byPath([]merkle.Write{r})[0].path == left.Path })
			})
		}
	}
	for i, r := range honest.records {
		other := honest.records[(i+1)%len(honest.records)]
		refused("a missing record", func(x *transfer) { x.records = slices.Delete(x.records, i, i+1) })
		refused("one record in place of another", func(x *transfer) { x.records[i] = other })
		refused("another key's value", func(x *transfer) { x.records[i].Value = other.Value })
		refused("a made-up key", func(x *transfer) { x.records[i].Key = append(bytes.Clone(r.Key), 0) })
	}
}
