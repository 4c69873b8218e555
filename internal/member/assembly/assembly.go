// Package assembly puts reports together from their fragments.
//
// Fragments come from a hospital and from peers, any of which may lie, and are kept for a while by their hashes.
// They mean nothing until the hospital itself names them in a coded report. Then call [Store.Await], make room for the report, and call [Store.Join].
package assembly

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// heldBytes bounds all fragments, each of which is charged entryBytes more. It is shared by sender, and then by hospital.
	heldBytes, entryBytes = 64 << 20, 1 << 10
	// heldFor is how long a fragment waits for a member that is behind with its hospital's reports.
	heldFor = 20 * time.Second
	// patience is how long a coded report waits for its next fragment.
	patience = 2 * time.Second
)

func errLacking() error {
	return connect.NewError(link.CodeUploadFirst, errors.New("too few of this report's fragments have come"))
}

// A Store is safe for concurrent use.
type Store struct {
	pool *fair.Pool

	mu      sync.Mutex
	held    map[name][]*fragment // one for each sender, so that a liar cannot have another's copy evicted with its own
	awaited map[name][]*waiter
}

type name struct {
	hospital string
	hash     [wire.HashSize]byte
}

type fragment struct {
	name   name
	sender string
	data   []byte
	claim  *fair.Claim
	expiry *time.Timer
}

// A waiter's channel is closed once it lacks no more fragments.
type waiter struct {
	lacking  int
	enough   chan struct{}
	lastCame time.Time
}

// NewStore returns an empty store.
func NewStore() *Store {
	return &Store{pool: fair.Memory.Pool(heldBytes), held: map[name][]*fragment{}, awaited: map[name][]*waiter{}}
}

// Add keeps what a sender says is a fragment from a hospital, if there is room.
func (s *Store) Add(sender, hospital string, data []byte) {
	if len(data) == 0 || len(data) > fragments.MaxBytes {
		return
	}
	f := &fragment{name: name{hospital, [wire.HashSize]byte(wire.Hash(data))}, sender: sender, data: data}
	drop := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.remove(f)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.held[f.name], func(other *fragment) bool { return other.sender == sender }) {
		return
	}
	f.claim = s.pool.Claim(fair.Owner{sender, hospital}, cap(data)+len(hospital)+entryBytes, func() { go drop() })
	if f.claim == nil {
		return
	}
	f.expiry = time.AfterFunc(heldFor, drop)
	s.held[f.name] = append(s.held[f.name], f)
	for _, w := range s.awaited[f.name] {
		w.count()
	}
	delete(s.awaited, f.name)
}

func (w *waiter) count() {
	w.lacking, w.lastCame = w.lacking-1, time.Now()
	if w.lacking == 0 {
		close(w.enough)
	}
}

// remove needs the lock. It may be called again.
func (s *Store) remove(f *fragment) {
	f.expiry.Stop()
	f.claim.Release()
	f.data = nil // a stopped timer can keep f for a while
	deleteFrom(s.held, f.name, f)
}

func deleteFrom[T comparable](lists map[name][]T, n name, gone T) {
	lists[n] = slices.DeleteFunc(lists[n], func(value T) bool { return value == gone })
	if len(lists[n]) == 0 {
		delete(lists, n)
	}
}

func namesOf(hospital string, coded *wire.CodedReport) []name {
	return lists.Map(coded.Hashes, func(hash []byte) name { return name{hospital, [wire.HashSize]byte(hash)} })
}

// Await returns once enough fragments have come of a report that this hospital has named. It fails with [link.CodeUploadFirst] if they do not.
func (s *Store) Await(ctx context.Context, hospital string, coded *wire.CodedReport) error {
	code, err := fragments.CodeOf(coded)
	if err != nil {
		return err
	}
	names, w := namesOf(hospital, coded), &waiter{code.Needed(), make(chan struct{}), time.Now()}
	s.mu.Lock()
	for _, n := range names {
		if s.held[n] != nil {
			w.count()
		} else {
			s.awaited[n] = append(s.awaited[n], w)
		}
	}
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, n := range names {
			deleteFrom(s.awaited, n, w)
		}
	}()
	for rest := patience; rest > 0; rest = s.patienceLeft(w) {
		select {
		case <-w.enough:
			return nil
		case <-time.After(rest):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return errLacking()
}

// patienceLeft counts from the last fragment to come. While members are slow to pass those on, whole copies would only make them slower.
func (s *Store) patienceLeft(w *waiter) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return patience - time.Since(w.lastCame)
}

// Join returns a report for which [Store.Await] has succeeded. It fails as that does if fragments have had to give way since.
func (s *Store) Join(hospital string, coded *wire.CodedReport) ([]byte, error) {
	code := fragments.CodeFor(len(coded.Hashes))
	found, count := make([][]byte, len(coded.Hashes)), 0
	s.mu.Lock()
	for i, n := range namesOf(hospital, coded) {
		if copies := s.held[n]; copies != nil {
			found[i], count = copies[0].data, count+1
		}
	}
	s.mu.Unlock()
	if count < code.Needed() {
		return nil, errLacking()
	}
	s.Forget(hospital, coded)
	return code.Join(coded, found)
}

// Forget drops the fragments of a report that has been joined, such as those that came too late to be needed.
func (s *Store) Forget(hospital string, coded *wire.CodedReport) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range namesOf(hospital, coded) {
		for s.held[n] != nil {
			s.remove(s.held[n][0])
		}
	}
}
