package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
)

func TestAMemoReadsAsItsStoreDoesAndStaysBounded(t *testing.T) {
	store := new(merkletree.Memory)
	key := func() []byte { return fmt.Append(nil, rand.N(300)) }
	draw := func() (writes []merkle.Write) {
		for range 400 {
			values := [][]byte{nil, {}, bytes.Repeat(key(), 30_000)}
			writes = append(writes, merkle.Write{Key: key(), Value: values[rand.N(len(values))]})
		}
		store.Apply(writes)
		return writes
	}
	draw()
	m := newMemo(store, draw(), nil)
	for read := range 3000 {
		if read == 2000 {
			m.empty()
		}
		k := key()
		got, _ := m.Get(k)
		if want, _ := store.Get(k); !bytes.Equal(got, want) || (got == nil) != (want == nil) || m.bytes > maxMemoBytes {
			t.Fatalf("it reads %d bytes at %s, where the store has %d, and holds %d", len(got), k, len(want), m.bytes)
		}
	}
}

func TestAMemoTakesNothingOutdatedFromEarlierOnes(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 0)), new(merkletree.Memory)
	key := func() []byte { return fmt.Append(nil, random.IntN(12)) }
	memos := make([]*memo, keptMemos)
	for block := range 300 {
		var writes []merkle.Write
		for range random.IntN(4) {
			values := [][]byte{nil, fmt.Append(nil, block), fmt.Append(nil, -block), make([]byte, maxMemoBytes/2+block)}
			writes = append(writes, merkle.Write{Key: key(), Value: values[random.IntN(len(values))]})
		}
		store.Apply(writes)
		m := newMemo(store, writes, memos[keptMemos-1])
		if memos[0] != nil {
			memos[0].empty()
		}
		memos = append(memos[1:], m)
		for range 4 {
			k := key()
			got, _ := m.Get(k)
			if want, _ := store.Get(k); !bytes.Equal(got, want) {
				t.Fatalf("block %d: it reads %.9q at %s, where the store has %.9q", block, got, k, want)
			}
		}
	}
}
