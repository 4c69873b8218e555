package tally

import (
	"errors"
	"fmt"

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

// Share returns the member's decryption share of sum, with its proof. The same
// sum always gives the same bytes, across restarts too.
func (s *KeyShare) Share(sum *Sum) ([]byte, error) {
	if sum == nil || sum.key == nil || !sum.key.Equal(s.key) {
		return nil, fmt.Errorf("share: the sum was not made with member %d's key, of epoch %d", s.member, s.key.epoch)
	}
	if sum.quoted {
		return nil, errors.New("share: only a sum of checked reports may be shared")
	}
	if sum.noiseApart {
		return nil, fmt.Errorf("share: %w", ErrNoiseMissing)
	}
	d := group.ScalarMultAll(s.secret, sum.a)
	return s.prove(sum, group.AppendPoints(make([]byte, 0, ShareSize(len(d))), d)), nil
}

// prove appends the proof to the encodings of the D_j.
func (s *KeyShare) prove(sum *Sum, d []byte) []byte {
	t, e := sum.startProof(s.member, d)
	k := s.nonce(sum, d)
	a := new(group.Point).VarTimeMultiScalarMult(e, sum.a)
	commitments := group.AppendPoints(nil, []group.Point{*new(group.Point).ScalarBaseMult(k), *a.ScalarMult(k, a)})
	z := k.MultiplyAdd(finishProof(t, commitments), s.secret, k)
	return append(append(d, commitments...), z.Bytes()...)
}

// nonce hashes the secret with all that the challenge depends on, as Ed25519
// does, so that no nonce can meet two challenges.
func (s *KeyShare) nonce(sum *Sum, d []byte) *group.Scalar {
	t := transcript.New("share-nonce")
	t.Append("secret", s.secret.Bytes())
	t.Append("sum", sum.digest[:])
	t.AppendUint64("member", uint64(s.member))
	t.Append("D", d)
	return t.Challenge("k")
}

func (s *Sum) startProof(member uint32, d []byte) (t *transcript.Transcript, e []group.Scalar) {
	t = transcript.New("share")
	t.Append("sum", s.digest[:])
	t.AppendUint64("member", uint64(member))
	t.Append("D", d)
	return t, t.Challenges128("e", len(s.a))
}

func finishProof(t *transcript.Transcript, commitments []byte) *group.Scalar {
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

// Member returns the ID of the member whose share it is.
func (s *Share) Member() uint32 { return s.member }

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
	t, e := s.startProof(sent.Member, sent.Bytes[:endOfD])
	c := finishProof(t, sent.Bytes[endOfD:endOfPoints])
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
