package challenge

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A forecast is for a model of middling quality. Its risks are calibrated and have an AUROC of 0.8, which puts typicalSeparation
// between the classes' mean scores. Of more than two classes, it is right on typicalRecall of each. For a time or a number,
// its ranks have typicalCorrelation with the truth's.
const typicalSeparation, typicalRecall, typicalCorrelation = 1.19, 0.8, 0.65

// A typicalScore is that of such a model in one phase: with no noise, and with the noise that readers allow for.
type typicalScore struct {
	width          privacy.Width
	exact, allowed metrics.Tables
}

func typicalIn(spec *wire.ChallengeSpec, final bool, p Population) (*typicalScore, error) {
	width, spec := widthIn(spec, final, p.Hospitals), form.InPhase(spec, final)
	counts, err := typicalCounts(spec, p)
	if err != nil {
		return nil, err
	}
	return &typicalScore{width, scoredWith(spec, counts, 0, 0), scoredWith(spec, counts, width, p.Hospitals)}, nil
}

// typicalCounts returns the true counts of a typical model in each table, as signed counts that have no noise yet.
func typicalCounts(spec *wire.ChallengeSpec, p Population) (all []metrics.Counts, _ error) {
	for _, t := range target.Tables(spec.Targets) {
		c := metrics.Counts{Table: t, Signed: &metrics.Noisy{Records: p.Records}}
		var err error
		switch t.Kind {
		case target.Class:
			c.Signed.Matrix = typicalMatrix(classShares(t.Rows, p.Prevalence), p.Records)
		case target.Risk:
			prevalence := classShares(len(t.Classes), p.Prevalence)[t.Positive]
			c.Signed.Matrix = typicalMatrix(classShares(2, prevalence), p.Records)
			c.Signed.Histogram, c.Bins, err = typicalRisks(t, prevalence, p.Records)
		case target.Region:
			c.Signed.Histogram = [][]int64{{int64(p.Records)}}
		default:
			c.Signed.Histogram, c.Bins, err = typicalValues(t, p)
		}
		if err != nil {
			return nil, err
		}
		all = append(all, c)
	}
	return all, nil
}

// scoredWith scores typical counts as if so many hospitals had added noise of this width, or with 0 none.
func scoredWith(spec *wire.ChallengeSpec, typical []metrics.Counts, width privacy.Width, hospitals int) metrics.Tables {
	typical = slices.Clone(typical)
	for i, c := range typical {
		typical[i].Signed = &metrics.Noisy{Matrix: c.Signed.Matrix, Histogram: c.Signed.Histogram, Records: c.Signed.Records, Sigma: width.Sigma(hospitals), AllowedSigma: c.Method.AllowedSigma(width, hospitals)}
		if width == 0 { // its intervals are then of the sample alone
			typical[i].Method = metrics.Method{IgnoresGrid: true, IgnoresUnseen: true, IsLinear: true, IgnoresCaps: true}
		}
		if losses := loss.Of(c.Target); losses != nil && (width > 0 || c.Kind == target.Region || target.HasLossOverClasses(c.Target)) && !c.AgainstRest {
			ofSums := width.ForSums(len(losses), uint64(c.Loss.Steps), int(c.Loss.Parts))
			typical[i].Signed.Sums = c.ExpectedSums(ofSums, hospitals)
			if spec.Noise.GetWithdrawals() > 0 {
				typical[i].Signed.Remaining = c.ExpectedRemaining(ofSums, hospitals)
			}
		}
	}
	tables, err := metrics.Score(typical...)
	if err != nil {
		panic(err) // typicalCounts gave them their tables' shapes
	}
	return tables
}

// classShares gives the last class the prevalence, and the others equal shares of the rest.
func classShares(classes int, prevalence float64) []float64 {
	return append(slices.Repeat([]float64{(1 - prevalence) / float64(classes-1)}, classes-1), prevalence)
}

