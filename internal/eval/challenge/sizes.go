package challenge

import (
	"cmp"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A tableSize is the default number of steps in a grid, and of bins. Noise is added to every cell, so it calls
// for fewer. journal/2027-01-04-outcomes.md has the measurements.
type tableSize struct{ steps, bins int }

type defaultSizes struct {
	survival, number tableSize
	errorSteps       int // the most in a number's error scale
	divisor          int // of the default bins of a class
}

// sizesToTry are by whether there is noise. A challenge gets the first that leave a score few enough counts.
var sizesToTry = map[bool][]defaultSizes{
	false: {
		{tableSize{48, 24}, tableSize{64, 16}, 1e6, 1}, {tableSize{24, 24}, tableSize{64, 16}, 1e6, 1}, {tableSize{24, 24}, tableSize{48, 8}, 1e6, 1},
		{tableSize{16, 24}, tableSize{32, 8}, 1e5, 2}, {tableSize{12, 24}, tableSize{32, 4}, 1e5, 2}, {tableSize{12, 16}, tableSize{32, 4}, 1e5, 2},
		{tableSize{8, 16}, tableSize{16, 4}, 1e4, 4}, {tableSize{8, 16}, tableSize{16, 4}, 1e4, 8},
		{tableSize{8, 16}, tableSize{16, 2}, 1e3, 8}, {tableSize{8, 16}, tableSize{15, 2}, 100, 8},
	},
	true: {
		{tableSize{8, 24}, tableSize{24, 8}, 1e5, 1},
		{tableSize{8, 16}, tableSize{16, 8}, 1e5, 2}, {tableSize{8, 16}, tableSize{16, 4}, 1e4, 4}, {tableSize{8, 16}, tableSize{16, 4}, 1e4, 8},
		{tableSize{8, 16}, tableSize{16, 2}, 1e3, 8}, {tableSize{8, 16}, tableSize{15, 2}, 100, 8},
	},
}

// UsualRecords is assumed where an organiser does not say how many test records there will be.
const UsualRecords = 100_000

// binsFor weighs the noise that each bin adds against the order that it keeps, for a rarer class of so many records and noise of this
// standard deviation in each count. journal/2027-01-08-figures-of-the-step-model.md has the measurements.
func binsFor(rarer, sigma float64) uint32 {
	switch {
	case rarer < 200*sigma:
		return 8
	case rarer < 700*sigma:
		return 16
	}
	return counts.NoisyBins
}

// binsForTimes is binsFor for so many events, where the challenge has a sealed final. A time's table has some sixteen rows, each with its own noise.
// journal/2027-01-10-terms-that-rank.md has the measurements.
func binsForTimes(events, sigma float64) uint32 {
	if events < 800*sigma {
		return 4
	}
	return binsFor(events/16, sigma)
}

// widthIn returns the noise of a score over so many hospitals, on the leaderboard or in the final.
func widthIn(spec *wire.ChallengeSpec, final bool, hospitals int) privacy.Width {
	if final {
		return form.SizeFinalNoise(spec, hospitals, ledger.MostFinalists(spec)).Width
	}
	return form.SizeNoise(spec, hospitals).Width
}

// fitBinsToNoise lowers the bins of each class and time for which the file gives none, in the leaderboard and in the final.
func (f *File) fitBinsToNoise(spec *wire.ChallengeSpec, given []Target) {
	hospitals := max(UsualHospitals, int(spec.MinHospitals))
	sigma, finalSigma := widthIn(spec, spec.NoBoard, hospitals).Sigma(hospitals), widthIn(spec, true, hospitals).Sigma(hospitals)
	labels := f.sampleLabels(spec)
	for i, t := range spec.Targets {
		if given[i].Bins != nil || t.Bins == 0 || target.TypeOf(t) == target.Numeric {
			continue
		}
		if spec.SealedFinal && t.Loss != nil && ranking(spec.Targets, f.rankBy(spec)) == ruleNames[t.Loss.Rule] { // a sum's noise does not grow with the bins, and few would blur it
			continue
		}
		sizes := classSizes(spec, i, labels)
		share := slices.Min(sizes) / max(sizes[0]+sizes[1], 1)
		if target.TypeOf(t) == target.TimeToEvent {
			share = sizes[1] / max(sizes[0]+sizes[1], 1)
		}
		rarer, most := cmp.Or(min(f.ExpectedPrevalence, 1-f.ExpectedPrevalence), share, assumedPrevalence)*float64(cmp.Or(f.ExpectedRecords, UsualRecords)), t.Bins
		binsFor := binsFor
		if spec.SealedFinal && target.TypeOf(t) == target.TimeToEvent {
			binsFor = binsForTimes
		}
		t.Bins = min(binsFor(rarer, sigma), most)
		if final := min(binsFor(rarer, finalSigma), most); final != t.Bins && form.HasFinal(spec) && !spec.PerRecord {
			t.FinalBins = cmp.Or(t.FinalBins, final)
		}
	}
}
