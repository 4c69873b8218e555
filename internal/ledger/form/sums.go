package form

import (
	"errors"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A record adds up to thousands to the sum of a loss, and the noise is as much wider. These limits keep every such sum provable and decryptable.

// A noisyLayout is that of some of a challenge's reports, with the greatest width that they can have: that for the smallest cohort.
type noisyLayout struct {
	counts.Layout
	widest privacy.Width
}

// onBoard is for a leaderboard's reports. Its width is also above that of a final which is not sealed.
func onBoard(spec *wire.ChallengeSpec, layout counts.Layout) noisyLayout {
	return noisyLayout{layout, SizeNoise(spec, 0).Width}
}

// noisyLayouts returns those of a challenge's single models.
func noisyLayouts(spec *wire.ChallengeSpec) (layouts []noisyLayout) {
	if !spec.NoBoard {
		layouts = append(layouts, onBoard(spec, Layout(spec)))
	}
	if spec.SealedFinal {
		layouts = append(layouts, noisyLayout{Layout(InPhase(spec, true)), SizeFinalNoise(spec, 0, int(spec.Noise.Teams)).Width})
	}
	return layouts
}

// mostRecords returns how many so many hospitals may have together, if no count or sum may pass a limit.
func (l noisyLayout) mostRecords(limit uint64, hospitals int) uint64 {
	return min(l.MostSummed(limit, l.widest, hospitals), l.MostCounted(limit, l.widest, hospitals))
}

// MostRecordsInAll returns how many records so many hospitals may enrol together, for a challenge's leaderboard or for its final.
func MostRecordsInAll(spec *wire.ChallengeSpec, hospitals int) uint64 {
	if spec.Noise == nil {
		return Layout(spec).MostSummed(tally.MaxCount, 0, hospitals)
	}
	layouts, most := noisyLayouts(spec), uint64(tally.MaxCount)
	if CanPair(spec) == nil {
		layouts = append(layouts, onBoard(spec, PairLayout(spec)))
	}
	for _, l := range layouts {
		most = min(most, l.mostRecords(tally.MaxCount, hospitals))
	}
	return most
}

func checkSums(spec *wire.ChallengeSpec) error {
	if spec.Noise == nil {
		return nil
	}
	for _, l := range noisyLayouts(spec) {
		if err := l.check(spec); err != nil {
			return err
		}
	}
	return nil
}

// check leaves at least half of what can be decrypted to the records, in the smallest cohort.
func (l noisyLayout) check(spec *wire.ChallengeSpec) error {
	if l.MostSummed(tally.MaxBound, l.widest, 1) == 0 || l.MostSummed(tally.MaxCount/2, l.widest, int(spec.MinHospitals)) == 0 {
		return errors.New("the noise is too wide for the steps of a loss; give that fewer steps, or allow fewer scores")
	}
	if l.mostRecords(tally.MaxBound, 1) == 0 || l.mostRecords(tally.MaxCount/2, int(spec.MinHospitals)) == 0 {
		return errors.New("the noise is too wide to decrypt; raise its epsilon, or allow fewer scores")
	}
	return nil
}
