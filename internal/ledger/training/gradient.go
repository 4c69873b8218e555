package training

import (
	"math/bits"
	"slices"
	"time"
)

// clipUnits is the clipping norm, in the units of a count.
const clipUnits = 1 << 10

// Records is a labelled set that fits a job's challenge, with every feature finite or a gap that the challenge allows.
type Records struct {
	Features []float32 // one record after another
	Labels   []int
	// Withdrawn has the places of records that add nothing to a gradient, rising.
	Withdrawn []int `json:",omitempty"`
	// Stop may be nil. Once it is closed, [Plan.Counts] begins no further record, and then returns nil.
	Stop <-chan struct{} `json:"-"`
}

// A Sum is that of some records' clipped gradients of the cross-entropy. It is exact, so their order does not matter, and any can be taken off again.
type Sum []int64

// Sum returns that of all the records, withdrawn or not. It is nil if it was stopped.
func (p *Plan) Sum(weights []int64, records Records) Sum {
	sum, pass := make(Sum, p.Parameters), p.newPass(weights)
	for i := range records.Labels {
		select {
		case <-records.Stop:
			return nil
		default:
		}
		pass.addRecord(sum, records, i)
	}
	return sum
}

func (s *pass) addRecord(sum Sum, records Records, i int) {
	label := records.Labels[i]
	s.forward(records.Features[i*s.features:][:s.features])
	s.backward(label)
	if s.Spec.Calibrated {
		s.findLongest(label)
	}
	s.clipErrors()
	s.addTo(sum)
}

// remaining takes the withdrawn records off the sum of all, and rounds the rest once, to the units of a count.
func (p *Plan) remaining(all Sum, weights []int64, records Records) []int64 {
	gone, pass := make(Sum, p.Parameters), p.newPass(weights)
	for _, i := range records.Withdrawn {
		pass.addRecord(gone, records, i)
	}
	gradient := make([]int64, len(all))
	for i := range gradient {
		gradient[i] = divide(all[i]-gone[i], p.clip*(One/clipUnits))
	}
	return gradient
}

// These bound the time of a round on the slowest records that were found, on the machines that models' costs were fitted to.
const (
	perRecord    = 80 * time.Nanosecond
	perFeature   = 5 * time.Nanosecond
	perUnit      = 15 * time.Nanosecond // hidden or output
	perParameter = 3 * time.Nanosecond
	perDraw      = 300 * time.Nanosecond // of noise
)

// Work bounds the processor time of [Plan.Counts] on so many records, whatever they hold.
func (p *Plan) Work(round uint32, records int) time.Duration {
	if round == 0 {
		return 0
	}
	each := perRecord + perFeature*time.Duration(p.Layers[0].Inputs) + perParameter*time.Duration(p.Parameters)
	for _, l := range p.Layers {
		each += perUnit * time.Duration(l.Outputs)
	}
	if p.Spec.Calibrated {
		each += perFeature*time.Duration(p.Layers[0].Inputs) + time.Duration(p.Classes)*(perUnit+perParameter*time.Duration(p.Spec.Hidden))
	}
	return each*time.Duration(records) + perDraw*time.Duration(p.Parameters)
}

// Predict returns the class that the weights give each record.
func (p *Plan) Predict(weights []int64, features []float32) (classes []int) {
	pass := p.newPass(weights)
	for record := range slices.Chunk(features, p.features) {
		pass.forward(record)
		classes = append(classes, slices.Index(pass.logits, slices.Max(pass.logits)))
	}
	return classes
}

// Logits returns one record's logit for each class, in fixed point. With one output, that of class 0 is 0.
func (p *Plan) Logits(weights []int64, record []float32) []int64 {
	pass := p.newPass(weights)
	pass.forward(record)
	return pass.logits
}

// A pass takes one record after another through the model. A layer's gradient is the outer
// product of its errors and its inputs, so it is never written out.
//
// Nothing overflows: inputs are within 2^20, weights 2^24 and errors 2^26, and there are under 2^11 weights.
type pass struct {
	*Plan
	weights []int64
	inputs  [][]int64 // for each layer, ending with the One that its biases multiply
	errors  [][]int64 // for each layer, the loss's derivative by each output
	logits  []int64   // for each class; with one output, that of class 0 stays 0
	odds    []int64
	longest uint64 // see [pass.findLongest]
}

func (p *Plan) newPass(weights []int64) *pass {
	s := &pass{Plan: p, weights: weights, logits: make([]int64, p.Classes), odds: make([]int64, p.Classes)}
	for _, l := range p.Layers {
		s.inputs = append(s.inputs, append(make([]int64, l.Inputs), One))
		s.errors = append(s.errors, make([]int64, l.Outputs))
	}
	return s
}

