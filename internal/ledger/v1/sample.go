package v1

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A challenge's sample data is public, small and written once, so it lives in the state itself.
// That gives it to every member, restored ones included, with no vouching of its own.

const (
	// MaxSampleBytes bounds a challenge's sample data.
	MaxSampleBytes  = 4 << 20
	samplePartBytes = 128 << 10
)

// sampleNames are fixed, so that no organiser chooses where a download is written.
var sampleNames = []string{"sample.csv", "sample.parquet", "sample.npz"}

func checkSample(spec *wire.ChallengeSpec) error {
	sample, isNoHash := spec.Sample, func(hash []byte) bool { return len(hash) != wire.HashSize }
	switch {
	case sample == nil:
	case !slices.Contains(sampleNames, sample.Name):
		return fmt.Errorf("the sample's name must be one of %q", sampleNames)
	case sample.Bytes < 1 || sample.Bytes > MaxSampleBytes:
		return fmt.Errorf("a sample has at most %d MiB; use fewer records", MaxSampleBytes>>20)
	case len(sample.Parts) != int(sample.Bytes-1)/samplePartBytes+1 || isNoHash(sample.Hash) || slices.ContainsFunc(sample.Parts, isNoHash):
		return errors.New("the sample's hashes are incomplete; give the file itself")
	}
	return nil
}
