package form

import (
	"errors"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A record adds up to thousands to the sum of a loss, and the noise is as much wider. These limits keep every such sum provable and decryptable.

// widestNoise returns the greatest width that a tally can have, on the leaderboard or in the final: that for the smallest cohort.
func widestNoise(spec *wire.ChallengeSpec) privacy.Width { return SizeNoise(spec, 0).Width }

// MostRecordsInAll returns how many records so many hospitals may enrol together, for a challenge's leaderboard or for its final.
func MostRecordsInAll(spec *wire.ChallengeSpec, hospitals int) uint64 {
	if spec.Noise == nil {
		return Layout(spec).MostSummed(tally.MaxCount, 0, hospitals)
	}
	width := widestNoise(spec)
	mostIn := func(l counts.Layout) uint64 {
		return min(l.MostSummed(tally.MaxCount, width, hospitals), l.MostCounted(tally.MaxCount, width, hospitals))
	}
	if CanPair(spec) != nil {
		return mostIn(Layout(spec))
	}
	return min(mostIn(Layout(spec)), mostIn(PairLayout(spec)))
}

func checkSums(spec *wire.ChallengeSpec) error { return checkSumsIn(spec, Layout(spec)) }

// checkSumsIn leaves at least half of what can be decrypted to the records, in the smallest cohort.
func checkSumsIn(spec *wire.ChallengeSpec, layout counts.Layout) error {
	if spec.Noise == nil {
		return nil
	}
	width := widestNoise(spec)
	if layout.MostSummed(tally.MaxBound, width, 1) == 0 || layout.MostSummed(tally.MaxCount/2, width, int(spec.MinHospitals)) == 0 {
		return errors.New("the noise is too wide for the steps of a loss; give that fewer steps, or allow fewer scores")
	}
	if layout.MostCounted(tally.MaxBound, width, 1) == 0 || layout.MostCounted(tally.MaxCount/2, width, int(spec.MinHospitals)) == 0 {
		return errors.New("the noise is too wide to decrypt; raise its epsilon, or allow fewer scores")
	}
	return nil
}
