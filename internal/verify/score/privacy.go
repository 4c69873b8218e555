package score

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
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
	// In a comparison it is the greatest in any of its agreements, which before version 3 could have 1.41 times as much.
	Sigma float64 `json:"sigma"`
	// AllowedSigma is what one hospital could raise that to, and what intervals and ranks allow for. Before version 4 it is 0, and they allow for Sigma.
	AllowedSigma float64 `json:"allowed_sigma,omitempty"`
	Budget
	// Width and Coin are what the noise was made with: see docs/reference/protocol/noise.md.
	Width uint32 `json:"width,omitempty"`
	Coin  string `json:"coin,omitempty"`
	// Study means that the noise is Gaussian, and Width is its sigma at each hospital, in 1,024ths of a record.
	Study bool `json:"study,omitempty"`

	widest privacy.Width // that any count has
}

// Budget is the privacy that all scores on a set of records keep to together, and how much of it has been used.
type Budget struct {
	Epsilon float64 `json:"epsilon,omitempty"`
	Delta   float64 `json:"delta,omitempty"`
	// EpsilonSpent is what the scores so far amount to, and ShareSpent is their share of the budget.
	// The first grows about as the square root of the second. In a score, they count up to its own seal.
	EpsilonSpent float64 `json:"epsilon_spent,omitempty"`
	ShareSpent   float64 `json:"budget_spent,omitempty"`
	// ShareLeft is the share of the budget that is for other challenges on the same records. What they spend is not counted above.
	ShareLeft float64 `json:"budget_left_to_others,omitempty"`
}

// BudgetOf describes the budget of a challenge with noise, of which so much has been spent.
func BudgetOf(spec *wire.ChallengeSpec, spent uint64) Budget {
	noise, withSums := spec.Noise, slices.ContainsFunc(spec.Targets, func(t *wire.Target) bool { return t.Loss != nil })
	epsilon := privacy.EpsilonOfScores(spent, noise.Budget, noise.Delta, withSums)
	if noise.Study {
		epsilon = privacy.Epsilon(spent, noise.Delta)
	}
	return Budget{
		Epsilon: privacy.RoundEpsilon(privacy.Epsilon(noise.Budget, noise.Delta)), Delta: noise.Delta,
		EpsilonSpent: epsilon, ShareSpent: float64(spent) / float64(max(noise.Budget, 1)),
		ShareLeft: float64(noise.LeftPerMille) / 1000,
	}
}

// PercentSpent is ShareSpent as a percentage.
func (b Budget) PercentSpent() float64 { return 100 * b.ShareSpent }

func (b Budget) String() string {
	text := fmt.Sprintf("%.3g%% of the privacy budget is spent, which is an epsilon of %.3g out of %g", b.PercentSpent(), b.EpsilonSpent, b.Epsilon)
	if b.ShareLeft > 0 {
		text += fmt.Sprintf(", apart from the %.3g%% that is for other challenges on the same records", 100*b.ShareLeft)
	}
	return text
}

// PrivacyOf describes the noise in a row of a board.
func PrivacyOf(spec *wire.ChallengeSpec, row *wire.Row) Privacy {
	if spec.Noise == nil {
		return Privacy{Kind: ExactCounts}
	}
	spec = form.InPhase(spec, row.Entered != 0)
	p := Privacy{
		Kind: NoisyCounts, Budget: BudgetOf(spec, row.Spent),
		Width: row.NoiseWidth, Study: spec.Noise.Study, Coin: hex.EncodeToString(row.Coin),
	}
	p.widest = p.Noise()
	if row.Bins.GetPair() {
		layout := form.PairLayout(spec)
		p.widest = slices.Max(append(layout.NoiseWidths(p.Noise())[:layout.Noised()-len(layout.Sums())], p.Noise()))
	}
	width := p.widest
	if row.Figures <= 2 {
		width = p.Noise()
	}
	p.Sigma, p.AllowedSigma = width.Sigma(len(row.Cohort)), metrics.MethodOf(row.Figures).AllowedSigma(width, len(row.Cohort))
	return p
}

// Noise returns the tally's width, from which that of each count and sum follows.
func (p Privacy) Noise() privacy.Width { return counts.Layout{Study: p.Study}.Width(p.Width) }

// HasNoise reports whether the counts have noise.
func (p Privacy) HasNoise() bool { return p.Kind == NoisyCounts }

func (p Privacy) String() string {
	if !p.HasNoise() {
		return "exact counts, with no noise"
	}
	if p.AllowedSigma == 0 {
		return fmt.Sprintf("noise of sigma %.1f in each count, which the intervals include; %s", p.Sigma, p.Budget)
	}
	return fmt.Sprintf("noise of sigma %.1f in each count, which the intervals include, even if one hospital widened it to %.1f; %s", p.Sigma, p.AllowedSigma, p.Budget)
}

// allowed returns the standard deviation that the figures allow for.
func (p Privacy) allowed() float64 { return max(p.Sigma, p.AllowedSigma) }

// ClassNoise returns the standard deviation of the noise in the number of records of one class, if the only target has two.
func (s *Score) ClassNoise() float64 {
	return s.Privacy.allowed() * math.Sqrt(float64(cmp.Or(s.Bins.Len(), len(s.Classes))))
}

