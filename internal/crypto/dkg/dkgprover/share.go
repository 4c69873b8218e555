package dkgprover

import (
	"encoding/binary"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof/rowprover"
)

// chunksOf cuts a share up, lowest bits first, in constant time.
func chunksOf(share *group.Scalar) []uint64 {
	padded, values := append(share.Bytes(), 0, 0, 0, 0), make([]uint64, dkg.Chunks)
	for j := range values {
		bit := j * dkg.ChunkBits
		values[j] = uint64(binary.LittleEndian.Uint32(padded[bit/8:])>>(bit%8)) & dkg.ChunkBound
	}
	return values
}

// A sealedShare is one member's part of a deal, as its dealer knows it.
type sealedShare struct {
	report     []byte       // the ciphertexts, then the row proof
	randomness group.Scalar // of the ciphertexts' weighted sum
}

func sealChunks(c *dkg.Ceremony, dealer uint32, position int, values []uint64) sealedShare {
	key, statement := c.ChunkClaim(dealer, position)
	return seal(key, statement, values)
}

func seal(key *rowproof.Key, statement *rowproof.Statement, values []uint64) (s sealedShare) {
	report, openings, err := rowprover.Prove(key, statement, rowprover.Witness{Counts: values})
	if err != nil {
		panic(err) // chunksOf keeps to the bound
	}
	s.report = report
	for j := range openings {
		s.randomness.MultiplyAdd(&dkg.ChunkWeights[j], &openings[j].Randomness, &s.randomness)
	}
	return s
}

// proveShare returns the row proof, and then the proof that the weighted sum of the ciphertexts, less the
// member's public share, encrypts 0.
func proveShare(c *dkg.Ceremony, dealer uint32, head []byte, position int, s sealedShare) []byte {
	k := group.RandomScalar()
	challenge := c.ShareChallenge(dealer, head, position, new(group.Point).ScalarBaseMult(k), new(group.Point).ScalarMult(k, c.DealKey(position)))
	return appendScalars(slices.Clone(s.report[dkg.SealedShareSize:]), challenge, k.MultiplyAdd(challenge, &s.randomness, k))
}
