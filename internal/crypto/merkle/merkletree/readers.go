package merkletree

import (
	"bytes"
	"maps"
	"strings"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
)

// Recorder is a Reader that remembers which keys were read, so that a server can
// run a query and then prove exactly what it read. It is for one goroutine.
type Recorder struct {
	from merkle.Reader
	seen map[string]bool
	keys [][]byte
}

// NewRecorder returns a Recorder that reads from another Reader, usually a [Tree].
func NewRecorder(from merkle.Reader) *Recorder { return &Recorder{from: from, seen: map[string]bool{}} }

// Get reads key and remembers it, whether or not it is present.
func (r *Recorder) Get(key []byte) ([]byte, error) {
	if !r.seen[string(key)] {
		r.seen[string(key)] = true
		r.keys = append(r.keys, bytes.Clone(key))
	}
	return r.from.Get(key)
}

// Keys returns each key that was read, once, in the order of first reading.
func (r *Recorder) Keys() [][]byte { return r.keys }

// Memory is a store in memory, for audits, simulations and tests. Its zero value
// is empty and ready. It is safe for concurrent use.
type Memory struct {
	mu      sync.RWMutex
	entries map[string][]byte
}

// Get returns what is stored under key, or nil. It never fails.
func (m *Memory) Get(key []byte) ([]byte, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.entries[string(key)], nil
}

// Apply makes all the writes at once, keeping copies of their values.
func (m *Memory) Apply(writes []merkle.Write) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.entries == nil {
		m.entries = map[string][]byte{}
	}
	for _, w := range writes {
		if w.Value == nil {
			delete(m.entries, string(w.Key))
		} else {
			m.entries[string(w.Key)] = bytes.Clone(w.Value)
		}
	}
}

// Values returns the map that a [Tree] on this store holds, in no order. The values are shared, and must not be changed.
func (m *Memory) Values() (values []merkle.Write) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for stored, value := range m.entries {
		if key, isValue := strings.CutPrefix(stored, ValuePrefix); isValue {
			values = append(values, merkle.Write{Key: []byte(key), Value: value})
		}
	}
	return values
}

// Clone returns a copy that later writes do not reach.
func (m *Memory) Clone() *Memory {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return &Memory{entries: maps.Clone(m.entries)}
}
