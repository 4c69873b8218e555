package prepare

import (
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// mixedRecords is how many records [mixed] adds at least.
const mixedRecords = 4000

// mixed returns the records to fit a model's bins to. Of images and bundles, that is the sample itself. Of a table, it adds copies of those with a quarter
// of their values taken from others, since a forest that was fitted on the sample knows it by heart. No value is made up.
func mixed(spec *wire.ChallengeSpec, sample *records.Set) *records.Set {
	width, size := len(spec.Features), sample.Len()
	if len(spec.Shape) > 0 || len(spec.Inputs) > 0 || size == 0 {
		return sample
	}
	rng, set := rand.New(rand.NewPCG(0, 0)), &records.Set{Schema: sample.Schema}
	set.Features = slices.Repeat(sample.Features, 1+(mixedRecords+size-1)/size)
	for i := range set.Features {
		if rng.IntN(4) == 0 && i >= len(sample.Features) {
			set.Features[i] = sample.Features[rng.IntN(size)*width+i%width]
		}
	}
	return set
}

// Samples are what a model made of some records, in each table. That of a table without bins is empty.
type Samples []binfit.Sample

// FitOn is [Model.Fit] on what the model makes of records like a sample's. An integer model is run here.
// Any other needs predict, which returns what [Model.SamplesOf] takes.
func (m *Model) FitOn(sample *records.Set, earlier []Earlier, predict func(*records.Set) ([]float32, error)) (*wire.Bins, error) {
	set := mixed(m.Spec, sample)
	samples, err := m.samplesOn(set, predict)
	if err != nil {
		return nil, err
	}
	for i := range samples {
		samples[i].Copies = set.Len() / max(sample.Len(), 1)
	}
	for i, row := range sample.Rows() { // only a risk reads this, and its rows are 0 and 1
		samples[i%len(samples)].Positive += float64(row) / float64(sample.Len())
	}
	return m.Fit(samples, earlier), nil
}

func (m *Model) samplesOn(set *records.Set, predict func(*records.Set) ([]float32, error)) (Samples, error) {
	if m.Integer == nil {
		predictions, err := predict(set)
		return m.SamplesOf(predictions), err
	}
	features, err := challenge.Integers(m.Spec, set)
	if err != nil {
		return nil, err
	}
	tables, scores := target.Tables(m.Spec.Targets), m.Integer.Scores(features)
	samples := make(Samples, len(tables))
	for head, t := range tables {
		switch {
		case !t.HasBins():
		case m.Ranks(head):
			samples[head] = m.SampleOfScores(head, t, scores[head])
		default:
			samples[head] = binfit.SampleOf(t, []float32{0, 1})
		}
	}
	return samples, nil
}

// SampleOfScores returns the integer scores of a head that ranks, as its bins are fitted to them.
func (m *Model) SampleOfScores(head int, t target.Table, scores []int64) binfit.Sample {
	sample := binfit.Sample{Axis: m.axis(head, t), Keys: scores}
	if t.Kind == target.Risk && m.Integer.Links[head].Curve == stepmodel.Held {
		return sample.WithTiesRejoined()
	}
	return sample
}

// Ranks reports whether a head has integer scores that stand for more than a class.
func (m *Model) Ranks(head int) bool { return m.Integer != nil && m.Integer.Links[head].Slope != 0 }

// SamplesOf takes the model's predictions, one record after another, each with one for every table that has bins.
func (m *Model) SamplesOf(predictions []float32) Samples {
	tables := target.Tables(m.Spec.Targets)
	samples, first := make(Samples, len(tables)), 0
	for head, t := range tables {
		if !t.HasBins() {
			continue
		}
		var own []float32
		for i := first; i < len(predictions); i += target.WithBins(tables) {
			own = append(own, predictions[i])
		}
		axis := binfit.Floats
		if m.Ranks(head) {
			axis = m.axis(head, t)
		}
		samples[head], first = axis.SampleOf(t, own), first+1
	}
	return samples
}

// An Earlier is one table of a published score.
type Earlier struct {
	Bins      *binning.Bins // nil if the table has none
	Histogram [][]uint64
}

// Fit returns the bins to submit, or nil if the challenge has none or the samples are empty.
// Unless earlier is nil, it has each table of a score, and the cuts go where those show that they are needed.
func (m *Model) Fit(samples Samples, earlier []Earlier) *wire.Bins {
	return inEachPhase(m.Spec, func(_ bool, head int, t target.Table) *wire.Bins {
		var table *binfit.Earlier
		if earlier != nil {
			table = &binfit.Earlier{Cuts: samples[head].CutsOf(earlier[head].Bins)}
			for _, row := range earlier[head].Histogram {
				table.Counts = append(table.Counts, make([]float64, len(row)))
				for bin, count := range row {
					table.Counts[len(table.Counts)-1][bin] = float64(count)
				}
			}
		}
		return m.withCuts(head, t, samples[head].Fit(t, m.Spec.Noise != nil || m.inPair, table))
	})
}

// Complete returns bins that a team gave, such as those of a score, in the form that this model must bring them.
// Its errors are for the team.
func (m *Model) Complete(given *wire.Bins) (*wire.Bins, error) {
	board, err := form.LayoutWith(m.Spec, given)
	if err != nil {
		return nil, err
	}
	final := board
	if given.GetFinal() != nil {
		final, err = form.LayoutIn(m.Spec, given, true)
		if err != nil {
			return nil, err
		}
	}
	return inEachPhase(m.Spec, func(isFinal bool, head int, t target.Table) *wire.Bins {
		own := board.Binning[head]
		if isFinal {
			own = final.Binning[head]
		}
		switch {
		case own.Unfitted:
			return m.withCuts(head, t, binning.Waived())
		case own.Len() != t.Columns:
			return m.withCuts(head, t, binfit.Resized(own, t))
		}
		return m.withCuts(head, t, &wire.Bins{Edges: own.Edges, Risks: own.Risks, Cuts: own.Cuts})
	}), nil
}

// withCuts gives one table's bins the cuts of this model, or none if it is not proved. It returns nil for nil.
func (m *Model) withCuts(head int, t target.Table, bins *wire.Bins) *wire.Bins {
	checked, err := binning.New(t.Target, bins)
	if bins == nil || err != nil {
		return bins
	}
	bins.Cuts = nil
	if m.Integer != nil {
		bins.Cuts = m.axis(head, t).CutsOf(checked)
	}
	return bins
}

// inEachPhase joins the bins that binsOf gives for each table that has some, on the leaderboard and in the final.
func inEachPhase(spec *wire.ChallengeSpec, binsOf func(final bool, head int, t target.Table) *wire.Bins) *wire.Bins {
	join := func(final bool) *wire.Bins {
		tables := target.Tables(form.InPhase(spec, final).Targets)
		each := make([]*wire.Bins, len(tables))
		for head, t := range tables {
			if t.HasBins() {
				each[head] = binsOf(final, head, t)
			}
		}
		return binning.Join(tables, each)
	}
	bins := join(false)
	if bins != nil && form.HasFinalBins(spec) {
		bins.Final = join(true)
	}
	return bins
}

// axis ties the scores of one of the integer model's heads to its predictions in a table.
func (m *Model) axis(head int, t target.Table) binfit.Axis {
	return binfit.Axis{Value: m.Integer.Links[head].At, Key: m.Integer.Keys(head, t), Integer: true}
}
