package dkg

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// A complaint reveals the Diffie-Hellman point K = p·E that unpads one member's
// share of one deal, with a Chaum-Pedersen proof that (G, P) and (E, K) have
// the same logarithm. Anyone can then see whether the share is bad, so the
// dealer needs no round in which to answer.
type complaint struct {
	deal      *deal
	shared    group.Point
	challenge group.Scalar
	response  group.Scalar
}

const complaintSize = 4 + group.PointSize + 2*group.ScalarSize

func (c *Ceremony) makeComplaint(d *deal, member uint32, key *PrivateKey) *complaint {
	k := group.RandomScalar()
	cp := &complaint{deal: d, shared: *key.sharedWith(d)}
	cp.challenge = *c.complaintChallenge(member, cp, new(group.Point).ScalarBaseMult(k), new(group.Point).ScalarMult(k, &d.ephemeral))
	cp.response.MultiplyAdd(&cp.challenge, key.secret, k)
	return cp
}

// upholds reports whether a complaint proves that the member's share is bad.
func (c *Ceremony) upholds(member uint32, cp *complaint) bool {
	r1 := proofCommitment(&cp.response, group.Generator(), &cp.challenge, &c.dealKeys[c.position(member)])
	r2 := proofCommitment(&cp.response, &cp.deal.ephemeral, &cp.challenge, &cp.shared)
	return c.complaintChallenge(member, cp, r1, r2).Equal(&cp.challenge) == 1 &&
		!cp.deal.commitment.Matches(member, c.unpad(cp.deal, member, &cp.shared))
}

func (c *Ceremony) complaintChallenge(member uint32, cp *complaint, r1, r2 *group.Point) *group.Scalar {
	t := c.transcript("dkg-complaint", cp.deal.dealer)
	t.AppendUint64("member", uint64(member))
	t.Append("deal", cp.deal.digest)
	t.AppendPoint("K", &cp.shared)
	t.AppendPoint("R1", r1)
	t.AppendPoint("R2", r2)
	return t.Challenge("c")
}

// reviewHeading begins a review. It names the deals under review, so that nobody
// can replay a member's "no complaints" for deals that it has not seen.
func (c *Ceremony) reviewHeading() []byte {
	t := transcript.New("dkg-review")
	t.Append("ceremony", c.id)
	for _, d := range c.deals {
		t.Append("deal", d.digest)
	}
	return t.Bytes("heading", digestSize)
}

// encodeReview takes complaints in rising order of dealer.
func (c *Ceremony) encodeReview(complaints []*complaint) []byte {
	b := c.reviewHeading()
	for _, cp := range complaints {
		b = binary.LittleEndian.AppendUint32(b, cp.deal.dealer)
		b = appendScalars(cp.shared.AppendTo(b), &cp.challenge, &cp.response)
	}
	return b
}

func (c *Ceremony) parseReview(message []byte) ([]*complaint, error) {
	if len(message) < digestSize || (len(message)-digestSize)%complaintSize != 0 {
		return nil, fmt.Errorf("wrong length: %d bytes are not a heading and whole complaints", len(message))
	}
	r := reader{rest: message}
	if !bytes.Equal(r.fixed(digestSize), c.reviewHeading()) {
		return nil, fmt.Errorf("it reviews other deals than the record's: %w", ErrStale)
	}
	var complaints []*complaint
	for len(r.rest) > 0 {
		dealer := r.uint32()
		cp := &complaint{deal: c.dealOf(dealer), shared: r.point(), challenge: r.scalar(), response: r.scalar()}
		switch {
		case cp.deal == nil:
			return nil, fmt.Errorf("it complains of member %d, who has not dealt", dealer)
		case len(complaints) > 0 && dealer <= complaints[len(complaints)-1].deal.dealer:
			return nil, fmt.Errorf("its complaints must be in rising order of dealer, and %d is not", dealer)
		}
		complaints = append(complaints, cp)
	}
	return complaints, r.err
}
