package trial

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A table gets this many made-up records. An image gets fewer, since nothing is learnt from noise but that the model runs.
const guessedRows, guessedImages, guessedLargeImages = 4096, 256, 16

// guess makes up records for a model when there is no sample, the same ones each time.
//
// A model says something of the data that it was trained on. A scaler holds each feature's mean and
// spread, and a tree's thresholds lie where that feature's values do. Any other feature is drawn
// from a standard normal, or evenly from its scale if that does not reach so far.
func guess(spec *wire.ChallengeSpec, m *model.Model) (*records.Set, binning.Source) {
	rng, set := rand.New(rand.NewPCG(0, 0)), &records.Set{Schema: challenge.Schema(spec)}
	if ledger.HasLargeRecords(spec) {
		for range guessedLargeImages * ledger.RecordWidth(spec) {
			set.Features = append(set.Features, float32(rng.IntN(256)))
		}
		return set, binning.BlindGuess
	}
	h, dictionary, count := hintsIn(m, len(spec.Features)), ledger.Dictionary(spec), guessedRows
	if len(spec.Shape) > 0 {
		count = guessedImages
	}
	draw := func(feature int, stretch float64) float32 {
		value := rng.Float32()
		if len(spec.Shape) == 0 {
			value = h.features[feature].draw(rng, stretch)
		}
		if len(spec.Scales) == 0 {
			return value
		}
		s := spec.Scales[feature]
		n, inside := scale.Round(s, value)
		if !inside || (s.Missing && n == scale.Missing(s)) || len(dictionary[feature].Categories) > 0 {
			n = s.Low + rng.Int32N(s.High-s.Low+1)
		}
		return float32(scale.Value(s, n))
	}
	for range count {
		// Real features move together, and so give a wider range of risks than independent ones would.
		stretch := 0.8 + rng.ExpFloat64()/2
		for feature := range spec.Features {
			set.Features = append(set.Features, draw(feature, stretch))
		}
	}
	if len(h.forests) > 0 {
		h.anneal(rng, set)
	}
	if slices.ContainsFunc(h.features, func(f hint) bool { return f.mean != 0 || f.spread != 1 || f.thresholds != nil }) {
		return set, binning.Guess
	}
	return set, binning.BlindGuess
}

// anneal moves most of the records towards the leaves that held the most patients. Trees that look for a rare outcome put their
// thresholds in each feature's tail, so records drawn beside thresholds are nothing like the usual patient.
//
// Each record becomes the one before it with a few features changed, by the Metropolis rule. The temperature falls and starts again,
// since nothing says how closely real patients crowd into those leaves.
func (h *hints) anneal(rng *rand.Rand, set *records.Set) {
	const cycle, steps = 256, 4
	drawn := &records.Set{Schema: set.Schema, Features: slices.Clone(set.Features)}
	for i := set.Len() / 4; i < set.Len(); i++ {
		record := set.Row(i)
		if i%cycle > 0 {
			copy(record, set.Row(i-1))
		}
		energy, coldness := h.rarity(record), math.Exp2(5*float64(i%cycle)/cycle-2)
		for range steps {
			feature := rng.IntN(len(record))
			old := record[feature]
			record[feature] = drawn.Row(rng.IntN(drawn.Len()))[feature]
			if proposed := h.rarity(record); coldness*(proposed-energy) < rng.ExpFloat64() {
				energy = proposed
			} else {
				record[feature] = old
			}
		}
	}
}