// NoiseWarning says which figures noise or bins have put in doubt, and is empty if there are none. Say this wherever the figures are shown.
func (s *Score) NoiseWarning() string {
	if s.Comparison != nil {
		return s.swampedPair()
	}
	sentences := []string{s.largeNoise()}
	var reasons []string
	titles := map[string][]string{}
	for _, m := range metrics.All {
		if reason := s.Metrics.LeftOut[m.Name]; reason != "" && (!m.IsNew || len(s.Metrics.LeftOut) > 1) {
			if titles[reason] == nil {
				reasons = append(reasons, reason)
			}
			titles[reason] = append(titles[reason], m.Title)
		}
	}
	for _, reason := range reasons {
		sentences = append(sentences, fmt.Sprintf("Each of these figures is left out because %s: %s.", reason, strings.Join(titles[reason], ", ")))
	}
	if slices.ContainsFunc(s.Subgroups, func(g Subgroup) bool { return warnedOf(g.Metrics.LeftOut) > warnedOf(s.Metrics.LeftOut) }) ||
		slices.ContainsFunc(s.Tables, func(t Table) bool { return hasOthers(t.Metrics.LeftOut, s.Metrics.LeftOut) }) {
		sentences = append(sentences, "Some figures of a single target or subgroup are left out, because noise or bins could put them far off.")
	}
	if i := slices.IndexFunc(metrics.All, func(m metrics.Metric) bool { return s.Metrics.Unranked[m.Name] != "" }); i >= 0 {
		sentences = append(sentences, fmt.Sprintf("Its %s is given with its bound, but cannot rank it, because %s.", metrics.All[i].Title, s.Metrics.Unranked[metrics.All[i].Name]))
	}
	blurred := lists.Map(s.Metrics.Blurred, func(name string) string { return metrics.Find(name).Title })
	if len(blurred) > 0 {
		sentences = append(sentences, fmt.Sprintf("The counts are too coarse to show this model closely, so rely on the interval of each of these, and not on its value: %s.", strings.Join(blurred, ", ")))
	}
	return strings.TrimSpace(strings.Join(sentences, " "))
}

// swampedPair names the figures of a comparison that noise swamps, in a sentence, or is empty.
func (s *Score) swampedPair() string {
	swamped := func(c metrics.Compared) (titles []string) {
		for _, d := range c.Differences {
			if d.LeftOut != "" {
				titles = append(titles, d.Title())
			}
		}
		return titles
	}
	const advice = "each model's own figure is left out, and only the interval of the difference should be relied on"
	if titles := swamped(s.Comparison.Compared); titles != nil {
		return fmt.Sprintf("The noise is large for so few records, so for each of these, %s: %s.", advice, strings.Join(titles, ", "))
	}
	if slices.ContainsFunc(s.Subgroups, func(g Subgroup) bool { return swamped(g.Comparison.Compared) != nil }) ||
		slices.ContainsFunc(s.Comparison.Tables, func(t metrics.PairedTable) bool { return swamped(t.Compared) != nil }) {
		return fmt.Sprintf("Where noise swamps a single target or subgroup, %s.", advice)
	}
	return ""
}

// warnedOf counts the figures that are left out, but for the calibration slope. Noise takes that long before any other, which is no cause for a warning.
func warnedOf(leftOut map[string]string) (n int) {
	for name := range leftOut {
		if !metrics.Find(name).IsNew {
			n++
		}
	}
	return n
}

func hasOthers(some, known map[string]string) bool {
	for name := range some {
		if known[name] == "" && !metrics.Find(name).IsNew {
			return true
		}
	}
	return false
}

// largeNoise is empty unless, in some table, the noise in each class is over a tenth of an equal share
// of the records, so that the score can show any figures at all, or it swamps one class.
func (s *Score) largeNoise() string {
	noise := s.ClassNoise() * float64(len(s.Classes))
	for i := range s.Tables {
		// A figure of a time or a number pools many rows, so each half of its table counts as a class.
		t := &s.scored[i]
		classes, cells := t.Rows, t.Columns
		if !t.HasClasses() {
			classes, cells = 2, t.Rows*t.Columns/2
		}
		if own := s.Privacy.allowed() * math.Sqrt(float64(cells)) * float64(classes); i == 0 || own > noise {
			noise = own
		}
	}
	if 10*noise <= float64(s.Records) {
		return s.swampedClass()
	}
	if s.merit.Summed {
		return "The noise in the tables is large for so few records, so their figures say little about the model. The figure that ranks is summed apart, with far less."
	}
	return "The noise is large for so few records, so these figures say little about the model, and those that it swamps are left out. " +
		"A challenge that allows fewer scores, or has more records, would be sharper."
}

// swampedClass names the classes which have too few records for their noise, in a sentence, or is empty.
func (s *Score) swampedClass() string {
	var swamped []string
	for _, t := range s.scored {
		for class, figures := range t.Figures.Classes {
			if figures.Sensitivity == nil && s.Privacy.HasNoise() {
				swamped = append(swamped, fmt.Sprintf("%s is %q", t.Label, t.Classes[class]))
			}
		}
	}
	if swamped == nil {
		return ""
	}
	return fmt.Sprintf("The noise swamps the records whose %s, so some of that class's own figures are left out. ", strings.Join(swamped, ", or whose ")) +
		"A challenge that allows fewer scores, or has more such records, would be sharper."
}
