package tally

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// A report with noise holds each count and its noise in separate ciphertexts, and its proof bounds the noise.
// A bound alone would let a hospital push a count to either end of it. So a coin, tossed once the cohort is
// sealed, decides for each count whether the cohort's noise Z is added as it is or mirrored, as bound − Z.
// Whatever a hospital put in then averages half its bound. Honest noise is symmetric, so mirroring does not change it.

// ErrNoiseMissing is the answer to any use of a sum whose reports carry noise, before that has been added.
var ErrNoiseMissing = errors.New("these counts are decrypted only with their noise: toss the tally's coin first")

// CoinSize is the length of a coin's value.
const CoinSize = 32

// Mirrored returns, for each of n counts, whether a coin mirrors its noise.
func Mirrored(coin [CoinSize]byte, n int) []bool {
	t := transcript.New("noise-signs")
	t.Append("coin", coin[:])
	bits, mirrored := t.Bytes("signs", (n+7)/8), make([]bool, n)
	for j := range mirrored {
		mirrored[j] = bits[j/8]>>(j%8)&1 == 1
	}
	return mirrored
}

// NeedsCoin reports whether the sum is of no use until [Sum.WithNoise] has been called.
func (s *Sum) NeedsCoin() bool { return s.noiseApart }

// WithNoise returns the sum of the counts and their noise. A member must share it for the tally's one coin
// alone: the sums for two coins would give away the counts wherever the coins differ.
func (s *Sum) WithNoise(coin []byte) (*Sum, error) {
	switch {
	case !s.noiseApart && len(coin) == 0:
		return s, nil
	case !s.noiseApart:
		return nil, errors.New("sum: it has no noise to add, so it takes no coin")
	case len(coin) != CoinSize:
		return nil, fmt.Errorf("sum: %w", ErrNoiseMissing)
	}
	n := len(s.a) / 2
	noisy := Sum{context: s.context, coin: slices.Clone(coin), a: make([]group.Point, n), b: make([]group.Point, n), bounds: make([]uint64, n)}
	multiples := map[uint64]*group.Point{} // of G, by bound; as a rule there is one
	for j, mirrored := range Mirrored([CoinSize]byte(coin), n) {
		bound := s.bounds[n+j]
		noisy.bounds[j] = s.bounds[j] + bound
		if !mirrored {
			noisy.a[j].Add(&s.a[j], &s.a[n+j])
			noisy.b[j].Add(&s.b[j], &s.b[n+j])
			continue
		}
		if multiples[bound] == nil {
			multiples[bound] = new(group.Point).ScalarBaseMult(group.ScalarFromUint64(bound))
		}
		noisy.a[j].Sub(&s.a[j], &s.a[n+j])
		noisy.b[j].Sub(&s.b[j], &s.b[n+j])
		noisy.b[j].Add(&noisy.b[j], multiples[bound])
	}
	return noisy.finish(s.key)
}

// Coin returns what was given to [Sum.WithNoise], or nil if the sum has no noise.
func (s *Sum) Coin() []byte { return s.coin }

// Unshareable returns the same sum, for checking shares alone. Use it on one whose coin has not been checked.
func (s *Sum) Unshareable() *Sum {
	quoted := *s
	quoted.quoted = true
	return &quoted
}
