package inference

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/ipa"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/sumcheck"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// This file has the first and the last steps of version 1's proofs, which hide the records behind a mask as long as f, and open
// it by an inner-product argument. They are frozen, and testdata/vectors.json holds them and the steps between to that.

// NewVersion1Model is [NewModel] for a model that was submitted under version 1.
func NewVersion1Model(schema Schema, p *circuit.Program, counts []Count) (*Model, error) {
	m, err := NewModel(schema, p, counts)
	if err == nil {
		m.version1 = true
	}
	return m, err
}

// costInVersion1 weighs the layout's effects on the prover and a dozen verifiers: the last argument, the mask, the
// messages, and the chunks' bits. A large circuit's messages weigh more, which keeps its receipts short.
func (l *layout) costInVersion1() int64 {
	chunks, length := int64(l.chunks), int64(l.length())
	messages := chunks*int64(l.chunkStrips()+1) + 2*int64(l.countStrips())
	return 12*int64(l.width) + 3*length + int64(96+l.model.words/8)*messages + chunks*length/64
}

// messagesOfVersion1 counts the masks, the scalars of "bits", "sides" and "opening", the sumchecks and the inner-product argument.
func (l *layout) messagesOfVersion1() tape.Size {
	size := tape.Size{Points: l.strips(), Scalars: 1 + 3*2 + 2}
	for _, length := range append(l.sumchecks(), l.strips()*l.width) {
		size = size.Plus(sumcheck.Size(length))
	}
	return size.Plus(ipa.Size(scalars.Variables(l.width)))
}

// commitMasks makes f uniform in all entries in use, except those of the wire One.
func (p *prover) commitMasks() error {
	p.f, p.blinders = make([]group.Scalar, p.strips()*p.width), scalars.Random(p.strips())
	p.chunkPads, p.pagePads = scalars.Random(1+p.chunks), scalars.Random(1+len(p.pages))
	for t := range p.strips() {
		copy(p.strip(t), scalars.Random(p.used(t)))
	}
	for i := range p.run {
		p.f[64*i] = group.Scalar{}
	}
	masks := make([]group.Point, p.strips())
	if err := p.workers.Each(len(masks), func(t int) {
		masks[t] = *pedersen.Commit(scalars.LimbsOf(p.strip(t)), pedersen.ScalarBits, &p.blinders[t])
	}); err != nil {
		return err
	}
	pedersen.AddValues(masks[:1], p.chunkPads[:1])
	pedersen.AddValues(masks[p.columnStrip(reciprocalColumn):][:1], p.pagePads[:1])
	p.out.Points("mask", masks...)
	return nil
}

// startGates sets the gates' sides to those of the mask.
func (p *prover) startGates(delta []group.Scalar) error {
	return p.chunkWorkers().Each(p.run, func(i int) {
		record := p.model.borrowRecord()
		defer scalarRecords.Put(record)
		for word := range p.model.words {
			copy(record.bits[64*word:], p.f[64*(word*p.run+i):][:64])
		}
		p.model.setWires(record)
		left, right := p.weights.sidesOf(record)
		for t := range left {
			p.gates.left[t*p.run+i], p.gates.right[t*p.run+i] = left[t], *scalars.Product(&delta[i], &right[t])
		}
	})
}

// formOfMask returns the chunks' quadratic form before any is folded in.
func (p *prover) formOfMask() *group.Scalar {
	mask := p.f[:p.length()]
	form := scalars.Dot(p.bitWeights().Expand(len(mask)), scalars.Times(mask, mask))
	return form.Add(form, scalars.Dot(p.gates.left, p.gates.right))
}

