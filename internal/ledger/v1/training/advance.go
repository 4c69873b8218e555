package training

import (
	"encoding/binary"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// State is the model between two rounds, in fixed point. Before round 0 it is empty.
type State struct {
	Weights  []int64
	Velocity []int64 // the last change of each weight
}

// Advance returns the state after a round: one step of gradient descent with momentum. sum is the
// round's decrypted counts, and cohort has the number of records of each hospital in it.
//
// It fails if the weights diverge. The state that it was given is then the job's last.
func (p *Plan) Advance(state State, round uint32, sum, cohort []uint64) (State, error) {
	next := State{Weights: make([]int64, p.Parameters), Velocity: make([]int64, p.Parameters)}
	if round == 0 {
		p.drawWeights(next.Weights, wire.Digest("first weights", Bytes(sum)))
		return next, nil
	}
	var offset, records int64
	for _, n := range cohort {
		offset, records = offset+p.offset(n), records+int64(n)
	}
	if records < 1 || records > MaxPanelRecords {
		return State{}, fmt.Errorf("a cohort cannot have %d records", records)
	}
	rate, momentum := int64(p.Spec.LearningRateMilli), int64(p.Spec.MomentumMilli)
	for i := range next.Weights {
		// Only noise can take a mean of clipped gradients past the clipping norm.
		mean := divide(clamp(int64(sum[i])-offset, records*clipUnits)*p.clip, records*clipUnits)
		next.Velocity[i] = divide(momentum*state.Velocity[i]-rate*mean, milli)
		w := state.Weights[i] + next.Velocity[i]
		if w != clamp(w, MaxWeight*One) {
			return State{}, fmt.Errorf("the weights diverge in round %d", round)
		}
		next.Weights[i] = w
	}
	return next, nil
}

// drawWeights leaves the biases at 0. A network's weights are uniform within 1/√inputs. A linear
// model has no symmetry to break, and would only have to unlearn those, so its are far smaller.
func (p *Plan) drawWeights(weights []int64, seed []byte) {
	var drawn uint32
	for _, l := range p.Layers {
		limit := One / int64(ceilSqrt(uint64(l.Inputs)))
		if len(p.Layers) == 1 {
			limit /= 64
		}
		for j := range l.Outputs {
			for i := range l.Inputs {
				random := wire.Digest("weight", seed, binary.BigEndian.AppendUint32(nil, drawn))
				l.Row(weights, j)[i] = int64(binary.BigEndian.Uint64(random)%uint64(2*limit+1)) - limit
				drawn++
			}
		}
	}
}
