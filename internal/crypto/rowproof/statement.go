package rowproof

import (
	"errors"
	"fmt"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// The limits of a statement. They also keep a constraint from wrapping around:
// its terms stay below 2^20 · 2^63 · 2^32 in all, and ℓ is above 2^252.
const (
	MaxBound       = 1 << 32
	MaxCiphertexts = 3 << 15 // also the most anchors, and the most constraints
	MaxTerms       = 1 << 20 // over all constraints
)

// Statement is what a report proves.
type Statement struct {
	// Context ties the report to one use by one prover.
	Context []byte
	// Bounds has one entry for each ciphertext, whose count is from 0 to that
	// bound. The fewer different bounds there are, the smaller the proof.
	Bounds      []uint64
	Constraints []Constraint
	Anchors     []Anchor
	Format      Format
	// Apart is how many of the ciphertexts, from the first, have randomness that derives from their own counts alone. Another proof about them
	// then still holds if the later counts change. It is no part of what is proved, and a verifier does not read it.
	Apart int
	// SplitsSeed has that randomness derive from rowprover.SeedApart, so that whoever makes the other proof needs no more. A verifier does not read it either.
	SplitsSeed bool
}

// Constraint says that its terms add up to Total, as integers.
type Constraint struct {
	Terms []Term
	Total int64
}

// Term is Coefficient times the count in ciphertext Index of the report or, if
// Anchor is set, in anchor Index.
type Term struct {
	Index       int
	Anchor      bool
	Coefficient int64
}

// Anchor is a ciphertext of an earlier report, and the bound it was proved under.
type Anchor struct {
	Ciphertext [group.CiphertextSize]byte
	Bound      uint64
}

// AnchorsOf returns the ciphertexts of a report, for use in later statements. It
// does not check the proof: the report must already have passed for s.
func (s *Statement) AnchorsOf(report []byte) ([]Anchor, error) {
	l, err := s.Layout()
	if err != nil {
		return nil, err
	}
	parts, err := l.Split(report)
	if err != nil {
		return nil, err
	}
	anchors := make([]Anchor, len(s.Bounds))
	for j := range anchors {
		copy(anchors[j].Ciphertext[:], parts.Ciphertexts[j*group.CiphertextSize:])
		anchors[j].Bound = s.Bounds[j]
	}
	return anchors, nil
}

// ReportSize returns the exact length of a report for s, in bytes.
func (s *Statement) ReportSize() (int, error) {
	l, err := s.Layout()
	if err != nil {
		return 0, err
	}
	return l.reportSize(), nil
}

func (s *Statement) Layout() (*Layout, error) {
	if err := s.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStatement, err)
	}
	return s.Format.steps().layOut(s.Bounds), nil
}

func (s *Statement) validate() error {
	if s == nil || len(s.Bounds) == 0 {
		return errors.New("it has no ciphertexts")
	}
	if max(len(s.Bounds), len(s.Anchors), len(s.Constraints)) > MaxCiphertexts {
		return fmt.Errorf("it has more than %d ciphertexts, anchors or constraints", MaxCiphertexts)
	}
	for j, bound := range s.Bounds {
		if bound < 1 || bound > MaxBound {
			return fmt.Errorf("ciphertext %d has bound %d, outside 1 to 2^32", j, bound)
		}
	}
	for j := range s.Anchors {
		if bound := s.Anchors[j].Bound; bound < 1 || bound > MaxBound {
			return fmt.Errorf("anchor %d has bound %d, outside 1 to 2^32", j, bound)
		}
	}
	terms := 0
	for l, c := range s.Constraints {
		terms += len(c.Terms)
		if terms > MaxTerms {
			return fmt.Errorf("it has more than %d terms", MaxTerms)
		}
		for _, term := range c.Terms {
			limit := len(s.Bounds)
			if term.Anchor {
				limit = len(s.Anchors)
			}
			if term.Index < 0 || term.Index >= limit {
				return fmt.Errorf("constraint %d names index %d, but there are only %d", l, term.Index, limit)
			}
		}
	}
	return nil
}

// Position numbers the anchors after the report's own ciphertexts.
func (s *Statement) Position(term Term) int {
	if term.Anchor {
		return len(s.Bounds) + term.Index
	}
	return term.Index
}

func (s *Statement) AnchorBytes() []byte {
	b := make([]byte, 0, len(s.Anchors)*group.CiphertextSize)
	for j := range s.Anchors {
		b = append(b, s.Anchors[j].Ciphertext[:]...)
	}
	return b
}

// Key is a public key made ready for proofs. Make one for each key and keep it.
type Key struct {
	Point   group.Point
	Encoded []byte
	Table   func() *group.Table // built on first use: verifiers need none
}

// NewKey prepares pk. It refuses the identity, under which nothing is hidden.
func NewKey(pk *group.Point) (*Key, error) {
	if pk.IsIdentity() {
		return nil, fmt.Errorf("%w: the key is the identity", ErrStatement)
	}
	k := &Key{Point: *pk, Encoded: pk.Bytes()}
	k.Table = sync.OnceValue(func() *group.Table { return group.NewTable(&k.Point) })
	return k, nil
}
