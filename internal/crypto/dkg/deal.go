package dkg

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// A deal shares one dealer's secret a_0 among the members:
//
//	C_0..C_{t-1}   the commitment to its polynomial f
//	E = eG         a key used for this deal alone
//	s_1..s_n       f(member) + pad(e·P), for each member's deal key P
//	c, z_a, z_e    a Schnorr proof that it knows a_0 and e
//
// Knowing a_0 keeps a dealer from cancelling the others' secrets. Knowing e
// keeps it from copying another deal's E, whose pads a complaint would reveal.
type deal struct {
	dealer     uint32
	commitment shamir.Commitment
	ephemeral  group.Point
	padded     []group.Scalar // in the order of Config.Members
	digest     []byte         // of the dealer and all its bytes

	disqualified bool
}

const dealProofSize = 3 * group.ScalarSize

// makeDeal deals f. Tests pass a share function that lies.
func (c *Ceremony) makeDeal(dealer uint32, f shamir.Polynomial, share func(member uint32) *group.Scalar) []byte {
	e := group.RandomScalar()
	ephemeral := new(group.Point).ScalarBaseMult(e)
	body := ephemeral.AppendTo(f.Commit().AppendTo(nil))
	for i, m := range c.config.Members {
		padded := c.pad(dealer, m.ID, ephemeral, new(group.Point).ScalarMult(e, &c.dealKeys[i]))
		body = append(body, padded.Add(padded, share(m.ID)).Bytes()...)
	}
	return c.proveDeal(dealer, body, &f[0], e)
}

// proveDeal appends the proof to the rest of a deal.
func (c *Ceremony) proveDeal(dealer uint32, body []byte, a0, e *group.Scalar) []byte {
	ka, ke := group.RandomScalar(), group.RandomScalar()
	challenge := c.dealChallenge(dealer, body, new(group.Point).ScalarBaseMult(ka), new(group.Point).ScalarBaseMult(ke))
	return appendScalars(body, challenge, ka.MultiplyAdd(challenge, a0, ka), ke.MultiplyAdd(challenge, e, ke))
}

func (c *Ceremony) checkDeal(dealer uint32, message []byte) (*deal, error) {
	t, n := c.config.Threshold, len(c.config.Members)
	if want := (t+1)*group.PointSize + n*group.ScalarSize + dealProofSize; len(message) != want {
		return nil, fmt.Errorf("wrong length: %d bytes, want %d", len(message), want)
	}
	r := reader{rest: message}
	d := &deal{dealer: dealer, commitment: make(shamir.Commitment, t), padded: make([]group.Scalar, n)}
	for k := range d.commitment {
		d.commitment[k] = r.point()
	}
	d.ephemeral = r.point()
	for i := range d.padded {
		d.padded[i] = r.scalar()
	}
	challenge, za, ze := r.scalar(), r.scalar(), r.scalar()
	if r.err != nil {
		return nil, r.err
	}
	if d.ephemeral.IsIdentity() {
		return nil, errors.New("its ephemeral key is the identity")
	}
	if c.config.Previous != nil {
		if held, err := c.config.Previous.PublicShare(dealer); err != nil || !held.Equal(&d.commitment[0]) {
			return nil, errors.New("it does not deal its share of the previous key")
		}
	}
	ra := proofCommitment(&za, group.Generator(), &challenge, &d.commitment[0])
	re := proofCommitment(&ze, group.Generator(), &challenge, &d.ephemeral)
	if c.dealChallenge(dealer, message[:len(message)-dealProofSize], ra, re).Equal(&challenge) != 1 {
		return nil, errors.New("its proof of knowledge fails: it is forged, or made for another ceremony or dealer")
	}
	digest := c.transcript("dkg-deal-digest", dealer)
	digest.Append("deal", message)
	d.digest = digest.Bytes("digest", digestSize)
	return d, nil
}

func (c *Ceremony) dealChallenge(dealer uint32, body []byte, ra, re *group.Point) *group.Scalar {
	t := c.transcript("dkg-deal", dealer)
	t.Append("body", body)
	t.AppendPoint("Ra", ra)
	t.AppendPoint("Re", re)
	return t.Challenge("c")
}

// pad hides one share. shared is the Diffie-Hellman point of the deal's
// ephemeral key and the member's deal key.
func (c *Ceremony) pad(dealer, member uint32, ephemeral, shared *group.Point) *group.Scalar {
	t := c.transcript("dkg-pad", dealer)
	t.AppendUint64("member", uint64(member))
	t.AppendPoint("E", ephemeral)
	t.AppendPoint("K", shared)
	return t.Challenge("pad")
}

// unpad returns what d gives a member, which may or may not match its commitment.
func (c *Ceremony) unpad(d *deal, member uint32, shared *group.Point) *group.Scalar {
	pad := c.pad(d.dealer, member, &d.ephemeral, shared)
	return pad.Subtract(&d.padded[c.position(member)], pad)
}

// transcript starts a hash that is bound to the ceremony and to one dealer.
func (c *Ceremony) transcript(protocol string, dealer uint32) *transcript.Transcript {
	t := transcript.New(protocol)
	t.Append("ceremony", c.id)
	t.AppendUint64("dealer", uint64(dealer))
	return t
}

// proofCommitment returns z·base − c·image, the prover's first message in a
// valid Schnorr or Chaum-Pedersen proof.
func proofCommitment(z *group.Scalar, base *group.Point, c *group.Scalar, image *group.Point) *group.Point {
	return new(group.Point).VarTimeMultiScalarMult(
		[]group.Scalar{*z, *new(group.Scalar).Negate(c)}, []group.Point{*base, *image})
}

func appendScalars(b []byte, scalars ...*group.Scalar) []byte {
	for _, s := range scalars {
		b = append(b, s.Bytes()...)
	}
	return b
}
