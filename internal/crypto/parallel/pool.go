// Package parallel spreads a prover's loops over several cores. It cuts them short
// when a context ends, and holds them while the context's [Gate] is shut.
package parallel

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
)

// Pool is a number of workers and the context that they work for.
type Pool struct {
	ctx     context.Context
	workers int
}

// New returns a pool of at least one worker.
func New(ctx context.Context, workers int) Pool { return Pool{ctx, max(workers, 1)} }

// Workers returns the size of the pool.
func (c Pool) Workers() int { return c.workers }

// AtMost returns the pool, cut down to n workers if it has more.
func (c Pool) AtMost(n int) Pool { return New(c.ctx, min(c.workers, n)) }

// Split calls work on blocks that cover 0 to n, each at most grain long, and waits
// for them. Once the context has ended it skips blocks and returns the context's
// error, and whatever was computed must be thrown away.
func (c Pool) Split(n, grain int, work func(from, to int)) error {
	var next atomic.Int64
	gate, _ := c.ctx.Value(gateKey{}).(*Gate)
	run := func() {
		for gate.pass(c.ctx) {
			from := int(next.Add(int64(grain))) - grain
			if from >= n {
				return
			}
			work(from, min(from+grain, n))
		}
	}
	var others sync.WaitGroup
	for range min(c.workers, (n+grain-1)/grain) - 1 {
		others.Go(run)
	}
	run()
	others.Wait()
	return c.ctx.Err()
}

// Each is Split with blocks of one.
func (c Pool) Each(n int, work func(i int)) error {
	return c.Split(n, 1, func(i, _ int) { work(i) })
}

// InTurn is Split for work whose second step must take the blocks in order. While one block is
// being used, other workers prepare the next. Each worker has a state of its own, which starts
// as the zero value. Once use has failed it is not called again.
func InTurn[State any](c Pool, n, grain int, prepare func(s *State, from, to int), use func(s *State, from, to int) error) error {
	var (
		mu      sync.Mutex
		changed = sync.NewCond(&mu)
		next    int // the block whose turn it is
		failure error
		free    = make(chan *State, c.workers)
	)
	for range c.workers {
		free <- new(State)
	}
	// Split hands out the blocks in order and finishes each that it has begun, so every turn comes.
	err := c.Split(n, grain, func(from, to int) {
		s := <-free
		defer func() { free <- s }()
		prepare(s, from, to)
		mu.Lock()
		defer mu.Unlock()
		for next != from {
			changed.Wait()
		}
		if failure == nil {
			failure = use(s, from, to)
		}
		next = to
		changed.Broadcast()
	})
	return cmp.Or(failure, err)
}

// Grain returns a length of block that gives each worker equally many of n items. It is a multiple of step, up to most, which is one too.
func (c Pool) Grain(n, step, most int) int {
	blocks := c.workers * max((n+c.workers*most-1)/(c.workers*most), 1)
	return step * max((n+blocks*step-1)/(blocks*step), 1)
}
