package wait

import (
	"context"
	"sync"
)

// Latest hands the newest of a series of immutable values to any number of readers.
// A slow reader skips values and holds nobody up. Its zero value is ready.
type Latest[T any] struct {
	mu      sync.Mutex
	value   T
	changed chan struct{}
}

// Get returns the value, and a channel that is closed when there is a newer one.
func (l *Latest[T]) Get() (T, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return l.value, l.changed
}

func (l *Latest[T]) Set(value T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.changed != nil {
		close(l.changed)
	}
	l.value, l.changed = value, nil
}

// Await reports whether there came to be a value that is wanted, before ctx ended.
func (l *Latest[T]) Await(ctx context.Context, isWanted func(T) bool) bool {
	for {
		value, changed := l.Get()
		if isWanted(value) {
			return true
		}
		if !On(ctx, changed) {
			return false
		}
	}
}

// A Signal wakes all who wait for something to change. Its zero value is ready.
type Signal struct{ latest Latest[struct{}] }

// Next returns a channel that the next Fire closes.
func (s *Signal) Next() <-chan struct{} {
	_, fired := s.latest.Get()
	return fired
}

func (s *Signal) Fire() { s.latest.Set(struct{}{}) }
