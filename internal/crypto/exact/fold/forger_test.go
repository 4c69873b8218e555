package fold

import (
	"context"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/exact/sumcheck"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/ipa"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

var alone = parallel.New(context.Background(), 1)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// The test's circuit splits an enrolled x from 0 to 3 into two bits. The upper is
// the outcome that is counted, and the lower is counted in two lanes.
const (
	wireX circuit.Wire = 1 + iota
	wireLow
	wireHigh
)

const records = 150 // in chunks of 64, 64 and 22

func assignHonestly() func(int, []int64) {
	return func(i int, wires []int64) {
		x := int64(i % 7 % 4)
		wires[wireX], wires[wireLow], wires[wireHigh] = x, x&1, x>>1
	}
}

func honest() (*Statement, Witness) {
	c := circuit.New(1)
	c.Require(circuit.Total(c.Number(1)).Plus(2, c.Number(1)).Plus(-1, wireX))
	c.Rows, c.Outcomes, c.Correct = []circuit.Wire{circuit.One}, []circuit.Wire{wireHigh}, wireLow
	w := Witness{Assigner: assignHonestly, Blinders: scalars.Random(3), Randomness: scalars.Random(3)}
	s := &Statement{
		Circuit: c, Records: records, Counts: []Count{{Rows: []int{0}, Outcomes: []int{0}}}, Lanes: 2,
		Enrolled: must(Enrol(alone, c, records, 2, w.Assigner, w.Blinders)),
	}
	s.Key.ScalarBaseMult(group.RandomScalar())
	counts, wires := make([]uint64, 3), make([]int64, c.Wires())
	for i := range records {
		assignHonestly()(i, wires)
		counts[0] += uint64(wires[wireHigh])
		counts[1+i%2] += uint64(wires[wireLow])
	}
	s.Ciphertexts = group.Encrypt(group.NewTable(&s.Key), counts, w.Randomness)
	return s, w
}

func hashed() tape.Transcript { return transcript.New("test") }

// foreseen gives challenges that depend on their label and number, and not on any
// message. It also lists the labels that it has seen.
type foreseen struct {
	drawn  map[string]uint64
	labels []string
}

func (f *foreseen) Append(label string, _ []byte) { f.labels = append(f.labels, label) }

func (f *foreseen) Challenge(label string) *group.Scalar {
	if f.drawn == nil {
		f.drawn = map[string]uint64{}
	}
	f.drawn[label]++
	f.labels = append(f.labels, "?"+label)
	return foresee(label, f.drawn[label])
}

func foresee(label string, n uint64) *group.Scalar {
	t := transcript.New(label)
	t.AppendUint64("n", n)
	return t.Challenge("")
}

func verify(t tape.Transcript, s *Statement, proof []byte) error {
	equations, err := Equations(t, s, proof)
	if err != nil {
		return err
	}
	return pedersen.Check([][]*pedersen.Equation{equations})[0]
}

// forger is a second prover, slow and written from the definitions. Its chunks can
// hold any scalars, and it can lie at each step.
type forger struct {
	*layout
	Witness
	w [][]group.Scalar // the chunks

	claimMore    group.Scalar // than the D hold, when it ties them to the ciphertexts
	changeTotals func(q *quadratic, totals []group.Scalar)
	changeCross  func(k int, cross, off *group.Scalar) // off is Q(w_k) − c_k
	// lieUntil is how long it keeps up the claim that Q(f) is the committed value:
	// not at all, or through "Q", "sides" or "opening".
	lieUntil string
}

func newForger() *forger {
	s, w := honest()
	f := &forger{layout: newLayout(s), Witness: w}
	f.w = make([][]group.Scalar, f.chunks)
	wires := make([]int64, s.Circuit.Wires())
	for k := range f.w {
		f.w[k] = make([]group.Scalar, f.length())
	}
	for i := range records {
		assignHonestly()(i, wires)
		for wire := wireX; wire <= wireHigh; wire++ {
			*f.entry(i, wire) = *group.ScalarFromInt64(wires[wire])
		}
	}
	return f
}

func (f *forger) entry(record int, wire circuit.Wire) *group.Scalar {
	slot := map[circuit.Wire]int{wireX: 0, wireLow: f.slots, wireHigh: f.slots + 1}[wire]
	return &f.w[record/f.run][slot*f.run+record%f.run]
}

// set gives a record's bits any values, and moves the ciphertexts to match.
func (f *forger) set(record int, low, high int64) {
	for j, change := range map[int]struct {
		wire circuit.Wire
		to   int64
	}{0: {wireHigh, high}, 1 + record%2: {wireLow, low}} {
		entry, to := f.entry(record, change.wire), group.ScalarFromInt64(change.to)
		f.addToCount(j, new(group.Scalar).Subtract(to, entry))
		*entry = *to
	}
}

func (f *forger) addToCount(j int, more *group.Scalar) {
	f.Ciphertexts[j].B.Add(&f.Ciphertexts[j].B, new(group.Point).ScalarBaseMult(more))
}

func (l *layout) commitStrip(v []group.Scalar, t int, blinder *group.Scalar) group.Point {
	from, to := l.strip(t)
	return *new(group.Point).VarTimeMultiScalarMult(
		append(slices.Clone(v[from:to]), *blinder), append(slices.Clone(pedersen.Generators(to-from)), *pedersen.H))
}

// combine returns mask + Σ r[k]·w_k.
func (f *forger) combine(q *quadratic, mask, r []group.Scalar) *folded {
	v := make([]group.Scalar, f.length())
	copy(v, mask)
	p := public{make([]group.Scalar, f.run), make([]group.Scalar, f.run)}
	for k := range r {
		scalars.AddScaled(v, &r[k], f.w[k])
		scalars.AddScaled(p.one, &r[k], slices.Repeat([]group.Scalar{*scalars.One()}, f.filled(k)))
		scalars.AddScaled(p.lambda, &r[k], q.lambda(k*f.run, f.filled(k)))
	}
	return must(newFolded(alone, q, v, p))
}

func (f *forger) valueOf(q *quadratic, mask, r []group.Scalar) *group.Scalar {
	return must(f.combine(q, mask, r).value(alone))
}

// only returns the multiples that pick out chunk k.
func only(k int) []group.Scalar { return append(make([]group.Scalar, k), *scalars.One()) }

func (f *forger) prove(t tape.Transcript) []byte {
	out, mask := tape.NewWriter(t), scalars.Random(f.length())
	betas, blinders := scalars.Random(f.strips), [][]group.Scalar{f.Blinders}
	var masks, chunks []group.Point
	for t := range f.strips {
		masks = append(masks, f.commitStrip(mask, t, &betas[t]))
		if t > 0 {
			blinders = append(blinders, scalars.Random(f.chunks))
			for k := range f.w {
				chunks = append(chunks, f.commitStrip(f.w[k], t, &blinders[t][k]))
			}
		}
	}
	out.Points("mask", masks...)
	out.Points("C", chunks...)

	q, totals, deltas := newQuadratic(f.layout, out.Challenge("rho")), make([]group.Scalar, f.chunks), scalars.Random(f.chunks)
	// With no weight on the constraints, Q is the counts.
	q.y, q.alpha, q.kappa = make([]group.Scalar, f.run), make([]group.Scalar, f.Circuit.Bits), make([]group.Scalar, len(f.Circuit.Gates))
	for k := range totals {
		totals[k] = *f.valueOf(q, nil, only(k))
	}
	if f.changeTotals != nil {
		f.changeTotals(q, totals)
	}
	out.Points("D", pedersen.CommitValues(totals, deltas)...)
	proveCounts(out, &f.Key, sum(append(totals, f.claimMore)), scalars.Dot(q.rho, f.Randomness), sum(deltas))
	q.weighConstraints(out.Challenge("y"), out.Challenge("alpha"))

	r, committed, epsilon := f.fold(out, q, mask, totals, deltas)
	for t := range betas {
		betas[t].Add(&betas[t], scalars.Dot(r, blinders[t]))
	}
	f.open(out, f.combine(q, mask, r), betas, committed, epsilon)
	return out.Proof()
}

func (f *forger) fold(out *tape.Writer, q *quadratic, mask, totals, deltas []group.Scalar) (r []group.Scalar, committed, epsilon *group.Scalar) {
	p := &prover{out: out}
	committed = f.valueOf(q, mask, nil)
	epsilon = p.sendT(committed)
	for k := range f.w {
		own, cross := f.valueOf(q, nil, only(k)), f.valueOf(q, mask, append(slices.Clone(r), *scalars.One()))
		cross.Subtract(cross, own).Subtract(cross, f.valueOf(q, mask, r))
		if f.changeCross != nil {
			f.changeCross(k, cross, own.Subtract(own, &totals[k]))
		}
		tau := p.sendT(cross)
		r = append(r, *out.Challenge("r"))
		committed.MultiplyAdd(&r[k], cross.MultiplyAdd(&r[k], &totals[k], cross), committed)
		epsilon.MultiplyAdd(&r[k], tau.MultiplyAdd(&r[k], &deltas[k], tau), epsilon)
	}
	return r, committed, epsilon
}

// open runs true sumchecks. In each round, the verifier's claim is then off by the
// last error times the challenge, and the forger can make up for that at the end.
func (f *forger) open(out *tape.Writer, v *folded, betas []group.Scalar, committed, epsilon *group.Scalar) {
	lies := slices.Index([]string{"", "Q", "sides", "opening"}, f.lieUntil)
	off := must(v.value(alone))
	if lies == 0 {
		committed.Set(off)
	}
	off.Subtract(committed, off)
	makeUp := func(point []group.Scalar, factor, other *group.Scalar) {
		for j := range point {
			off.Multiply(off, &point[j])
		}
		factor.Add(factor, off.Multiply(off, new(group.Scalar).Invert(other)))
	}
	out.Scalars("Q", committed, epsilon)
	left, right, _ := v.allSides(alone, newScratch(f.layout))
	s := must(sumcheck.Prove(alone, out, left, right, f.outer()))
	if lies >= 2 {
		makeUp(s, &left[0], &right[0])
	}
	out.Scalars("sides", &left[0], &right[0])
	sides := v.sidesAt(s, out.Challenge("theta"), v.public)

	values, multiples := slices.Clone(v.f), []group.Scalar(nil)
	for slot := range sides.plain {
		multiples = append(multiples, scalars.Scaled(&sides.plain[slot], sides.e)...)
		scalars.AddScaled(multiples[slot*f.run:], &sides.weighted[slot], sides.ey)
	}
	z := must(sumcheck.Prove(alone, out, values, multiples, f.inner()))
	if lies >= 3 {
		makeUp(z, &values[0], &multiples[0])
	}
	split := f.inner() - f.inStrip()
	weights, strip := scalars.Eq(z[:split]), make([]group.Scalar, f.width())
	out.Scalars("opening", &values[0], scalars.Dot(weights, betas))
	for t := range f.strips {
		scalars.AddScaled(strip, &weights[t], v.f[t*f.width():])
	}
	_ = ipa.Prove(alone, out, strip, z[split:])
}
