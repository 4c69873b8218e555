package fair

import (
	"context"
	"slices"
	"sync"
)

// Turns shares a few cores among parties in rotation. A party with a thousand requests waiting
// delays another's by one turn. The caller bounds how many wait, with a Pool.
type Turns struct {
	mu       sync.Mutex
	idle     int
	rotation []string // the owners that wait, next first
	waiting  map[string][]chan struct{}
}

// NewTurns returns turns of which this many run at once.
func NewTurns(atOnce int) *Turns {
	return &Turns{idle: atOnce, waiting: map[string][]chan struct{}{}}
}

// Do runs work in owner's turn, unless ctx ends first. work should compute, and not wait.
func (t *Turns) Do(ctx context.Context, owner string, work func() error) error {
	turn := t.join(owner)
	select {
	case <-turn:
	case <-ctx.Done():
		if t.leave(owner, turn) {
			return ctx.Err()
		}
	}
	defer t.pass()
	return work()
}

func (t *Turns) join(owner string) chan struct{} {
	turn := make(chan struct{})
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.idle > 0 {
		t.idle--
		close(turn)
		return turn
	}
	if len(t.waiting[owner]) == 0 {
		t.rotation = append(t.rotation, owner)
	}
	t.waiting[owner] = append(t.waiting[owner], turn)
	return turn
}

// leave reports false if the turn has come meanwhile.
func (t *Turns) leave(owner string, turn chan struct{}) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(t.waiting[owner], turn)
	if i < 0 {
		return false
	}
	if t.waiting[owner] = slices.Delete(t.waiting[owner], i, i+1); len(t.waiting[owner]) == 0 {
		delete(t.waiting, owner)
		t.rotation = slices.DeleteFunc(t.rotation, func(o string) bool { return o == owner })
	}
	return true
}

func (t *Turns) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.rotation) == 0 {
		t.idle++
		return
	}
	owner := t.rotation[0]
	t.rotation = t.rotation[1:]
	close(t.waiting[owner][0])
	if t.waiting[owner] = t.waiting[owner][1:]; len(t.waiting[owner]) > 0 {
		t.rotation = append(t.rotation, owner)
	} else {
		delete(t.waiting, owner)
	}
}
