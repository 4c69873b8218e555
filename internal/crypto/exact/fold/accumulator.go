package fold

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/wide"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
)

// accumulator holds the running fold f in a shape that makes the next cross term,
// Q(f + w) − Q(f) − Q(w), cost an addition for each bit of the chunk w.
type accumulator struct {
	*quadratic
	// A bit b is kept as its sign s = 2b − one, since 4·b·(b − one) = s² − one².
	// Signs and forms are kept multiplied by y.
	signs             []wide.Units
	forms             []wide.Ints
	members, outcomes []wide.Units
	correct, lanes    []group.Scalar
	one               group.Scalar // the same for all records, until the last chunk

	firstBit []int // of each number
}

var half = new(group.Scalar).Invert(group.ScalarFromUint64(2))

func newAccumulator(workers parallel.Pool, mask *folded) (*accumulator, error) {
	c := mask.Circuit
	a := &accumulator{
		quadratic: mask.quadratic, signs: make([]wide.Units, c.Bits), forms: make([]wide.Ints, len(c.Forms)),
		correct: slices.Clone(mask.wires[c.Correct]), lanes: make([]group.Scalar, mask.run),
	}
	bit := 0
	for _, width := range c.Widths {
		a.firstBit, bit = append(a.firstBit, bit), bit+width
	}
	for set := range a.rowSets {
		a.members = append(a.members, wide.NewUnits(mask.members(set)))
	}
	for _, wire := range c.Outcomes {
		a.outcomes = append(a.outcomes, wide.NewUnits(mask.wires[wire]))
	}
	twiceY := scalars.Scaled(group.ScalarFromUint64(2), a.y)
	return a, workers.Each(c.Bits+len(c.Forms), func(j int) {
		if n := j - c.Bits; n >= 0 {
			a.forms[n] = wide.NewInts(scalars.Times(a.y, mask.forms[n]))
		} else {
			a.signs[j] = wide.NewUnits(scalars.Times(twiceY, mask.slot(a.slots+j)))
		}
	})
}

// A task is a number, a form, a gate or a row set. This many are worth a hand-over.
const tasksTogether = 4

// eachSign calls use with the signs in w of each bit of number n.
func (a *accumulator) eachSign(w *chunk, n int, use func(bit int, signs []int64)) {
	values := w.wires[1+a.Circuit.Enrolled+n][:a.filled(w.index)]
	signs := make([]int64, len(values))
	for bit := range a.Circuit.Widths[n] {
		for i, v := range values {
			signs[i] = 2*(v>>(bit&63)&1) - 1
		}
		use(a.firstBit[n]+bit, signs)
	}
}

// crossTerm returns Q(f + w) − Q(f) − Q(w).
func (a *accumulator) crossTerm(workers parallel.Pool, w *chunk) (*group.Scalar, error) {
	c, n := a.Circuit, a.filled(w.index)
	ones := scalars.Product(&a.one, sum(a.y[:n]))
	numbers, gates, sets := len(c.Widths), len(c.Gates), len(a.rowSets)
	parts := make([]group.Scalar, numbers+gates+sets)
	err := workers.Split(len(parts), tasksTogether, func(from, to int) {
		for task := from; task < to; task++ {
			switch part := &parts[task]; {
			case task < numbers:
				a.eachSign(w, task, func(bit int, signs []int64) {
					dot := a.signs[bit].Dot(signs)
					part.MultiplyAdd(&a.alpha[bit], dot.Subtract(dot, ones), part)
				})
				part.Multiply(part, half)
			case task < numbers+gates:
				gate := c.Gates[task-numbers]
				part.Add(a.forms[gate.A].Dot(w.forms[gate.B]), a.forms[gate.B].Dot(w.forms[gate.A]))
				part.Multiply(part, &a.kappa[task-numbers])
			default:
				*part = *a.crossCounts(w, task-numbers-gates)
			}
		}
	})
	cross := sum(parts)
	cross.Add(cross, scalars.Dot(a.correct, a.lambda(w.index*a.run, n)))
	return cross.Add(cross, wide.NewUnits(a.lanes).Dot(w.wires[c.Correct])), err
}

func (a *accumulator) crossCounts(w *chunk, set int) *group.Scalar {
	var cross, both group.Scalar
	for o, wire := range a.Circuit.Outcomes {
		both.Add(a.members[set].Dot(w.wires[wire]), a.outcomes[o].Dot(w.members[set]))
		cross.MultiplyAdd(&a.omega[set][o], &both, &cross)
	}
	return &cross
}

// add adds r·w to f.
func (a *accumulator) add(workers parallel.Pool, r *group.Scalar, w *chunk) error {
	c := a.Circuit
	plain, weighted := make([]wide.Limbs, a.run), wide.LimbsOf(scalars.Scaled(r, a.y))
	limbs := wide.LimbsOf([]group.Scalar{*r})[0]
	for i := range plain {
		plain[i] = limbs
		a.correct[i].MultiplyAdd(r, group.ScalarFromUint64(uint64(w.wires[c.Correct][i])), &a.correct[i])
	}
	for set, members := range a.members {
		members.Add(plain, w.members[set])
	}
	for o, wire := range c.Outcomes {
		a.outcomes[o].Add(plain, w.wires[wire])
	}
	a.one.Add(&a.one, r)
	scalars.AddScaled(a.lanes, r, a.lambda(w.index*a.run, a.filled(w.index)))
	return workers.Split(len(c.Widths)+len(c.Forms), tasksTogether, func(from, to int) {
		for task := from; task < to; task++ {
			if n := task - len(c.Widths); n >= 0 {
				a.forms[n].Add(weighted, w.forms[n])
			} else {
				a.eachSign(w, task, func(bit int, signs []int64) { a.signs[bit].Add(weighted, signs) })
			}
		}
	})
}

// vector returns f, given its public part. It uses up the accumulator.
func (a *accumulator) vector(workers parallel.Pool, p public) ([]group.Scalar, error) {
	c, f := a.Circuit, make([]group.Scalar, a.length())
	overY := scalars.Powers(new(group.Scalar).Invert(&a.y[1]), a.run)
	for slot := range c.Enrolled {
		for i := range overY {
			f[slot*a.run+i].Multiply(a.forms[1+slot].At(i), &overY[i])
		}
	}
	overTwiceY, halfOne := scalars.Scaled(half, overY), scalars.Scaled(half, p.one)
	return f, workers.Each(c.Bits, func(j int) {
		for i := range overY {
			f[(a.slots+j)*a.run+i].MultiplyAdd(a.signs[j].At(i), &overTwiceY[i], &halfOne[i])
		}
		a.signs[j] = nil
	})
}
