package tally

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// A share is D_j = x·A_j for each ciphertext of a sum, where X = xG is the
// member's public share, and then R1, R2 and z: one Chaum-Pedersen proof that
// (G, X) and (Σ e_j A_j, Σ e_j D_j) have the same logarithm. The e_j are hashed
// from every D_j, so a wrong one survives with probability 2^-128.

// ShareSize returns the length of a share of a sum of that many counts.
func ShareSize(counts int) int { return (counts+2)*group.PointSize + group.ScalarSize }

// ToShare returns a copy of the A_j, if the holder may multiply its secret into them.
func (s *Sum) ToShare(holder *KeyShare) ([]group.Point, error) {
	switch {
	case s == nil || s.key == nil || !s.key.Equal(holder.key):
		return nil, fmt.Errorf("share: the sum was not made with member %d's key, of epoch %d", holder.member, holder.key.epoch)
	case s.quoted:
		return nil, errors.New("share: only a sum of checked reports may be shared")
	case s.noiseApart:
		return nil, fmt.Errorf("share: %w", ErrNoiseMissing)
	}
	return slices.Clone(s.a), nil
}

// Digest returns the hash of all that a share of the sum depends on.
func (s *Sum) Digest() [digestSize]byte { return s.digest }

// StartProof hashes a share's D_j, and returns the e_j.
func (s *Sum) StartProof(member uint32, d []byte) (t *transcript.Transcript, e []group.Scalar) {
	t = transcript.New("share")
	t.Append("sum", s.digest[:])
	t.AppendUint64("member", uint64(member))
	t.Append("D", d)
	return t, t.Challenges128("e", len(s.a))
}

// FinishProof hashes R1 and R2, and returns the challenge.
func FinishProof(t *transcript.Transcript, commitments []byte) *group.Scalar {
	t.Append("R", commitments)
	return t.Challenge("c")
}

// A SentShare is a share as it arrives, from a member whom the caller has
// authenticated.
type SentShare struct {
	Member uint32
	Bytes  []byte
}

// A Share is a member's share of one sum that has passed its check.
type Share struct {
	member uint32
	sum    [digestSize]byte
	d      []group.Point
}

var errShareProof = errors.New("the proof fails: the share is wrong, or made for another sum, context, member or epoch")

// CheckShares checks shares in one batch. For each i, either shares[i] is the
// checked share, or errs[i] names the member and says what is wrong. Each
// verdict is that of checking the share alone.
func (s *Sum) CheckShares(sent []SentShare) (shares []*Share, errs []error) {
	shares, errs = make([]*Share, len(sent)), make([]error, len(sent))
	proofs := make([]*shareProof, len(sent))
	for i := range sent {
		proofs[i], errs[i] = s.parseShare(sent[i])
	}
	// Members are few, so after a failed batch each is simply checked alone.
	allHold := s.proofsHold(proofs...)
	for i, p := range proofs {
		if p != nil && !allHold && !s.proofsHold(p) {
			errs[i] = errShareProof
		}
		if errs[i] != nil {
			errs[i] = fmt.Errorf("share of member %d: %w", sent[i].Member, errs[i])
			continue
		}
		shares[i] = &Share{sent[i].Member, s.digest, p.d}
	}
	return shares, errs
}

type shareProof struct {
	x, r1, r2 *group.Point
	d         []group.Point
	e         []group.Scalar
	c, z      *group.Scalar
}

func (s *Sum) parseShare(sent SentShare) (*shareProof, error) {
	if s.noiseApart {
		return nil, ErrNoiseMissing
	}
	x, err := s.key.PublicShare(sent.Member)
	if err != nil {
		return nil, err
	}
	n := len(s.a)
	if len(sent.Bytes) != ShareSize(n) {
		return nil, fmt.Errorf("wrong length: %d bytes, want %d", len(sent.Bytes), ShareSize(n))
	}
	endOfD, endOfPoints := n*group.PointSize, (n+2)*group.PointSize
	points := make([]group.Point, n+2)
	if err := group.DecodePoints(points, sent.Bytes[:endOfPoints]); err != nil {
		return nil, err
	}
	z, err := group.DecodeScalar(sent.Bytes[endOfPoints:])
	if err != nil {
		return nil, err
	}
	t, e := s.StartProof(sent.Member, sent.Bytes[:endOfD])
	c := FinishProof(t, sent.Bytes[endOfD:endOfPoints])
	return &shareProof{x: x, d: points[:n], r1: &points[n], r2: &points[n+1], e: e, c: c, z: z}, nil
}

// proofsHold checks zG = R1 + cX and z·Σ e_j A_j = R2 + c·Σ e_j D_j for every
// proof that is not nil, each equation under a weight drawn here and now.
func (s *Sum) proofsHold(proofs ...*shareProof) bool {
	var (
		terms group.Terms
		onG   group.Scalar
		onA   = make([]group.Scalar, len(s.a))
	)
	for _, p := range proofs {
		if p == nil {
			continue
		}
		v, w := group.RandomWeight(), group.RandomWeight()
		terms.Add(v, p.r1)
		terms.Add(scalars.Product(v, p.c), p.x)
		scalars.AddProduct(&onG, v, p.z)
		terms.Add(w, p.r2)
		terms.AddAll(scalars.Product(w, p.c), p.e, p.d)
		scalars.AddScaled(onA, scalars.Product(w, p.z), p.e)
	}
	terms.Add(onG.Negate(&onG), group.Generator())
	terms.AddAll(scalars.Minus(scalars.One()), onA, s.a)
	return new(group.Point).VarTimeSum(&terms).IsIdentity()
}
