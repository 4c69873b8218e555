package statedb

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
)

// InOrder lends read a reader of the state tree's store that keeps its place in the files. That is several
// times as quick for keys that come nearly in order, as in a walk of the whole tree. It is for one goroutine.
func (v view) InOrder(read func(merkle.Reader) error) error {
	if !v.refs.retain() {
		return ErrClosed
	}
	defer v.refs.release()
	it, err := v.reader.NewIter(nil)
	if err != nil {
		return err
	}
	return cmp.Or(read(cursor{it, v.damage}), v.damage.record(it.Close()))
}

type cursor struct {
	it     *pebble.Iterator
	damage *damage
}

func (c cursor) Get(key []byte) ([]byte, error) {
	if key := stateKey(key); c.it.SeekGE(key) && bytes.Equal(c.it.Key(), key) {
		return copyOf(c.it.Value()), nil
	}
	return nil, c.damage.record(c.it.Error())
}
