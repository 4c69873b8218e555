// Package parallel spreads a prover's loops over several cores. It cuts them short
// when a context ends, and holds them while the context's [Gate] is shut.
package parallel

import (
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

// InTurn is Split for work whose second step must take the blocks in order. The caller's goroutine uses them all, so what it adds
// them to stays in one core's cache, and it never waits to be woken for its turn. The other workers prepare those that come next.
// A block has one of at most two states for each worker, which start as the zero value. Once use has failed it is not called again.
func InTurn[State any](c Pool, n, grain int, prepare func(s *State, from, to int), use func(s *State, from, to int) error) error {
	blocks := (n + grain - 1) / grain
	workers := max(min(c.workers, blocks), 1)
	// A block is taken only with a state in hand, so those under way are consecutive, and each has a channel to itself.
	free, ready := make(chan *State, 2*workers-1), make([]chan *State, 2*workers-1)
	for i := range ready {
		free <- new(State)
		ready[i] = make(chan *State, 1)
	}
	var taken atomic.Int64
	prepareNext := func(s *State) {
		if k := int(taken.Add(1)) - 1; k < blocks {
			prepare(s, k*grain, min((k+1)*grain, n))
			ready[k%len(ready)] <- s
		}
	}
	gate, _ := c.ctx.Value(gateKey{}).(*Gate)
	ctx, stop := context.WithCancel(c.ctx)
	var others sync.WaitGroup
	defer others.Wait()
	defer stop()
	for range workers - 1 {
		others.Go(func() {
			for gate.pass(ctx) {
				select {
				case s := <-free:
					prepareNext(s)
				case <-ctx.Done():
				}
			}
		})
	}
	for k := 0; k < blocks && gate.pass(ctx); {
		next, spare := ready[k%len(ready)], free
		if len(next) > 0 {
			spare = nil
		}
		select {
		case s := <-spare:
			prepareNext(s)
		case s := <-next:
			if err := use(s, k*grain, min((k+1)*grain, n)); err != nil {
				return err
			}
			free <- s
			k++
		}
	}
	return c.ctx.Err()
}

// Grain returns a length of block that gives each worker equally many of n items. It is a multiple of step, up to most, which is one too.
func (c Pool) Grain(n, step, most int) int {
	blocks := c.workers * max((n+c.workers*most-1)/(c.workers*most), 1)
	return step * max((n+blocks*step-1)/(blocks*step), 1)
}
