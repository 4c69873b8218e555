package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
)

func TestAMemoReadsAsItsStoreDoesAndStaysBounded(t *testing.T) {
	store := new(merkle.Memory)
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
	m := newMemo(store, draw())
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
