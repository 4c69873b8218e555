package stepmodel

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A file's integers mean nothing without the terms that it was made for: which feature each is, on what scale, and which class each score is for.
// So the salt, which may be any bytes, is a secret part, a mark, and a digest of both the secret and those terms. The file's format stays
// the same for members of every version, and the team's own program can tell when a kept file is taken to another challenge.
const (
	secretBytes = 16
	termsMark   = "term"
)

var (
	// ErrOtherTerms means that a file would be scored on other values than it was made for.
	ErrOtherTerms = errors.New("this integer model was made for other features, scales, categories or targets, or for another order of them; give its ONNX file, or the fitted model")
	// ErrUnknownTerms is for a file of version 2, or of another program.
	ErrUnknownTerms = errors.New("this integer model does not say which features, scales and classes it was made for")
)

// Bind puts a challenge's terms in the salt, in place of its second half. The model must not yet be shared.
func (m *Model) Bind(spec *wire.ChallengeSpec) { m.Salt = m.saltFor(spec) }

// CheckTerms returns [ErrOtherTerms] or [ErrUnknownTerms], unless the model is bound to terms like these.
func (m *Model) CheckTerms(spec *wire.ChallengeSpec) error {
	switch {
	case !bytes.HasPrefix(m.Salt[secretBytes:], []byte(termsMark)):
		return ErrUnknownTerms
	case m.Salt != m.saltFor(spec):
		return ErrOtherTerms
	}
	return nil
}

func (m *Model) saltFor(spec *wire.ChallengeSpec) [wire.HashSize]byte {
	parts := [][]byte{m.Salt[:secretBytes]}
	add := func(values ...any) {
		for _, value := range values {
			parts = append(parts, fmt.Append(nil, value))
		}
	}
	addNames := func(names []string) {
		add(len(names))
		for _, name := range names {
			add(name)
		}
	}
	addNames(spec.Features)
	add(spec.Shape, spec.Encoder.GetSha256(), spec.Encoder.GetTokenizerSha256(), int32(spec.Encoder.GetPooling()))
	for _, s := range spec.Scales {
		add("scale", s.GetDecimals(), s.GetLow(), s.GetHigh(), s.GetMissing())
	}
	for _, c := range spec.Columns {
		if c.Unit != "" || len(c.Categories) > 0 {
			add("column", c.Name, c.Unit)
			addNames(c.Categories)
		}
	}
	for _, t := range spec.Targets {
		add("target", t.Label, t.Event, t.Unit)
		addNames(t.Classes)
		if s := t.ErrorScale; s != nil { // to which the model rounds and clips its number
			add("error scale", s.Decimals, s.Low, s.High)
		}
	}
	return [wire.HashSize]byte(slices.Concat(parts[0], []byte(termsMark), wire.Digest("terms of an integer model", parts...)))
}
