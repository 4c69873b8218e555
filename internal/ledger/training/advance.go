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
	Restarts uint32  // how often a calibrated job has dropped its momentum
}

// Advance returns the state after a round: one step of gradient descent with momentum. sum is the
// round's decrypted counts, and cohort has the number of records of each hospital in it.
//
// It fails if the weights diverge. The state that it was given is then the job's last.
func (p *Plan) Advance(state State, round uint32, sum, cohort []uint64) (State, error) {
	next := State{Weights: make([]int64, p.Parameters), Velocity: make([]int64, p.Parameters), Restarts: state.Restarts}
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
	gradient := make([]int64, p.Parameters)
	for i := range gradient {
		// Only noise can take a mean of clipped gradients past the clipping norm.
		gradient[i] = divide(clamp(int64(sum[i])-offset, records*clipUnits)*p.clip, records*clipUnits)
	}
	if p.Spec.RidgeMilli > 0 {
		penalty := p.penalty(state.Weights, records, int64(len(cohort)))
		for i := range p.slopes {
			gradient[i] += divide(penalty*state.Weights[i], One*One)
		}
	}
	rate, momentum := int64(p.Spec.LearningRateMilli), int64(p.Spec.MomentumMilli)
	// A last step that ended uphill was too long, or followed noise. Going on at that pace, the weights would never settle.
	if p.Spec.Calibrated && dot(gradient, state.Velocity) > 0 {
		next.Restarts, momentum = next.Restarts+1, 0
	}
	for i := range next.Weights {
		next.Velocity[i] = divide(momentum*state.Velocity[i]-divide(2*rate*gradient[i], 2+int64(next.Restarts)), milli)
		w := state.Weights[i] + next.Velocity[i]
		if w != clamp(w, MaxWeight*One) {
			return State{}, fmt.Errorf("the weights diverge in round %d", round)
		}
		next.Weights[i] = w
	}
	return next, nil
}

// slopes yields the place of each weight that is not a bias.
func (p *Plan) slopes(yield func(int) bool) {
	for _, l := range p.Layers {
		for i := range l.Outputs * (l.Inputs + 1) {
			if i%(l.Inputs+1) < l.Inputs && !yield(l.First+i) {
				return
			}
		}
	}
}

// penalty returns the ridge's λ, with 32 fraction bits. Weights that fit the chance in a sample, or the noise, give risks that are too sure.
// So λ has a term for each. The first falls as the weights grow, as in empirical Bayes, and so spares a strong signal.
func (p *Plan) penalty(weights []int64, records, hospitals int64) int64 {
	var square int64
	for i := range p.slopes {
		square += weights[i] * weights[i]
	}
	ridge, features := int64(p.Spec.RidgeMilli)*One/milli, int64(p.Layers[0].Inputs)
	forSample := ridge * One * One / (square/One + ridge/2) * features / records
	noise := min(int64(p.sigma)*p.clip/(records*clipUnits), One) // of one hospital, in the mean gradient
	// Past its limit, this would leave the classes to the noise in the biases.
	forNoise := min(4*noise*noise*hospitals*features/int64(p.Spec.Rounds), One*One/16)
	// With more, a step would take a weight past 0.
	return min(forSample+forNoise, One*One*milli/max(int64(p.Spec.LearningRateMilli), milli))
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
