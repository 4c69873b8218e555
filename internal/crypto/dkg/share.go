package dkg

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// A share is cut into chunks that are small enough to decrypt. A row proof encrypts them to the member's deal
// key, and shows that each is within its bound. A Chaum-Pedersen proof then shows that, with their weights,
// they add up to the share that the commitment fixes. Without the first proof a member could search for ever,
// and without the second it would find a share of nothing.
const (
	Chunks     = 11
	ChunkBits  = 23 // so that they hold the 253 bits of a scalar
	ChunkBound = 1<<ChunkBits - 1

	SealedShareSize = Chunks * group.CiphertextSize
	RowProofSize    = 1632 // the rest of a report for those bounds
	shareProofSize  = RowProofSize + 2*group.ScalarSize
)

// ChunkWeights are the powers of 2^chunkBits.
var ChunkWeights = func() []group.Scalar {
	weights := []group.Scalar{*group.ScalarFromUint64(1)}
	for len(weights) < Chunks {
		weights = append(weights, *new(group.Scalar).Multiply(&weights[len(weights)-1], group.ScalarFromUint64(1<<ChunkBits)))
	}
	return weights
}()

// ChunkClaim returns the key and the statement of the row proof for the member at a position.
func (c *Ceremony) ChunkClaim(dealer uint32, position int) (*rowproof.Key, *rowproof.Statement) {
	key, err := rowproof.NewKey(&c.dealKeys[position])
	if err != nil {
		panic(err) // the config has refused the identity
	}
	t := c.transcript("dkg-chunks", dealer)
	t.AppendUint64("member", uint64(c.config.Members[position].ID))
	return key, &rowproof.Statement{Context: t.Bytes("context", digestSize), Bounds: slices.Repeat([]uint64{ChunkBound}, Chunks)}
}

// ShareChallenge covers the commitment and every ciphertext, since the head holds the one and names the others.
func (c *Ceremony) ShareChallenge(dealer uint32, head []byte, position int, r1, r2 *group.Point) *group.Scalar {
	t := c.transcript("dkg-share", dealer)
	t.AppendUint64("member", uint64(c.config.Members[position].ID))
	t.Append("head", head)
	t.AppendPoint("R1", r1)
	t.AppendPoint("R2", r2)
	return t.Challenge("c")
}

func (d *deal) sealedFor(position int) []byte {
	return d.sealed[position*SealedShareSize:][:SealedShareSize]
}

// checkShares checks that every member can open its share. proofs has the right length.
func (c *Ceremony) checkShares(d *deal, proofs []byte) error {
	items := make([]rowproof.Item, len(c.config.Members))
	for i := range items {
		items[i].Key, items[i].Statement = c.ChunkClaim(d.dealer, i)
		items[i].Report = slices.Concat(d.sealedFor(i), proofs[i*shareProofSize:][:RowProofSize])
	}
	for i, verdict := range rowproof.VerifyBatch(items) {
		member := c.config.Members[i].ID
		if verdict.Err != nil {
			return fmt.Errorf("its chunks for member %d are not proved small: %w", member, verdict.Err)
		}
		r := reader{rest: proofs[i*shareProofSize+RowProofSize:]}
		challenge, z := r.scalar(), r.scalar()
		if r.err != nil {
			return r.err
		}
		as, bs := make([]group.Point, Chunks), make([]group.Point, Chunks)
		for j, ciphertext := range verdict.Ciphertexts {
			as[j], bs[j] = ciphertext.A, ciphertext.B
		}
		a, b := new(group.Point).VarTimeMultiScalarMult(ChunkWeights, as), new(group.Point).VarTimeMultiScalarMult(ChunkWeights, bs)
		b.Sub(b, d.commitment.PublicShare(member))
		r1, r2 := proofCommitment(&z, group.Generator(), &challenge, a), proofCommitment(&z, &c.dealKeys[i], &challenge, b)
		if c.ShareChallenge(d.dealer, d.head, i, r1, r2).Equal(&challenge) != 1 {
			return fmt.Errorf("its chunks for member %d are not proved to add up to that member's share", member)
		}
	}
	return nil
}

// OpenShares decrypts sealed shares, laid end to end.
//
// The search for a logarithm is meant for public points: its time, and its place in a table, depend on the answer.
// So each chunk first gets a random addend of its own size, which leaves that place uniform.
func OpenShares(key *PrivateKey, sealed []byte) ([]group.Scalar, error) {
	ciphertexts, err := group.DecodeCiphertexts(sealed)
	if err != nil {
		return nil, err
	}
	n := len(ciphertexts)
	points, addends := make([]group.Point, n), make([]uint64, n)
	for j := range points {
		var random [4]byte
		rand.Read(random[:])
		points[j], addends[j] = ciphertexts[j].A, uint64(binary.LittleEndian.Uint32(random[:]))&ChunkBound
	}
	points = group.ScalarMultAll(key.secret, points)
	for j := range points {
		points[j].Sub(&ciphertexts[j].B, &points[j])
		points[j].Add(&points[j], new(group.Point).ScalarBaseMult(group.ScalarFromUint64(addends[j])))
	}
	values, err := group.VarTimeLogarithms(points, 1, slices.Repeat([]uint64{2 * ChunkBound}, n), slices.Repeat([]uint64{ChunkBound}, n))
	if err != nil {
		return nil, errors.New("a chunk is out of its bound, so its deal was never checked")
	}
	shares := make([]group.Scalar, n/Chunks)
	for j, value := range values {
		share := &shares[j/Chunks]
		share.MultiplyAdd(&ChunkWeights[j%Chunks], group.ScalarFromInt64(int64(value)-int64(addends[j])), share)
	}
	return shares, nil
}

// MemberWith returns the ID of the member that holds a deal key.
func (c *Ceremony) MemberWith(key *PrivateKey) (uint32, bool) {
	for _, m := range c.config.Members {
		if m.DealKey == key.public {
			return m.ID, true
		}
	}
	return 0, false
}

// Share rebuilds the key share of the holder of key from a finished ceremony. After [Parse], it needs
// every deal's sealed shares from [Ceremony.Restore]. Each deal has proved that this succeeds, in a time that
// its dealer cannot lengthen. That time depends a little on the secret, so call this once and keep the result.
func (c *Ceremony) Share(key *PrivateKey) (*tally.KeyShare, error) {
	if c.round != Finished {
		return nil, fmt.Errorf("key generation has not finished: it is %v", c.round)
	}
	member, ok := c.MemberWith(key)
	if !ok {
		return nil, errors.New("no member of this key generation has that deal key")
	}
	var sealed []byte
	for _, d := range c.deals {
		if d.sealed == nil {
			return nil, fmt.Errorf("the sealed shares of dealer %d have not been restored", d.dealer)
		}
		sealed = append(sealed, d.sealedFor(c.position(member))...)
	}
	shares, err := OpenShares(key, sealed)
	if err != nil {
		return nil, fmt.Errorf("opening the shares of member %d: %w", member, err)
	}
	return tally.NewKeyShare(c.key, member, c.combiner().Scalars(shares))
}
