package inferenceprover

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/ipa"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen/pedersenprover"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/sumcheck/sumcheckprover"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// commitMasks makes f uniform in all entries in use, except those of the wire One.
func (p *prover) commitMasks() error {
	p.f, p.blinders = make([]group.Scalar, p.Strips()*p.Width), scalars.Random(p.Strips())
	p.chunkPads, p.pagePads = scalars.Random(1+p.Chunks), scalars.Random(1+len(p.Pages))
	for t := range p.Strips() {
		copy(p.strip(t), scalars.Random(p.Used(t)))
	}
	for i := range p.Run {
		p.f[64*i] = group.Scalar{}
	}
	masks := make([]group.Point, p.Strips())
	if err := p.workers.Each(len(masks), func(t int) {
		masks[t] = *pedersenprover.Commit(scalars.LimbsOf(p.strip(t)), pedersenprover.ScalarBits, &p.blinders[t])
	}); err != nil {
		return err
	}
	pedersenprover.AddValues(masks[:1], p.chunkPads[:1])
	pedersenprover.AddValues(masks[p.ColumnStrip(inference.ReciprocalColumn):][:1], p.pagePads[:1])
	p.out.Points("mask", masks...)
	return nil
}

// startGates sets the gates' sides to those of the mask.
func (p *prover) startGates(delta []group.Scalar) error {
	return p.chunkWorkers().Each(p.Run, func(i int) {
		record := p.Model.BorrowRecord()
		defer inference.ScalarRecords.Put(record)
		for word := range p.Model.Words {
			copy(record.Bits[64*word:], p.f[64*(word*p.Run+i):][:64])
		}
		p.Model.SetWires(record)
		left, right := p.Weights.SidesOf(record)
		for t := range left {
			p.gates.left[t*p.Run+i], p.gates.right[t*p.Run+i] = left[t], *scalars.Product(&delta[i], &right[t])
		}
	})
}

// formOfMask returns the chunks' quadratic form before any is folded in.
func (p *prover) formOfMask() *group.Scalar {
	mask := p.f[:p.Length()]
	form := scalars.Dot(p.BitWeights().Expand(len(mask)), scalars.Times(mask, mask))
	return form.Add(form, scalars.Dot(p.gates.left, p.gates.right))
}

// openInVersion1 proves the values of both quadratic forms, and the other claims about f. By
// now f and its blinders are uniform, whatever the records are, so nothing here is
// secret and nothing need run in constant time.
func (p *prover) openInVersion1() error {
	// The sumchecks spoil their vectors, which are the prover's largest. The last one
	// uses the memory of the first.
	room := sides{slices.Clone(p.f), make([]group.Scalar, len(p.f))}
	bits, unit := sides{room.left[:p.Length()], room.right[:p.Length()]}, scalars.Total(p.R)
	p.BitWeights().AddTo(bits.right)
	for c := range bits.right {
		bits.right[c] = *scalars.Product(&bits.right[c], new(group.Scalar).Subtract(&bits.left[c], unit))
	}
	p.out.Scalars("bits", scalars.Dot(bits.left, bits.right))
	var points [3][]group.Scalar
	for n, s := range []sides{bits, p.gates, p.pageSides} {
		point, err := sumcheckprover.Prove(p.workers, p.out, s.left, s.right)
		if err != nil {
			return err
		}
		points[n] = point
		p.out.Scalars("sides", &s.left[0], &s.right[0])
	}
	copy(room.left, p.f)
	clear(room.right)
	phi := p.NewFunction(points[0], points[1], points[2], scalars.Powers(p.out.Challenge("theta"), inference.Claims))
	if err := writeOut(phi, p.workers, room.right); err != nil {
		return err
	}
	z, err := sumcheckprover.Prove(p.workers, p.out, room.left, room.right)
	if err != nil {
		return err
	}

	split := len(z) - scalars.Variables(p.Width)
	by, strip := scalars.EqOf(z[:split]).Expand(p.Strips()), make([]group.Scalar, p.Width)
	p.out.Scalars("opening", &room.left[0], scalars.Dot(by, p.blinders))
	for t := range by {
		scalars.AddScaled(strip, &by[t], p.strip(t))
	}
	return ipa.Prove(p.workers, p.out, strip, z[split:])
}
