package parallel

import (
	"context"
	"sync/atomic"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// A Gate pauses the pools that work for a context, so that a long proof can lend its cores to short work.
// Each worker first finishes its block, and code outside a pool runs on until it reaches one.
// The zero Gate is open. One goroutine at a time may call Pause and Resume.
type Gate struct {
	resumed atomic.Pointer[chan struct{}] // nil while the gate is open
}

type gateKey struct{}

// WithGate returns a context whose pools obey a gate.
func WithGate(ctx context.Context, g *Gate) context.Context {
	return context.WithValue(ctx, gateKey{}, g)
}

// Pause keeps workers from starting another block.
func (g *Gate) Pause() { g.resumed.CompareAndSwap(nil, new(make(chan struct{}))) }

// Resume lets them go on.
func (g *Gate) Resume() {
	if resumed := g.resumed.Swap(nil); resumed != nil {
		close(*resumed)
	}
}

// pass waits until the gate is open, and reports whether ctx still lasts. A nil gate is always open.
func (g *Gate) pass(ctx context.Context) bool {
	if g == nil {
		return ctx.Err() == nil
	}
	if resumed := g.resumed.Load(); resumed != nil {
		wait.On(ctx, *resumed)
	}
	return ctx.Err() == nil
}
