package coin

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// A share is D = x·P, where X = xG is the member's public share, and then R1, R2
// and z: a Chaum-Pedersen proof that (G, X) and (P, D) have the same logarithm.
const (
	sharePoints = 3 * group.PointSize
	// ShareSize is the length of a share, in bytes.
	ShareSize = sharePoints + group.ScalarSize
)

// ErrShare is the verdict on a well-formed share whose proof fails.
var ErrShare = errors.New("the proof fails: the share is wrong, or made for another toss, member or sharing")

// Transcript starts a hash of the toss, a member and some points.
func (t *Toss) Transcript(protocol string, member uint32, points []byte) *transcript.Transcript {
	h := transcript.New(protocol)
	h.Append("name", t.name)
	h.Append("key", t.key.Bytes())
	h.AppendUint64("member", uint64(member))
	h.Append("points", points)
	return h
}

// Challenge returns c, given the encodings of D, R1 and R2.
func (t *Toss) Challenge(member uint32, points []byte) *group.Scalar {
	return t.Transcript("coin-share", member, points).Challenge("c")
}

// A Share is a member's share of one toss that has passed its check.
type Share struct {
	toss   *Toss
	member uint32
	bytes  []byte

	x, d, r1, r2 *group.Point
	c, z         *group.Scalar
}

// Member returns the ID of the member whose share it is.
func (s *Share) Member() uint32 { return s.member }

// newShare reads a share whose three points the caller has decoded.
func (t *Toss) newShare(member uint32, b []byte, points []group.Point) (*Share, error) {
	x, err := t.key.PublicShare(member)
	if err != nil {
		return nil, err
	}
	z, err := group.DecodeScalar(b[sharePoints:])
	if err != nil {
		return nil, err
	}
	return &Share{
		toss: t, member: member, bytes: b,
		x: x, d: &points[0], r1: &points[1], r2: &points[2], c: t.Challenge(member, b[:sharePoints]), z: z,
	}, nil
}

func (t *Toss) parseShare(sent tally.SentShare) (*Share, error) {
	if len(sent.Bytes) != ShareSize {
		return nil, fmt.Errorf("wrong length: %d bytes, want %d", len(sent.Bytes), ShareSize)
	}
	points := make([]group.Point, 3)
	if err := group.DecodePoints(points, sent.Bytes[:sharePoints]); err != nil {
		return nil, err
	}
	return t.newShare(sent.Member, slices.Clone(sent.Bytes), points)
}

// CheckShares checks shares in one batch. For each i, either shares[i] is the
// checked share, or errs[i] names the member and says what is wrong. Each
// verdict is that of checking the share alone.
func (t *Toss) CheckShares(sent []tally.SentShare) (shares []*Share, errs []error) {
	shares, errs = make([]*Share, len(sent)), make([]error, len(sent))
	var all batch
	for i := range sent {
		shares[i], errs[i] = t.parseShare(sent[i])
	}
	all.addShares(t, slices.DeleteFunc(slices.Clone(shares), isNil), nil)
	// Members are few, so after a failed batch each is simply checked alone.
	allHold := all.holds()
	for i, share := range shares {
		if share != nil && !allHold && !share.holds() {
			shares[i], errs[i] = nil, ErrShare
		}
		if errs[i] != nil {
			errs[i] = fmt.Errorf("coin share of member %d: %w", sent[i].Member, errs[i])
		}
	}
	return shares, errs
}

func (s *Share) holds() bool {
	var alone batch
	alone.addShares(s.toss, []*Share{s}, nil)
	return alone.holds()
}

func isNil(s *Share) bool { return s == nil }
