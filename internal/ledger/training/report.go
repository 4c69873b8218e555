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

// A report with noise has it in ciphertexts of its own, after the counts, as a score's does. Noise must be allowed to reach
// 14σ, and in one ciphertext with the gradient a liar could use all that room to steer the model. Apart, the tally's coin picks its signs.

// Decrypted returns how many counts a round has. All of them are decrypted, and only with their noise if they have any.
func (p *Plan) Decrypted(round uint32) int {
	if round == 0 {
		return lots
	}
	return p.Parameters
}

// Sigma returns the standard deviation of each hospital's noise in a round, or 0 if it has none.
func (p *Plan) Sigma(round uint32) uint32 {
	if round == 0 {
		return 0
	}
	return uint32(p.sigma)
}

// NoisedPlaces returns the places in a report of the counts that get noise, or nil if none does.
func (p *Plan) NoisedPlaces(round uint32) (places []int) {
	if p.Sigma(round) == 0 {
		return nil
	}
	for place := range p.Parameters {
		places = append(places, place)
	}
	return places
}

// Statement returns what the report of a hospital with so many records must prove.
func (p *Plan) Statement(context []byte, round uint32, records uint64) *tally.Statement {
	if round == 0 {
		return &tally.Statement{Context: context, Bounds: slices.Repeat([]uint64{maxLot}, lots)}
	}
	bounds := slices.Repeat([]uint64{2 * uint64(p.reach(records))}, p.Parameters)
	if !p.Exact() {
		bounds = append(bounds, slices.Repeat([]uint64{2 * uint64(p.noiseMean())}, p.Parameters)...)
	}
	return &tally.Statement{Context: context, Bounds: bounds}
}

// reach bounds each entry of a hospital's gradient. Cutting two gradients to it never takes them
// further apart, so it costs no privacy.
func (p *Plan) reach(records uint64) int64 {
	return int64(records * min(clipUnits, maxPull*clipUnits/ceilSqrt(uint64(p.Parameters))))
}

// noiseMean is the noise that stands for zero.
func (p *Plan) noiseMean() int64 { return privacy.Tail * int64(p.sigma) }

// offset is what a hospital adds to each decrypted count if its gradient and its noise are zero.
func (p *Plan) offset(records uint64) int64 { return p.reach(records) + p.noiseMean() }

// Counts returns a hospital's counts for a round that starts from these weights, and then their noise if the round has any.
// secret must be uniform, known to this hospital alone, and for this round of this job alone.
//
// The noise follows from the secret and the gradient. So a hospital that lost its disk reports the
// same counts again, and never the same noise over two different gradients.
func (p *Plan) Counts(round uint32, weights []int64, records Records, secret [32]byte) []uint64 {
	var all Sum
	if round > 0 {
		all = p.Sum(weights, records)
	}
	return p.CountsFrom(all, round, weights, records, secret)
}

// CountsFrom is [Plan.Counts] given [Plan.Sum], which round 0 does not need. It takes as long as a round on the withdrawn records alone.
func (p *Plan) CountsFrom(all Sum, round uint32, weights []int64, records Records, secret [32]byte) []uint64 {
	counts := make([]uint64, p.Decrypted(round))
	if round == 0 {
		drawn := wire.Digest("lots", secret[:])
		for i := range counts {
			counts[i] = uint64(binary.BigEndian.Uint16(drawn[2*i:]))
		}
		return counts
	}
	if all == nil {
		return nil
	}
	gradient, reach := p.remaining(all, weights, records), p.reach(uint64(len(records.Labels)))
	for i := range counts {
		counts[i] = uint64(reach + clamp(gradient[i], reach))
	}
	if p.Exact() {
		return counts
	}
	for _, noise := range privacy.Noise([32]byte(wire.Digest("noise", secret[:], Bytes(gradient))), p.sigma, p.Parameters) {
		counts = append(counts, uint64(p.noiseMean()+noise))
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
