package replica

import (
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
)

const (
	// maxMemoBytes bounds one memo, and memoEntryBytes is what it counts for each key besides its bytes.
	maxMemoBytes   = 4 << 20
	memoEntryBytes = 64
	// keptMemos is how many of the latest states keep theirs. The certified state is nearly always among them.
	keptMemos = 3
)

// A memo reads the store of one state, and remembers what it has read. Each block wakes dozens of callers,
// who all read the same few records and the same top of the tree. It is safe for concurrent use.
type memo struct {
	store merkle.Reader

	mu      sync.RWMutex
	values  map[string][]byte // nil once it has been emptied; a nil value is a key that is absent
	bytes   int
	earlier *memo // of the state before; nil unless values has every key that differs from that
}

// newMemo starts with what the state's block has written, which is most of what the next block will read.
func newMemo(store merkle.Reader, written []merkle.Write, earlier *memo) *memo {
	m := &memo{store: store, values: make(map[string][]byte, len(written)), earlier: earlier}
	for _, w := range written {
		m.keep(w.Key, w.Value)
	}
	return m
}

// Get makes a memo a [merkle.Reader].
func (m *memo) Get(key []byte) ([]byte, error) {
	for at := m; at != nil; {
		at.mu.RLock()
		value, known := at.values[string(key)]
		earlier := at.earlier
		at.mu.RUnlock()
		if known {
			if at != m {
				m.keep(key, value)
			}
			return value, nil
		}
		at = earlier
	}
	value, err := m.store.Get(key)
	if err == nil {
		m.keep(key, value)
	}
	return value, err
}

func (m *memo) keep(key, value []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.values, string(key)) // of two writes to a key, the last counts
	if size := memoEntryBytes + len(key) + len(value); m.values != nil && m.bytes+size <= maxMemoBytes {
		m.values[string(key)], m.bytes = value, m.bytes+size
		return
	}
	m.earlier = nil // which may have another value for that key
}

// empty frees the memory for good. The store then answers every read.
func (m *memo) empty() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.values, m.earlier = nil, nil
}
