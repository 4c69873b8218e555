package dkg

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
)

// A share is cut into chunks that are small enough to decrypt. A row proof encrypts them to the member's deal
// key, and shows that each is within its bound. A Chaum-Pedersen proof then shows that, with their weights,
// they add up to the share that the commitment fixes. Without the first proof a member could search for ever,
// and without the second it would find a share of nothing.
const (
	chunks     = 11
	chunkBits  = 23 // so that they hold the 253 bits of a scalar
	chunkBound = 1<<chunkBits - 1

	sealedShareSize = chunks * group.CiphertextSize
	rowProofSize    = 1632 // the rest of a report for those bounds
	shareProofSize  = rowProofSize + 2*group.ScalarSize
)

// chunkWeights are the powers of 2^chunkBits.
var chunkWeights = func() []group.Scalar {
	weights := []group.Scalar{*group.ScalarFromUint64(1)}
	for len(weights) < chunks {
		weights = append(weights, *new(group.Scalar).Multiply(&weights[len(weights)-1], group.ScalarFromUint64(1<<chunkBits)))
	}
	return weights
}()

// chunksOf cuts a share up, lowest bits first, in constant time.
func chunksOf(share *group.Scalar) []uint64 {
	padded, values := append(share.Bytes(), 0, 0, 0, 0), make([]uint64, chunks)
	for j := range values {
		bit := j * chunkBits
		values[j] = uint64(binary.LittleEndian.Uint32(padded[bit/8:])>>(bit%8)) & chunkBound
	}
	return values
}

// A sealedShare is one member's part of a deal, as its dealer knows it.
type sealedShare struct {
	report     []byte       // the ciphertexts, then the row proof
	randomness group.Scalar // of the ciphertexts' weighted sum
}

// chunkClaim returns the key and the statement of the row proof for the member at a position.
func (c *Ceremony) chunkClaim(dealer uint32, position int) (*rowproof.Key, *rowproof.Statement) {
	key, err := rowproof.NewKey(&c.dealKeys[position])
	if err != nil {
		panic(err) // the config has refused the identity
	}
	t := c.transcript("dkg-chunks", dealer)
	t.AppendUint64("member", uint64(c.config.Members[position].ID))
	return key, &rowproof.Statement{Context: t.Bytes("context", digestSize), Bounds: slices.Repeat([]uint64{chunkBound}, chunks)}
}

func (c *Ceremony) sealChunks(dealer uint32, position int, values []uint64) sealedShare {
	key, statement := c.chunkClaim(dealer, position)
	return seal(key, statement, values)
}

func seal(key *rowproof.Key, statement *rowproof.Statement, values []uint64) (s sealedShare) {
	report, openings, err := rowproof.Prove(key, statement, rowproof.Witness{Counts: values})
	if err != nil {
		panic(err) // chunksOf keeps to the bound
	}
	s.report = report
	for j := range openings {
		s.randomness.MultiplyAdd(&chunkWeights[j], &openings[j].Randomness, &s.randomness)
	}
	return s
}

// proveShare returns the row proof, and then the proof that the weighted sum of the ciphertexts, less the
// member's public share, encrypts 0.
func (c *Ceremony) proveShare(dealer uint32, head []byte, position int, s sealedShare) []byte {
	k := group.RandomScalar()
	challenge := c.shareChallenge(dealer, head, position, new(group.Point).ScalarBaseMult(k), new(group.Point).ScalarMult(k, &c.dealKeys[position]))
	return appendScalars(slices.Clone(s.report[sealedShareSize:]), challenge, k.MultiplyAdd(challenge, &s.randomness, k))
}

// shareChallenge covers the commitment and every ciphertext, since the head holds the one and names the others.
func (c *Ceremony) shareChallenge(dealer uint32, head []byte, position int, r1, r2 *group.Point) *group.Scalar {
	t := c.transcript("dkg-share", dealer)
	t.AppendUint64("member", uint64(c.config.Members[position].ID))
	t.Append("head", head)
	t.AppendPoint("R1", r1)
	t.AppendPoint("R2", r2)
	return t.Challenge("c")
}

func (d *deal) sealedFor(position int) []byte {
	return d.sealed[position*sealedShareSize:][:sealedShareSize]
}

// checkShares checks that every member can open its share. proofs has the right length.
func (c *Ceremony) checkShares(d *deal, proofs []byte) error {
	items := make([]rowproof.Item, len(c.config.Members))
	for i := range items {
		items[i].Key, items[i].Statement = c.chunkClaim(d.dealer, i)
		items[i].Report = slices.Concat(d.sealedFor(i), proofs[i*shareProofSize:][:rowProofSize])
	}
	for i, verdict := range rowproof.VerifyBatch(items) {
		member := c.config.Members[i].ID
		if verdict.Err != nil {
			return fmt.Errorf("its chunks for member %d are not proved small: %w", member, verdict.Err)
		}
		r := reader{rest: proofs[i*shareProofSize+rowProofSize:]}
		challenge, z := r.scalar(), r.scalar()
		if r.err != nil {
			return r.err
		}
		as, bs := make([]group.Point, chunks), make([]group.Point, chunks)
		for j, ciphertext := range verdict.Ciphertexts {
			as[j], bs[j] = ciphertext.A, ciphertext.B
		}
		a, b := new(group.Point).VarTimeMultiScalarMult(chunkWeights, as), new(group.Point).VarTimeMultiScalarMult(chunkWeights, bs)
		b.Sub(b, d.commitment.PublicShare(member))
		r1, r2 := proofCommitment(&z, group.Generator(), &challenge, a), proofCommitment(&z, &c.dealKeys[i], &challenge, b)
		if c.shareChallenge(d.dealer, d.head, i, r1, r2).Equal(&challenge) != 1 {
			return fmt.Errorf("its chunks for member %d are not proved to add up to that member's share", member)
		}
	}
	return nil
}

// openShares decrypts sealed shares, laid end to end.
//
// The search for a logarithm is meant for public points: its time, and its place in a table, depend on the answer.
// So each chunk first gets a random addend of its own size, which leaves that place uniform.
func openShares(key *PrivateKey, sealed []byte) ([]group.Scalar, error) {
	ciphertexts, err := group.DecodeCiphertexts(sealed)
	if err != nil {
		return nil, err
	}
	n := len(ciphertexts)
	points, addends := make([]group.Point, n), make([]uint64, n)
	for j := range points {
		var random [4]byte
		rand.Read(random[:])
		points[j], addends[j] = ciphertexts[j].A, uint64(binary.LittleEndian.Uint32(random[:]))&chunkBound
	}
	points = group.ScalarMultAll(key.secret, points)
	for j := range points {
		points[j].Sub(&ciphertexts[j].B, &points[j])
		points[j].Add(&points[j], new(group.Point).ScalarBaseMult(group.ScalarFromUint64(addends[j])))
	}
	values, err := group.VarTimeLogarithms(points, 1, slices.Repeat([]uint64{2 * chunkBound}, n), slices.Repeat([]uint64{chunkBound}, n))
	if err != nil {
		return nil, errors.New("a chunk is out of its bound, so its deal was never checked")
	}
	shares := make([]group.Scalar, n/chunks)
	for j, value := range values {
		share := &shares[j/chunks]
		share.MultiplyAdd(&chunkWeights[j%chunks], group.ScalarFromInt64(int64(value)-int64(addends[j])), share)
	}
	return shares, nil
}
