package training

import (
	"encoding/binary"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// In round 0 a hospital reports 256 random bits, as 16 lots.
	lots   = 16
	maxLot = 1<<16 - 1

	// A proof bounds each count, not their norm. Bounds of n clipping norms each would let a liar
	// with n records pull √parameters times as hard as any honest hospital. They are set so that,
	// noise aside, it pulls at most maxPull times as hard.
	maxPull = 4
)

// Decrypted returns how many counts a round has. All of them are decrypted.
func (p *Plan) Decrypted(round uint32) int {
	if round == 0 {
		return lots
	}
	return p.Parameters
}

// Statement returns what the report of a hospital with so many records must prove.
func (p *Plan) Statement(context []byte, round uint32, records uint64) *tally.Statement {
	bound := uint64(maxLot)
	if round > 0 {
		bound = 2 * uint64(p.offset(records))
	}
	return &tally.Statement{Context: context, Bounds: slices.Repeat([]uint64{bound}, p.Decrypted(round))}
}

// reach bounds each entry of a hospital's gradient. Cutting two gradients to it never takes them
// further apart, so it costs no privacy.
func (p *Plan) reach(records uint64) int64 {
	return int64(records * min(clipUnits, maxPull*clipUnits/ceilSqrt(uint64(p.Parameters))))
}

// offset is the count that stands for zero.
func (p *Plan) offset(records uint64) int64 { return p.reach(records) + privacy.Tail*int64(p.sigma) }

// Counts returns a hospital's counts for a round that starts from these weights. secret must be
// uniform, known to this hospital alone, and for this round of this job alone.
//
// The noise follows from the secret and the gradient. So a hospital that lost its disk reports the
// same counts again, and never the same noise over two different gradients.
func (p *Plan) Counts(round uint32, weights []int64, records Records, secret [32]byte) []uint64 {
	counts := make([]uint64, p.Decrypted(round))
	if round == 0 {
		drawn := wire.Digest("lots", secret[:])
		for i := range counts {
			counts[i] = uint64(binary.BigEndian.Uint16(drawn[2*i:]))
		}
		return counts
	}
	n := uint64(len(records.Labels))
	gradient, reach, offset := p.gradient(weights, records), p.reach(n), p.offset(n)
	noise := make([]int64, len(counts))
	if !p.Exact() {
		noise = privacy.Noise([32]byte(wire.Digest("noise", secret[:], Bytes(gradient))), p.sigma, len(counts))
	}
	for i := range counts {
		counts[i] = uint64(offset + clamp(gradient[i], reach) + noise[i])
	}
	return counts
}

// Bytes returns integers in the form in which they are hashed.
func Bytes[T int64 | uint64](values []T) (encoded []byte) {
	for _, value := range values {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(value))
	}
	return encoded
}
