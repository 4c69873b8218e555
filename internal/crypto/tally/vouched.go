package tally

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// Vouched is ciphertexts that a quorum has taken from checked reports, and whose noise has not been used.
type Vouched struct {
	Counts []byte // each summed over the cohort
	// Noise has a ciphertext for each count from each of the Hospitals, which are public keys.
	Noise, Hospitals  [][]byte
	Bound, NoiseBound uint64 // of a count, and of one hospital's noise on it
}

// AddUp returns the sum of some encoded ciphertexts. It passes over empty ones.
func AddUp(encoded ...[]byte) ([]byte, error) {
	terms, err := group.DecodeCiphertexts(bytes.Join(encoded, nil))
	if err != nil || len(terms) == 0 {
		return nil, errors.New("sum: these are not ciphertexts")
	}
	for i := range terms[1:] {
		terms[0].Add(&terms[0], &terms[i+1])
	}
	return terms[0].AppendTo(nil), nil
}

// VouchedSum is [Key.Sum] for ciphertexts that the caller has on a quorum's word, in its own ledger. Call [Sum.WithNoise] next.
// A quorum that lied here could as well have decrypted any report.
func (k *Key) VouchedSum(context []byte, v Vouched) (*Sum, error) {
	n := len(v.Counts) / group.CiphertextSize
	if n == 0 || len(v.Noise) == 0 || len(v.Noise) != len(v.Hospitals) {
		return nil, errors.New("sum: there are no counts, or some hospital has no noise")
	}
	s := Sum{context: slices.Clone(context), a: make([]group.Point, 2*n), b: make([]group.Point, 2*n), noiseApart: true}
	s.bounds = append(slices.Repeat([]uint64{v.Bound}, n), slices.Repeat([]uint64{v.NoiseBound * uint64(len(v.Noise))}, n)...)
	for i, encoded := range append([][]byte{v.Counts}, v.Noise...) {
		ciphertexts, err := group.DecodeCiphertexts(encoded)
		if err != nil || len(ciphertexts) != n {
			return nil, fmt.Errorf("sum: %d bytes are not %d ciphertexts", len(encoded), n)
		}
		first := min(i, 1) * n
		group.AddHalves(s.a[first:][:n], s.b[first:][:n], ciphertexts)
	}
	for i, hospital := range v.Hospitals {
		s.noise = append(s.noise, &noise{hospital, v.Noise[i], slices.Repeat([]uint64{v.NoiseBound}, n)})
	}
	return s.under(k), nil
}
