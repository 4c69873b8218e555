package training

import (
	"encoding/binary"

	"github.com/tallyboard/tallyboard/internal/ledger/v1/privacy"
)

const (
	// In round 0 a hospital reports 256 random bits, as 16 lots.
	lots = 16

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

// reach bounds each entry of a hospital's gradient. Cutting two gradients to it never takes them
// further apart, so it costs no privacy.
func (p *Plan) reach(records uint64) int64 {
	return int64(records * min(clipUnits, maxPull*clipUnits/ceilSqrt(uint64(p.Parameters))))
}

// noiseMean is the noise that stands for zero.
func (p *Plan) noiseMean() int64 { return privacy.Tail * int64(p.sigma) }

// offset is what a hospital adds to each decrypted count if its gradient and its noise are zero.
func (p *Plan) offset(records uint64) int64 { return p.reach(records) + p.noiseMean() }

// Bytes returns integers in the form in which they are hashed.
func Bytes[T int64 | uint64](values []T) (encoded []byte) {
	for _, value := range values {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(value))
	}
	return encoded
}
