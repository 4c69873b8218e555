package stepmodel

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func withLoss(classes int, terms *wire.Loss) *wire.Target {
	t := target.Numbered(classes, 4)
	t.Loss = terms
	return t
}

var logLoss = &wire.Loss{Rule: wire.Loss_RULE_LOG_LOSS, Clip: 0.01, Weights: []float64{1, 2, 4}, Steps: 100_000, Parts: 1}

func drawBins(r *rand.Rand, tables []target.Table) *wire.Bins {
	each := make([]*wire.Bins, len(tables))
	for i := range each {
		each[i] = binning.Between(r.Float32()/50, 0.5, 0.6+r.Float32()/3)
		each[i].Cuts = []int64{-3 + r.Int64N(3), r.Int64N(2), 1 + r.Int64N(3)}
	}
	return binning.Join(tables, each)
}

// drawModel has small weights, so that classes often tie. It returns what hospitals would make of the same model if it were not proved.
func drawModel(r *rand.Rand, l counts.Layout, features []int32) (*Model, counts.Answers) {
	integer, tables := &intmodel.Model{Features: slices.Repeat([]intmodel.Range{{Min: -3, Max: 3}}, 2)}, l.Predicted()
	integer.Layers = []intmodel.Layer{{Kind: intmodel.ReLU, Units: []intmodel.Unit{plus(just(0), r.Int64N(3)-1, 1)}}, {}}
	for _, t := range tables {
		h := intmodel.Head{Scores: 1, Cuts: []int64{0}, Negative: 1}
		if t.Kind == target.Class && t.Rows > 2 {
			h = intmodel.Head{Scores: t.Rows}
		}
		integer.Heads = append(integer.Heads, h)
		for range h.Scores {
			integer.Layers[1].Units = append(integer.Layers[1].Units, intmodel.Unit{Inputs: []int32{0, 1, 2}, Weights: []int64{r.Int64N(5) - 2, r.Int64N(5) - 2, r.Int64N(3) - 1}})
		}
	}
	m := must(must(New(integer, slices.Repeat([]Link{{Step: 1, Per: 1}}, len(tables)))).In(tables, l.Binning))
	outcomes, scores := m.Outcomes(features), m.Scores(features)
	return m, counts.Answers{Predict: func(i int) (int, float32) {
		if t := i % len(tables); tables[t].ErrorScale != nil {
			return 0, float32(scores[t][i/len(tables)])
		}
		return l.Prediction(i%len(tables), int(outcomes[i]))
	}}
}

func TestWhatIsProvedHasTheCountsOfTheSameModelsUnproved(t *testing.T) {
	const records = 300
	number := &wire.Target{Grid: []float32{-20, 20}, Bins: 4, Clipped: true, ErrorScale: &wire.Scale{Low: -20, High: 20}, Loss: &wire.Loss{Rule: wire.Loss_RULE_ERROR, Clip: 7}}
	r := rand.New(rand.NewPCG(1, 2))
	for draw := range 20 {
		spec := &wire.ChallengeSpec{Targets: []*wire.Target{
			withLoss(3, logLoss), withLoss(2, nil), target.Numbered(2, 0), target.Numbered(5, 0), withLoss(4, &wire.Loss{Rule: wire.Loss_RULE_BRIER, Steps: 1000, Parts: 1}),
		}}
		isPair := draw%2 == 1
		if isPair { // alone, a number's bins go by its cuts if it is proved, and by their edges if not
			spec.Targets = slices.Insert(spec.Targets, 1, number)
		}
		bins := drawBins(r, target.Tables(spec.Targets))
		if isPair {
			bins.Pair, bins.Second = true, drawBins(r, target.Tables(spec.Targets))
		}
		l := must(form.LayoutWith(spec, bins))
		var features, committed []int32
		var kinds []int
		truths := make([][]float32, len(spec.Targets))
		for record := range records {
			features = append(features, r.Int32N(7)-3, r.Int32N(7)-3)
			committed = append(committed, features[2*record:]...)
			for of, own := range spec.Targets {
				truth := r.IntN(max(len(own.Classes), 2))
				truths[of] = append(truths[of], float32(truth))
				if target.TruthScale(own) != nil {
					committed = append(committed, int32(truth))
				}
			}
			for _, table := range l.Each()[0].Tables {
				kinds = append(kinds, table.Row(int(truths[table.Of][record])))
			}
		}
		var models []*Model
		var answers []counts.Answers
		for _, own := range l.Each() {
			m, a := drawModel(r, own, features)
			models, answers = append(models, m), append(answers, a)
		}
		outcomes := make([]uint16, len(kinds))
		must(compile.Model(Counted(l.Tables, models...))).Evaluate(committed, outcomes)
		if !slices.Equal(must(l.CountOutcomes(kinds, outcomes)), must(l.CountAnswers(kinds, func(of int) []float32 { return truths[of] }, answers...))) {
			t.Errorf("draw %d: the counts differ", draw)
		}
	}
}

// A team chooses each class's risks apart, so they need not add up to 1.
func TestALogLossIsThatOfTheRisksOverTheirSum(t *testing.T) {
	r, terms := rand.New(rand.NewPCG(3, 4)), withLoss(3, logLoss)
	step := loss.Of(terms)[0].Most / 100_000
	for range 20_000 {
		var bins []*binning.Bins
		var sum float64
		for range 3 {
			risk := []float32{0, 1, r.Float32(), r.Float32(), r.Float32() / 1000}[r.IntN(5)]
			bins, sum = append(bins, &binning.Bins{Risks: []float32{risk}}), sum+float64(risk)
		}
		truth := r.IntN(3)
		weight, integer := logLoss.Weights[truth], loss.NewOverClasses(terms, bins).Integer(truth, make([]int, 3))
		want := -weight * math.Log(min(max(float64(bins[truth].Risks[0])/max(sum, 1e-30), 0.01), 0.99))
		if over := float64(integer)*step - want; over < -0.1*step || integer > 100_000 || (0.5 <= sum && sum <= 2 && over > step+0.00004*weight) {
			t.Fatalf("with a sum of %v, the loss is %v above %v", sum, over, want)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
