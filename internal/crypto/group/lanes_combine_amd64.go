//go:build !purego

package group

import (
	"math/big"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
)

// combineInLanes is Straus's method with sliding windows. All lanes have the same
// factors, so they skip the same zeros.
func combineInLanes(dst []Point, factors []Scalar, points []Point, stride int) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	steps := slidingSteps(factors)
	odd := make([][8]field8.Quad, len(factors)) // 1, 3, … 15 times each point
	for first := 0; first < len(dst); first += laneCount {
		for t := range odd {
			setLanes(&odd[t][0], pointers(points[t*stride+first:][:laneCount]))
			w.running = odd[t][0]
			w.double(&w.running, 1)
			for k := 1; k < len(odd[t]); k++ {
				odd[t][k] = odd[t][k-1]
				w.add(&odd[t][k], &w.running)
			}
		}
		w.setIdentity(&w.total)
		for _, s := range steps {
			multiple := &odd[s.factor][max(s.digit, -s.digit)/2]
			if s.digit < 0 {
				w.point = *multiple
				multiple = &w.point
				multiple.X.Subtract(&w.zero, &multiple.X)
				multiple.T.Subtract(&w.zero, &multiple.T)
			}
			w.add(&w.total, multiple)
			if s.doublings > 0 {
				w.double(&w.total, s.doublings)
			}
		}
		for i := range laneCount {
			dst[first+i].put(lane(&w.total, i))
		}
	}
}

// step adds an odd digit, from −15 to 15, times one factor's point, and then doubles.
type step struct{ factor, digit, doublings int }

// slidingSteps returns the digits of the factors that are not 0, highest first.
func slidingSteps(factors []Scalar) (steps []step) {
	rest := make([]big.Int, len(factors))
	for t := range factors {
		b := factors[t].Bytes()
		slices.Reverse(b)
		rest[t].SetBytes(b)
	}
	doublings := 0
	for range scalarBits {
		for t := range rest {
			if rest[t].Bit(0) == 1 {
				digit := int(rest[t].Bits()[0]+16)&31 - 16
				rest[t].Sub(&rest[t], big.NewInt(int64(digit)))
				steps, doublings = append(steps, step{t, digit, doublings}), 0
			}
			rest[t].Rsh(&rest[t], 1)
		}
		doublings++
	}
	slices.Reverse(steps)
	return steps
}
