package inference

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// A Format says how a proof hides the folded vector f, and opens it. All formats take the same enrolments,
// commitments and circuits, and have the same steps between their first message and their opening.
type Format int

const (
	// Padded gives each value that is sent a pad of its own. Every unsealed tally has it.
	Padded Format = iota
	// Halving is Padded as versions 2 and 3 had it, which halved its answer however large the sample was.
	Halving
	// Masked is version 1's, which stored reports still have. See version1.go.
	Masked
)

// steps is all in which two formats differ.
type steps interface {
	newTranscript() tape.Transcript
	// allows reports whether a layout can have its width and run. Of those that can, a proof has the one of least cost.
	allows(*Layout) bool
	cost(*Layout) int64
	strips(*Layout) int
	// messages counts what a proof sends first, and what it sends to open f.
	messages(*Layout) tape.Size
	// readFirst returns the commitments with which f starts.
	readFirst(*Verifier) []group.Point
	// open takes the claimed values of both quadratic forms on f, and returns the equation that holds if they are true.
	open(v *Verifier, ofChunks, ofPages *group.Scalar) (*pedersen.Equation, error)
}

func (f Format) steps() steps {
	return [...]steps{Padded: padded{}, Halving: padded{}, Masked: masked{}}[f]
}

// NewTranscript returns the empty transcript of a proof.
func (f Format) NewTranscript() tape.Transcript { return f.steps().newTranscript() }

// padded has the rest of its steps in layout.go and verify.go.
type padded struct{}

func (padded) newTranscript() tape.Transcript {
	return transcript.Direct{Transcript: transcript.New("inference/2")}
}
