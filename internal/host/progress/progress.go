// Package progress lets long work say how far it has come, to whoever waits for it.
//
// A command calls [Watch] on its context. Work anywhere below calls [Begin], and then [Task.Add] and [Task.End].
// Without a watcher those do nothing, so a node pays nothing for them. A task's name must hold no secret.
package progress

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// Nothing is said of work that is over within firstAfter. The gaps between lines then double, up to longestGap.
const firstAfter, longestGap = 3 * time.Second, 30 * time.Second

type watcherKey struct{}

// Watch returns a context whose tasks are described to say, which must be safe for concurrent use. With nil, they go unsaid.
func Watch(ctx context.Context, say func(line string)) context.Context {
	return context.WithValue(ctx, watcherKey{}, say)
}

// A Task is some work under way. It is safe for concurrent use, and may be nil.
type Task struct {
	name  string
	began time.Time
	total int64
	done  atomic.Int64

	mu    sync.Mutex // guards these, and is held while a line is said
	timer *time.Timer
	ended bool
}

// Begin starts a task of so many like parts, or of 0 if their number is not known.
func Begin(ctx context.Context, name string, total int) *Task {
	say, _ := ctx.Value(watcherKey{}).(func(string))
	if say == nil {
		return nil
	}
	t, gap := &Task{name: name, began: time.Now(), total: int64(total)}, firstAfter
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer = time.AfterFunc(gap, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if !t.ended {
			say(t.line())
			gap = min(2*gap, longestGap)
			t.timer.Reset(gap)
		}
	})
	return t
}

// Add counts so many more parts as done.
func (t *Task) Add(parts int) {
	if t != nil {
		t.done.Add(int64(parts))
	}
}

// End returns once nothing more will be said of the task. It can be called again.
func (t *Task) End() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ended = true
	t.timer.Stop()
}

func (t *Task) line() string {
	done, spent := t.done.Load(), time.Since(t.began)
	switch {
	case done == 0:
		return fmt.Sprintf("%s: %v so far", t.name, spent.Round(time.Second))
	case done >= t.total:
		return fmt.Sprintf("%s: %d in %v", t.name, done, spent.Round(time.Second))
	}
	left := time.Duration(float64(spent) * float64(t.total-done) / float64(done))
	return fmt.Sprintf("%s: %d of %d, about %v to go", t.name, done, t.total, max(left.Round(time.Second), time.Second))
}
