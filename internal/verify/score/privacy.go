package score

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The kinds of score.
const (
	ExactCounts = "exact"
	NoisyCounts = "noisy"
)

// Privacy says whether a score's counts are exact or have noise, and how much. For exact counts, all but Kind is zero.
type Privacy struct {
	Kind string `json:"kind"`
	// Sigma is the standard deviation of the noise in each count of the histogram, or of the matrix if there is none.
	Sigma float64 `json:"sigma"`
	Budget
	// Width and Coin are what the noise was made with: see docs/protocol.md.
	Width uint32 `json:"width,omitempty"`
	Coin  string `json:"coin,omitempty"`
}

// Budget is the privacy that all scores on a set of records keep to together, and how much of it has been used.
type Budget struct {
	Epsilon float64 `json:"epsilon,omitempty"`
	Delta   float64 `json:"delta,omitempty"`
	// EpsilonSpent is what the scores so far amount to, and ShareSpent is their share of the budget.
	// The first grows about as the square root of the second. In a score, they count up to its own seal.
	EpsilonSpent float64 `json:"epsilon_spent,omitempty"`
	ShareSpent   float64 `json:"budget_spent,omitempty"`
}

// BudgetOf describes the budget of a challenge with noise, of which so much has been spent.
func BudgetOf(noise *wire.Noise, spent uint64) Budget {
	return Budget{
		Epsilon: privacy.RoundEpsilon(privacy.Epsilon(noise.Budget, noise.Delta)), Delta: noise.Delta,
		EpsilonSpent: privacy.Epsilon(spent, noise.Delta), ShareSpent: float64(spent) / float64(max(noise.Budget, 1)),
	}
}

// PercentSpent is ShareSpent as a percentage.
func (b Budget) PercentSpent() float64 { return 100 * b.ShareSpent }

func (b Budget) String() string {
	return fmt.Sprintf("%.3g%% of the privacy budget is spent, which is an epsilon of %.3g out of %g", b.PercentSpent(), b.EpsilonSpent, b.Epsilon)
}

// PrivacyOf describes the noise in a row of a board.
func PrivacyOf(spec *wire.ChallengeSpec, row *wire.Row) Privacy {
	if spec.Noise == nil {
		return Privacy{Kind: ExactCounts}
	}
	return Privacy{
		Kind: NoisyCounts, Sigma: privacy.Width(row.NoiseWidth).Sigma(len(row.Cohort)), Budget: BudgetOf(spec.Noise, row.Spent),
		Width: row.NoiseWidth, Coin: hex.EncodeToString(row.Coin),
	}
}

// HasNoise reports whether the counts have noise.
func (p Privacy) HasNoise() bool { return p.Kind == NoisyCounts }

func (p Privacy) String() string {
	if !p.HasNoise() {
		return "exact counts, with no noise"
	}
	return fmt.Sprintf("noise of sigma %.1f in each count, which the intervals include; %s", p.Sigma, p.Budget)
}

// noisyResults is exactResults for a score with noise.
func (s *Score) noisyResults(spec *wire.ChallengeSpec, row *wire.Row, n int) ([]Result, error) {
	layout := ledger.Layout(spec)
	layout.Binning = s.Bins
	parts, err := layout.SplitNoisy(ledger.SignedCounts(row))
	if err != nil {
		return nil, err
	}
	results := make([]Result, n)
	for i, part := range parts[:n] {
		signed := &metrics.Noisy{Matrix: part.Matrix, Histogram: part.Histogram, Sigma: s.Privacy.Sigma}
		if i == 0 {
			signed.Records = s.Records
		}
		results[i] = Result{Matrix: atLeastZero(part.Matrix), Histogram: atLeastZero(part.Histogram), Signed: signed}
		results[i].Metrics, err = metrics.ComputeNoisy(*signed, s.Bins)
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

func atLeastZero(signed [][]int64) (counts [][]uint64) {
	for _, row := range signed {
		clipped := make([]uint64, len(row))
		for j, count := range row {
			clipped[j] = uint64(max(count, 0))
		}
		counts = append(counts, clipped)
	}
	return counts
}

// Curves returns the curves of the result's histogram, which has these bins, or nil if there is none.
func (r *Result) Curves(bins *binning.Bins) *metrics.Curves {
	if r.Signed != nil {
		return r.Signed.Curves(bins)
	}
	return metrics.CurvesOf(r.Histogram, bins)
}

// records returns how many records the result covers. With noise, that is an estimate.
func (r *Result) records() uint64 {
	var total int64
	for i, row := range r.Matrix {
		for j, count := range row {
			if r.Signed != nil {
				total += r.Signed.Matrix[i][j]
			} else {
				total += int64(count)
			}
		}
	}
	return uint64(max(total, 0))
}

// ClassNoise returns the standard deviation of the noise in the number of records of one class.
func (s *Score) ClassNoise() float64 {
	return s.Privacy.Sigma * math.Sqrt(float64(cmp.Or(s.Bins.Len(), len(s.Classes))))
}

// NoiseWarning is empty unless the noise in each class is over a tenth of an equal share of the records.
// Such a score can show any figures at all, so say this wherever they are shown.
func (s *Score) NoiseWarning() string {
	if 10*s.ClassNoise()*float64(len(s.Classes)) <= float64(s.Records) {
		return ""
	}
	return "The noise is large for so few records, so these figures say little about the model, and those that it swamps are left out. " +
		"A challenge that allows fewer scores, or has more records, would be sharper."
}
