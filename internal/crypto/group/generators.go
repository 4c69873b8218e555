package group

import (
	"context"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
)

// Generators is an endless list of points whose logarithms nobody knows: point c is
// [HashToPoint] of the label and c. It is safe for concurrent use.
type Generators struct {
	label string

	// These only grow, so what was handed out never changes.
	mu     sync.Mutex
	points []Point
	basis  *Basis
}

// NewGenerators returns the list for a label that has no other use.
func NewGenerators(label string) *Generators { return &Generators{label: label, basis: NewBasis(nil)} }

// Points returns the first n, which the caller must not change. Each takes 2 to 10 µs to derive, once.
func (g *Generators) Points(n int) []Point {
	g.mu.Lock()
	defer g.mu.Unlock()
	if known := len(g.points); known < n {
		fresh := make([]Point, n-known)
		_ = parallel.New(context.Background(), runtime.GOMAXPROCS(0)).Split(len(fresh), 128, func(from, to int) {
			uniform := make([]byte, 0, 64*(to-from))
			for c := known + from; c < known+to; c++ {
				digest := uniformBytes(g.label, binary.LittleEndian.AppendUint64(nil, uint64(c)))
				uniform = append(uniform, digest[:]...)
			}
			allFromUniform(fresh[from:to], uniform)
			VarTimeNormalise(fresh[from:to])
		})
		g.points = slices.Concat(g.points, fresh)
	}
	return g.points[:n:n]
}

// Basis returns a basis that starts with the first n.
func (g *Generators) Basis(n int) *Basis {
	points := g.Points(1 << bits.Len(uint(n-1))) // so that it is seldom made again
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.basis.points) < n {
		g.basis = NewBasis(points)
	}
	return g.basis
}

// FixedPoint is [HashToPoint] for a generator that has only a label.
func FixedPoint(label string) *Point {
	p := []Point{*HashToPoint(label, nil)}
	VarTimeNormalise(p)
	return &p[0]
}
