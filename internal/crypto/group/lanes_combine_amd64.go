//go:build !purego

package group

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

var spareTables scalars.Spare[[8]field8.Quad]

// combineInLanes is Straus's method with sliding windows. All lanes have the same
// factors, so they skip the same zeros.
func combineInLanes(dst []Point, factors []Scalar, points []Point, stride int) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	steps := slidingSteps(factors)
	odd := spareTables.TakeDirty(len(factors)) // 1, 3, … 15 times each point
	defer spareTables.Give(odd)
	for first := 0; first < len(dst); first += laneCount {
		for t := range odd {
			setLanes(&odd[t][0], pointers(points[t*stride+first:][:laneCount]))
			w.running = odd[t][0]
			w.double(&w.running, 1)
			w.running.Cache(&w.twoD)
			for k := 1; k < len(odd[t]); k++ {
				odd[t][k] = odd[t][k-1]
				odd[t][k].AddCached(&w.running, false, &w.scratch)
			}
			for k := range odd[t] {
				odd[t][k].Cache(&w.twoD)
			}
		}
		w.setIdentity(&w.total)
		for _, s := range steps {
			w.total.AddCached(&odd[s.factor][max(s.digit, -s.digit)/2], s.digit < 0, &w.scratch)
			if s.doublings > 0 {
				w.double(&w.total, int(s.doublings))
			}
		}
		for i := range laneCount {
			dst[first+i].put(lane(&w.total, i))
		}
	}
}

// step adds an odd digit, from −15 to 15, times one factor's point, and then doubles.
type step struct {
	factor           int32
	digit, doublings int16
}

// slidingSteps returns the digits of the factors that are not 0, highest first.
func slidingSteps(factors []Scalar) []step {
	var byBit [scalarBits][]step
	room := len(factors)/4 + 4
	for bit, all := 0, make([]step, scalarBits*room); bit < scalarBits; bit++ {
		byBit[bit] = all[bit*room:][:0:room]
	}
	for t, limbs := range scalars.LimbsOf(factors) {
		for bit, carry := 0, 0; bit < scalarBits; {
			window := int(bitsFrom(limbs[:], bit)&31) + carry
			if window%2 == 0 {
				bit++
				continue
			}
			carry = window / 16
			byBit[bit] = append(byBit[bit], step{factor: int32(t), digit: int16(window - 32*carry)})
			bit += 5
		}
	}
	steps := make([]step, 0, len(factors)*scalarBits/5)
	for bit, here := range slices.Backward(byBit[:]) {
		steps = append(steps, here...)
		if len(steps) > 0 && bit > 0 {
			steps[len(steps)-1].doublings++
		}
	}
	return steps
}