func (s *pass) forward(record []float32) {
	s.code(s.inputs[0], record)
	for n, l := range s.Layers {
		for j := range l.Outputs {
			z := dot(l.Row(s.weights, j), s.inputs[n]) >> fractionBits
			if n+1 < len(s.Layers) {
				s.inputs[n+1][j] = min(max(z, 0), MaxActivation*One)
			} else {
				s.logits[s.Classes-l.Outputs+j] = z
			}
		}
	}
}

func (s *pass) backward(label int) {
	top, total := slices.Max(s.logits), int64(0)
	for class, logit := range s.logits {
		s.odds[class] = decay(top - logit)
		total += s.odds[class]
	}
	s.odds[label] -= total
	last := len(s.Layers) - 1
	out := s.errors[last]
	for j, odds := range s.odds[s.Classes-len(out):] {
		out[j] = divide(odds*One, total)
	}
	if last == 0 {
		return
	}
	for unit := range s.errors[0] {
		var sum int64
		if isActive(s.inputs[1][unit]) {
			for j, e := range out {
				sum += e * s.Layers[1].Row(s.weights, j)[unit]
			}
		}
		s.errors[0][unit] = divide(sum, One)
	}
}

// clipErrors scales the gradient down to the clipping norm. The norm is rounded up and the errors
// towards zero, so the bound holds exactly.
func (s *pass) clipErrors() {
	var square uint64
	for n := range s.Layers {
		square += squaredNorm(dot(s.errors[n], s.errors[n]), dot(s.inputs[n], s.inputs[n]))
	}
	// A gradient that is short enough is scaled by 1. To pass over it would save time on each record that the model gets right.
	norm := max(int64(ceilSqrt(max(square, s.longest)))<<(droppedBits/2-fractionBits), s.clip)
	for _, errors := range s.errors {
		for j := range errors {
			errors[j] = errors[j] * s.clip / norm
		}
	}
}

const droppedBits = 40 // of a squared norm's 64 fraction bits

// squaredNorm returns that of a layer's gradient, rounded up, from those of its errors and its inputs.
func squaredNorm(errors, inputs int64) uint64 {
	high, low := bits.Mul64(uint64(errors), uint64(inputs))
	return high<<(64-droppedBits) + low>>droppedBits + 1
}

// findLongest notes the longest gradient that the record would have with any label. Clipping by its own would give
// least weight to the records that surprise the model, which would then grow too sure of itself.
func (s *pass) findLongest(label int) {
	last := len(s.Layers) - 1
	out, unpaired := s.errors[last], s.Classes-len(s.errors[last])
	// output returns a class's error, and its weights with a factor. With one output, both are 0 for class 0. It takes no branch on a label.
	output := func(class int) (err, one int64, row []int64) {
		paired := int64(min(class+1-unpaired, 1))
		j := max(class-unpaired, 0)
		return paired * out[j], paired, s.Layers[last].Row(s.weights, j)
	}
	// Another label takes One from another output's error, and so another row of weights from the hidden units' errors.
	own, ownOne, ownRow := output(label)
	unlabelled := dot(out, out) + (2*own+ownOne*One)*One
	features, hidden := dot(s.inputs[0], s.inputs[0]), dot(s.inputs[last], s.inputs[last])
	s.longest = 0
	for class := range s.Classes {
		risk, one, row := output(class)
		risk += one * One * int64(1-min(class^label, 1))
		square := squaredNorm(unlabelled-(2*risk-one*One)*One, hidden)
		if last > 0 {
			var errors int64
			for unit, err := range s.errors[0] {
				if isActive(s.inputs[1][unit]) {
					err += ownOne*ownRow[unit] - one*row[unit]
					errors += err * err
				}
			}
			square += squaredNorm(errors, features)
		}
		s.longest = max(s.longest, square)
	}
}

// isActive reports whether a hidden unit is between its limits, where it passes errors back.
func isActive(activation int64) bool { return activation > 0 && activation < MaxActivation*One }

// addTo adds the gradient, with 32 fraction bits.
func (s *pass) addTo(sum []int64) {
	for n, l := range s.Layers {
		for j, e := range s.errors[n] {
			row := l.Row(sum, j)
			for i, input := range s.inputs[n] {
				row[i] += e * input
			}
		}
	}
}

func dot(a, b []int64) (sum int64) {
	b = b[:len(a)]
	for i := range a {
		sum += a[i] * b[i]
	}
	return sum
}