// openInVersion1 proves the values of both quadratic forms, and the other claims about f. By
// now f and its blinders are uniform, whatever the records are, so nothing here is
// secret and nothing need run in constant time.
func (p *prover) openInVersion1() error {
	// The sumchecks spoil their vectors, which are the prover's largest. The last one
	// uses the memory of the first.
	room := sides{slices.Clone(p.f), make([]group.Scalar, len(p.f))}
	bits, unit := sides{room.left[:p.length()], room.right[:p.length()]}, scalars.Total(p.r)
	p.bitWeights().AddTo(bits.right)
	for c := range bits.right {
		bits.right[c] = *scalars.Product(&bits.right[c], new(group.Scalar).Subtract(&bits.left[c], unit))
	}
	p.out.Scalars("bits", scalars.Dot(bits.left, bits.right))
	var points [3][]group.Scalar
	for n, s := range []sides{bits, p.gates, p.pageSides} {
		point, err := sumcheck.Prove(p.workers, p.out, s.left, s.right)
		if err != nil {
			return err
		}
		points[n] = point
		p.out.Scalars("sides", &s.left[0], &s.right[0])
	}
	copy(room.left, p.f)
	clear(room.right)
	phi := p.newFunction(points[0], points[1], points[2], scalars.Powers(p.out.Challenge("theta"), claims))
	if err := phi.addTo(p.workers, room.right); err != nil {
		return err
	}
	z, err := sumcheck.Prove(p.workers, p.out, room.left, room.right)
	if err != nil {
		return err
	}

	split := len(z) - scalars.Variables(p.width)
	by, strip := scalars.EqOf(z[:split]).Expand(p.strips()), make([]group.Scalar, p.width)
	p.out.Scalars("opening", &room.left[0], scalars.Dot(by, p.blinders))
	for t := range by {
		scalars.AddScaled(strip, &by[t], p.strip(t))
	}
	return ipa.Prove(p.workers, p.out, strip, z[split:])
}

// reduceInVersion1 follows the sumchecks of the bits, the gates and the pages. It takes
// the public part out of each side, and leaves the values of linear functions of f.
func (v *verifier) reduceInVersion1(ofChunks, ofPages *group.Scalar) (*function, error) {
	ofBits := &v.in.Scalars("bits", 1)[0]
	var points [3][]group.Scalar
	for n, sum := range []struct {
		value  *group.Scalar
		length int
	}{{ofBits, v.length()}, {new(group.Scalar).Subtract(ofChunks, ofBits), v.gateSides()}, {ofPages, 2 * v.pageSize}} {
		point, product := sumcheck.Verify(v.in, sum.value, sum.length)
		sides := v.in.Scalars("sides", 2)
		if scalars.Product(&sides[0], &sides[1]).Equal(product) != 1 {
			return nil, ErrSumcheck
		}
		points[n], v.values[2*n], v.values[2*n+1] = point, sides[0], sides[1]
	}
	v.movePublicParts(points[0], points[2], scalars.One(), scalars.One())
	return v.newFunction(points[0], points[1], points[2], scalars.Powers(v.in.Challenge("theta"), claims)), nil
}

// openInVersion1 follows the four sumchecks, and returns the equation that opens the strips at the last one's point.
func (v *verifier) openInVersion1(ofChunks, ofPages *group.Scalar) (*pedersen.Equation, error) {
	phi, err := v.reduceInVersion1(ofChunks, ofPages)
	if err != nil {
		return nil, err
	}
	z, product := sumcheck.Verify(v.in, scalars.Dot(phi.theta, v.values[:]), v.strips()*v.width)
	sent := v.in.Scalars("opening", 2)
	if scalars.Product(&sent[0], phi.at(z)).Equal(product) != 1 {
		return nil, ErrSumcheck
	}
	split := len(z) - scalars.Variables(v.width)
	by, e := scalars.EqOf(z[:split]).Expand(v.strips()), v.newOpening()
	e.AddAll(scalars.One(), by, v.first)
	v.addStrips(e, by)
	e.Add(scalars.Minus(&sent[1]), pedersen.H)
	ipa.Verify(v.in, e, z[split:], &sent[0])
	return e, nil
}

// at returns the value at z of the vector's polynomial. It goes through the circuit
// once, however many records a chunk has.
func (f *function) at(z []group.Scalar) *group.Scalar {
	eq, value := scalars.EqOf(z), new(group.Scalar)
	for _, piece := range f.pieces {
		value.Add(value, piece.dot(eq))
	}
	for t := range f.countStrips() {
		strip := f.firstCountStrip() + t
		weights := eq.Block(strip*f.width, scalars.Variables(f.width)).Expand(f.used(strip))
		scalars.AddProduct(value, &f.theta[countsClaim], scalars.Dot(weights, f.psi[t*f.width:]))
	}

	// The last six variables pick a bit of a word, and those before them a record.
	inWord := len(z) - 6
	inChunk := inWord - scalars.Variables(f.run)
	record := f.model.borrowRecord()
	defer scalarRecords.Put(record)
	scalars.EqOf(slices.Concat(z[:inChunk], z[inWord:])).AddTo(record.bits[:f.model.program.Bits])
	return value.Add(value, f.onChunk(f.onRecord(record), scalars.EqOf(z[inChunk:inWord])))
}
