package challenge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// journal/2027-01-10-terms-that-rank.md holds these against real runs.
const (
	// LeastTau is the worst order that suits a challenge. Noise then equals the spread, and swaps one pair of teams in four.
	LeastTau = 0.5
	// goodTau is the worst order for which a leaderboard is worth its patients. Noise is then about a third of the spread.
	goodTau = 0.79
	// A weak model has a fifth of a middling one's lead over ignoring the patient, as the best had on the hardest real table.
	weakLead = 0.2
	// Bins lower one model's AUROC or C-index by more than another's, with a deviation of about this much over their number.
	blurOfBins = 0.008
	// A centred round leaves the order about this part of the noise of its first round, for fields like those on the real tables.
	leftByCentring = 0.2
)

// Order is how well a leaderboard or a final will rank the teams.
type Order struct {
	// Ranks says which models get a rank at all: "all", only "strong" ones, or "none" of middling quality.
	Ranks string `json:"ranks"`
	// Noise is the standard deviation that it gives the figure, with the bins, if no hospital widens it. It is nil if the figure is undefined.
	// Spread is that of the teams' true figures.
	Noise  *float64 `json:"noise"`
	Spread float64  `json:"spread"`
	// Tau is Kendall's, between the published order and the true one on the same patients. TauLow is for half of the spread, and TauHigh for twice it.
	Tau     float64 `json:"tau"`
	TauLow  float64 `json:"tau_low"`
	TauHigh float64 `json:"tau_high"`
	// LeftOut means that scores will not show the figure, since one hospital could put it far off. A sealed final still ranks by it.
	LeftOut bool `json:"left_out"`
	// Suits means that all get a rank, and that Tau is at least [LeastTau].
	Suits bool `json:"suits"`
}

// usualSpread is about that of sixty teams' models on real tables.
func (s *typicalScore) usualSpread(m *metrics.Metric) float64 {
	baseline := *cmp.Or(s.exact.Baseline(m.Name), new(1.0))
	switch {
	case m.Name == "c_index":
		return 0.005
	case m.Name == "clipped_rmse":
		return 0.0075 * baseline
	case m.LowerIsBetter:
		return 0.015 * baseline
	}
	return 0.01
}

// order takes the spread, or 0 for the usual one, and whether models are ranked however near they are to ignoring the patient.
func (s *typicalScore) order(spec *wire.ChallengeSpec, spread float64, isSealed bool) *Order {
	m := metrics.Find(spec.RankBy)
	o, merit := &Order{Ranks: "none", Spread: cmp.Or(spread, s.usualSpread(m))}, s.allowed.FinalistMerit(m.Name)
	if merit.Figure == nil || !(o.Spread > 0) {
		return o
	}
	o.Noise = new(merit.Deviation * merit.FairShare)
	if isSealed && form.MayCentre(spec, ledger.MostFinalists(spec)) {
		*o.Noise *= leftByCentring
	}
	o.LeftOut = s.allowed.Merit(m.Name).Figure == nil
	if m.Name == "auroc" || m.Name == "c_index" {
		binned := s.exact[slices.IndexFunc(s.exact, func(t metrics.Scored) bool { return m.Applies(t.Table) })]
		*o.Noise = math.Hypot(*o.Noise, blurOfBins/float64(binned.Bins.Len()))
	}
	o.Ranks = "all"
	if !isSealed {
		o.Ranks = s.ranks(m, o.Spread, spec.Noise.Teams)
	}
	if o.Ranks == "none" {
		return o
	}
	// If the true figures and the noise are both normal, this is their tau.
	tau := func(spread float64) float64 { return math.Atan2(spread, *o.Noise) * 2 / math.Pi }
	o.Tau, o.TauLow, o.TauHigh = tau(o.Spread), tau(o.Spread/2), tau(2*o.Spread)
	o.Suits = o.Ranks == "all" && o.Tau >= LeastTau
	return o
}

// ranks returns [Order.Ranks] where a model gets no rank unless it is clearly better than ignoring the patient.
func (s *typicalScore) ranks(m *metrics.Metric, spread float64, teams uint32) string {
	merit := s.allowed.Merit(m.Name)
	if merit.Figure == nil {
		return "none"
	}
	// This is the board's own rule, which pools the baselines of summed figures.
	deviation := merit.Deviation + math.Sqrt(merit.BlindVariance)
	if merit.Summed {
		deviation = math.Hypot(merit.Deviation, math.Sqrt(merit.BlindVariance/float64(teams)))
	}
	lead := *merit.Figure - merit.Blind
	if m.StandingOf(lead, 0) != metrics.Clear { // as by accuracy on a rare outcome, where a weak model is taken to lead by half of the spread
		lead = spread / 2 / weakLead
	}
	switch {
	case teams == 1 || m.StandingOf(weakLead*lead, deviation) != metrics.Unclear: // one team needs only its figure
		return "all"
	case m.StandingOf(lead, deviation) != metrics.Unclear:
		return "strong"
	}
	return "none"
}

// Words says how well the terms will rank by the named figure, and whether they suit the records.
func (f *Forecast) Words(rankBy string) string {
	var sentences []string
	for i, o := range []*Order{f.Board, f.Final} {
		phase := [...]string{"The leaderboard", "The final"}[i]
		switch {
		case o == nil:
		case o.Ranks == "none":
			sentences = append(sentences, fmt.Sprintf("%s would rank nobody of middling quality by %s, since noise hides that figure, or its lead over ignoring the patient.", phase, rankBy))
		case o.Ranks == "strong":
			sentences = append(sentences, fmt.Sprintf("%s would rank only strong models by %s, and on a hard task nobody, since noise hides a weak one's lead over ignoring the patient.", phase, rankBy))
		case f.teams == 1:
		default:
			sentences = append(sentences, fmt.Sprintf("%s would rank by %s with a Kendall's tau of about %.2f, which puts %.0f%% of the pairs of teams in their true order. "+
				"That is if their figures spread by %.2g; with half or twice that spread, tau is %.2f or %.2f.", phase, rankBy, o.Tau, 50+50*o.Tau, o.Spread, o.TauLow, o.TauHigh))
			if o.LeftOut {
				sentences = append(sentences, "Its scores would give each team's place, but leave the figure itself out as too unsure.")
			}
		}
	}
	verdict := fmt.Sprintf("These terms suit %d records.", f.Records)
	if f.Board != nil && f.Final != nil {
		verdict = fmt.Sprintf("These terms suit %d records, and as many others for the final.", f.Records)
	}
	if f.TooNoisy {
		verdict = fmt.Sprintf("WARNING: these terms do not suit %d records.", f.Records)
	}
	if o := f.Final; f.TooNoisy && f.Board == nil && o.Tau > 0 && f.teams > 1 { // noise goes as the root of the teams, over the records
		sentences = append(sentences, fmt.Sprintf("A tau of %g takes %.1f times the records, or %.0f%% of the teams.", LeastTau, math.Ceil(10**o.Noise/o.Spread)/10, math.Floor(100*math.Pow(o.Spread / *o.Noise, 2))))
	}
	return strings.Join(slices.Insert(sentences, 0, verdict), " ")
}
