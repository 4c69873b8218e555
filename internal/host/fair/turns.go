package fair

import (
	"container/list"
	"context"
	"sync"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// Turns shares a few cores in rotation among groups, and within each group among its parties. A party with
// a thousand requests waiting, or a group with a thousand parties, delays another's request by one turn.
// The caller bounds how many wait, with a Pool.
type Turns struct {
	mu   sync.Mutex
	idle int
	root waiter
}

// A waiter is one request, or a party or a group that has some waiting.
type waiter struct {
	name   string
	parent *waiter
	place  *list.Element // in the parent's rotation; nil once it has left
	turn   chan struct{} // of a request: closed when its turn comes

	rotation list.List // of *waiter, next first
	members  map[string]*waiter
}

// NewTurns returns turns of which this many run at once.
func NewTurns(atOnce int) *Turns { return &Turns{idle: atOnce} }

// Do runs work in owner's turn, unless ctx ends first. work should compute, and not wait.
func (t *Turns) Do(ctx context.Context, owner Owner, work func() error) error {
	if request := t.join(owner); request != nil {
		if !wait.On(ctx, request.turn) && t.withdraw(request) {
			return ctx.Err()
		}
	}
	defer t.pass()
	return work()
}

// join returns nil if there is no need to wait.
func (t *Turns) join(owner Owner) *waiter {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.idle > 0 {
		t.idle--
		return nil
	}
	group := &t.root
	for _, name := range owner {
		if group.members[name] == nil {
			lists.Put(&group.members, name, group.add(&waiter{name: name}))
		}
		group = group.members[name]
	}
	return group.add(&waiter{turn: make(chan struct{})})
}

func (w *waiter) add(member *waiter) *waiter {
	member.parent, member.place = w, w.rotation.PushBack(member)
	return member
}

// leave takes a request out, and with it each party or group that has nothing else waiting.
func (w *waiter) leave() {
	for ; w.parent != nil && w.rotation.Len() == 0; w = w.parent {
		w.parent.rotation.Remove(w.place)
		w.place = nil
		if w.turn == nil {
			delete(w.parent.members, w.name)
		}
	}
}

// withdraw reports false if the request's turn has come meanwhile.
func (t *Turns) withdraw(request *waiter) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if request.place == nil {
		return false
	}
	request.leave()
	return true
}

func (t *Turns) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.root.rotation.Len() == 0 {
		t.idle++
		return
	}
	next := &t.root
	for next.turn == nil {
		first := next.rotation.Front()
		next.rotation.MoveToBack(first)
		next = first.Value.(*waiter)
	}
	next.leave()
	close(next.turn)
}