func typicalMatrix(shares []float64, records uint64) (matrix [][]int64) {
	for class, share := range shares {
		size := share * float64(records)
		row := slices.Repeat([]int64{int64(size * (1 - typicalRecall) / float64(len(shares)-1))}, len(shares))
		row[class] = int64(size * typicalRecall)
		matrix = append(matrix, row)
	}
	return matrix
}

// typicalRisks returns a histogram in the bins that a team would choose.
func typicalRisks(t target.Table, prevalence float64, records uint64) (histogram [][]int64, _ *binning.Bins, _ error) {
	// A calibrated model's log odds are normal in each class, with means a variance apart.
	const d, tried = typicalSeparation, 5000
	meanOf := func(class int) float64 { return math.Log(prevalence/(1-prevalence)) + (float64(class)-0.5)*d*d }
	var risks []float32
	for class, share := range classShares(2, prevalence) {
		for i, n := 0.5, math.Round(tried*share); i < n; i++ {
			logOdds := meanOf(class) + d*math.Sqrt2*math.Erfinv(2*i/n-1)
			risks = append(risks, float32(1/(1+math.Exp(-logOdds))))
		}
	}
	bins, err := binning.New(t.Target, binfit.Fit(t, true, risks))
	if err != nil {
		return nil, nil, err
	}
	for class, share := range classShares(2, prevalence) {
		below := func(risk float32) float64 {
			return share * float64(records) * normalBelow((math.Log(float64(risk)/(1-float64(risk)))-meanOf(class))/d)
		}
		row := make([]int64, bins.Len())
		for bin := range row {
			low, high := bins.Range(bin)
			row[bin] = int64(math.Round(below(high) - below(low)))
		}
		histogram = append(histogram, row)
	}
	return histogram, bins, nil
}

func normalBelow(x float64) float64 { return math.Erfc(-x/math.Sqrt2) / 2 }

// typicalValues draws the same records each time, and scales their counts up or down.
func typicalValues(t target.Table, p Population) (histogram [][]int64, _ *binning.Bins, _ error) {
	const drawn = 20_000
	rowAt, random := typicalRows(t, p.Prevalence, p.Truths[t.Label]), rand.New(rand.NewPCG(1, 1))
	rows, predictions := make([]int, drawn), make([]float32, drawn)
	for i := range rows {
		known := typicalCorrelation * random.NormFloat64()
		rows[i] = rowAt(normalBelow(known + math.Sqrt(1-typicalCorrelation*typicalCorrelation)*random.NormFloat64()))
		predictions[i] = float32(-known)
		if t.Kind == target.Number {
			predictions[i] = t.Grid[rowAt(normalBelow(known))]
		}
	}
	bins, err := binning.New(t.Target, binfit.Fit(t, true, predictions))
	if err != nil {
		return nil, nil, err
	}
	for range t.Rows {
		histogram = append(histogram, make([]int64, t.Columns))
	}
	for i, row := range rows {
		histogram[row][bins.Of(predictions[i], 0)] += (int64(i+1)*int64(p.Records))/drawn - (int64(i)*int64(p.Records))/drawn
	}
	return histogram, bins, nil
}

// typicalRows returns the row at each rank from 0 to 1. Each interval of time has an equal share of the events, and the others are followed
// to the end. A number is spread as its truths in the sample are, or without those evenly over its rows.
func typicalRows(t target.Table, prevalence float64, truths []float64) func(rank float64) int {
	if len(truths) > 0 {
		return func(rank float64) int {
			row, _ := target.Nearest(t.Grid, float32(truths[int(rank*float64(len(truths)-1))]))
			return row
		}
	}
	upTo, sum := make([]float64, t.Rows), 0.0
	for row := range upTo {
		switch {
		case t.Kind == target.Number:
			sum++
		case row == t.Rows-2:
			sum += 1 - prevalence
		case row%2 == 1 && row < t.Rows-1:
			sum += prevalence / float64(len(t.Grid))
		}
		upTo[row] = sum
	}
	return func(rank float64) int {
		row, _ := slices.BinarySearch(upTo, rank*sum)
		return row
	}
}
