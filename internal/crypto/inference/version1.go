package inference

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/ipa"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/sumcheck"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// This file reads the first and the last steps of version 1's proofs, which hide the records behind a mask as long as f, and open
// it by an inner-product argument. None is made any more, so testdata/vectors.json holds them, and the steps between, to what they were.

type masked struct{}

func (masked) newTranscript() tape.Transcript      { return transcript.New("inference") }
func (masked) allows(*Layout) bool                 { return true }
func (masked) strips(l *Layout) int                { return l.PadStrip() }
func (masked) readFirst(v *Verifier) []group.Point { return v.In.Points("mask", v.Strips()) }

// cost weighs the layout's effects on the prover and a dozen verifiers: the last argument, the mask, the
// messages, and the chunks' bits. A large circuit's messages weigh more, which keeps its receipts short.
func (masked) cost(l *Layout) int64 {
	chunks, length := int64(l.Chunks), int64(l.Length())
	messages := chunks*int64(l.ChunkStrips()+1) + 2*int64(l.CountStrips())
	return 12*int64(l.Width) + 3*length + int64(96+l.Model.Words/8)*messages + chunks*length/64
}

// messages counts the masks, the scalars of "bits", "sides" and "opening", the sumchecks and the inner-product argument.
func (masked) messages(l *Layout) tape.Size {
	size := tape.Size{Points: l.Strips(), Scalars: 1 + 3*2 + 2}
	for _, length := range append(l.sumchecks(), l.Strips()*l.Width) {
		size = size.Plus(sumcheck.Size(length))
	}
	return size.Plus(ipa.Size(scalars.Variables(l.Width)))
}

// reduce follows the sumchecks of the bits, the gates and the pages. It takes
// the public part out of each side, and leaves the values of linear functions of f.
func (masked) reduce(v *Verifier, ofChunks, ofPages *group.Scalar) (*Function, error) {
	ofBits := &v.In.Scalars("bits", 1)[0]
	var points [3][]group.Scalar
	for n, sum := range []struct {
		value  *group.Scalar
		length int
	}{{ofBits, v.Length()}, {new(group.Scalar).Subtract(ofChunks, ofBits), v.GateSides()}, {ofPages, 2 * v.PageSize}} {
		point, product := sumcheck.Verify(v.In, sum.value, sum.length)
		sides := v.In.Scalars("sides", 2)
		if scalars.Product(&sides[0], &sides[1]).Equal(product) != 1 {
			return nil, ErrSumcheck
		}
		points[n], v.Values[2*n], v.Values[2*n+1] = point, sides[0], sides[1]
	}
	v.movePublicParts(points[0], points[2], scalars.One(), scalars.One())
	return v.NewFunction(points[0], points[1], points[2], scalars.Powers(v.In.Challenge("theta"), Claims)), nil
}

// open follows the four sumchecks, and returns the equation that opens the strips at the last one's point.
func (m masked) open(v *Verifier, ofChunks, ofPages *group.Scalar) (*pedersen.Equation, error) {
	phi, err := m.reduce(v, ofChunks, ofPages)
	if err != nil {
		return nil, err
	}
	z, product := sumcheck.Verify(v.In, scalars.Dot(phi.Theta, v.Values[:]), v.Strips()*v.Width)
	sent := v.In.Scalars("opening", 2)
	if scalars.Product(&sent[0], phi.at(z)).Equal(product) != 1 {
		return nil, ErrSumcheck
	}
	split := len(z) - scalars.Variables(v.Width)
	by, e := scalars.EqOf(z[:split]).Expand(v.Strips()), v.newOpening()
	e.AddAll(scalars.One(), by, v.first)
	v.addStrips(e, by)
	e.Add(scalars.Minus(&sent[1]), pedersen.H)
	ipa.Verify(v.In, e, z[split:], &sent[0])
	return e, nil
}

// at returns the value at z of the vector's polynomial. It goes through the circuit
// once, however many records a chunk has.
func (f *Function) at(z []group.Scalar) *group.Scalar {
	eq, value := scalars.EqOf(z), new(group.Scalar)
	for _, piece := range f.Pieces {
		value.Add(value, piece.dot(eq))
	}
	for t := range f.CountStrips() {
		strip := f.FirstCountStrip() + t
		weights := eq.Block(strip*f.Width, scalars.Variables(f.Width)).Expand(f.Used(strip))
		scalars.AddProduct(value, &f.Theta[CountsClaim], scalars.Dot(weights, f.Psi[t*f.Width:]))
	}

	// The last six variables pick a bit of a word, and those before them a record.
	inWord := len(z) - 6
	inChunk := inWord - scalars.Variables(f.Run)
	record := f.Model.BorrowRecord()
	defer ScalarRecords.Put(record)
	scalars.EqOf(slices.Concat(z[:inChunk], z[inWord:])).AddTo(record.Bits[:f.Model.Program.Bits])
	return value.Add(value, f.onChunk(f.onRecord(record), scalars.EqOf(z[inChunk:inWord])))
}
