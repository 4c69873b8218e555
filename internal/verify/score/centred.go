package score

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// CentredRound is where a final's centred round stands.
type CentredRound struct {
	Ended bool `json:"ended"`
	// RankedWith is then what follows the first round: "sums", "spare", or "nothing".
	RankedWith string `json:"ranked_with,omitempty"`
	// Published has the numbers of the steps that have a receipt, in order.
	Published []uint64 `json:"published_steps"`
	// Words says all that to a reader.
	Words string `json:"words"`
}

// DescribeRound returns nil for a final that has no centred round.
func DescribeRound(r *state.CentredRound) *CentredRound {
	if r == nil {
		return nil
	}
	d, last := &CentredRound{Ended: r.HasEnded(), Published: []uint64{}}, r.Last()
	for _, step := range r.Steps {
		if step.Result != nil {
			d.Published = append(d.Published, step.Number)
		}
	}
	switch {
	case r.Centred.GivenUp:
		d.RankedWith, d.Words = "nothing", "the first round ranks alone, since a recovery of the ledger may have lost a later one, and the budget cannot pay for two"
	case len(r.Steps) == 0:
		d.Words = "the first round scores each finalist, and the centred round will then decide the ranking"
	case last == nil && r.Steps[len(r.Steps)-1].Step.GetKind() == wire.Step_KIND_LENGTHS:
		d.Words = fmt.Sprintf("the first round has kept %d finalists, and hospitals are counting on how many patients those disagree", len(r.Steps[0].Step.Finalists))
	case last == nil:
		d.Words = fmt.Sprintf("hospitals are summing the centred losses of the %d finalists that were kept", len(r.Steps[0].Step.Finalists))
	case !d.Ended:
		d.Words = "members are decrypting the centred round's last step"
	case form.IsSpare(last):
		d.RankedWith, d.Words = "spare", "the ranking is final. The centred round could not be finished over the whole cohort, so each finalist is ranked by a spare score, which has less noise than its own"
	default:
		d.RankedWith, d.Words = "sums", fmt.Sprintf("the ranking is final. %d finalists were kept for the centred round, and are ranked as the mean of that and of their own scores, each weighed by its precision, "+
			"which the receipt of step %d proves; any other is ranked by its own score", len(last.Step.Finalists), last.Number)
	}
	return d
}

// Pooled is what ranks a finalist that was in the last step of a centred round.
type Pooled struct {
	Team  string  `json:"team"`
	Tally uint64  `json:"tally"`
	Brier float64 `json:"brier"`
	// Deviation is the standard deviation that fair noise and the weights give the figure, as set against the others'.
	Deviation float64 `json:"deviation"`
	// Merit takes the place of the score's own.
	Merit metrics.Merit `json:"-"`
}

// Pool returns the figures of the finalists in the last step of a round that has ended, best first, given at least their scores.
// Each round's are taken less their mean, and averaged by inverse variance, though a spare counts alone. The first round's mean is then added again.
func Pool(r *state.CentredRound, scores []*Score) ([]Pooled, error) {
	last := r.Last()
	if last.GetResult() == nil {
		return nil, nil
	}
	byTally := map[uint64]*Score{}
	for _, s := range scores {
		byTally[s.Tally] = s
	}
	own := lists.Map(last.Step.GetFinalists(), func(number uint64) *Score { return byTally[number] })
	if len(own) != len(last.Result.Counts) || slices.Contains(own, nil) {
		return nil, errors.New("the centred round has a finalist with no score")
	}
	// One with no figure, as for lack of bins, stays without.
	places := slices.DeleteFunc(lists.UpTo[int](len(own)), func(i int) bool { return own[i].merit.Figure == nil })
	own = lists.Pick(own, places)
	mean := func(figures []float64) float64 { return lists.Sum(figures) / float64(len(figures)) }
	round := form.RoundOf(r.Spec, last)
	perRecord := 1 / float64(round.Steps*max(last.Step.Weight, 1))
	firsts := lists.Map(own, func(s *Score) float64 { return *s.merit.Figure })
	seconds := lists.Map(lists.Pick(last.Result.Counts, places), func(count uint64) float64 { return float64(float64(count) * perRecord) }) // whose offsets are all the same
	first := mean(lists.Map(own, func(s *Score) float64 { return s.merit.Deviation * s.merit.FairShare }))
	second := form.WidthOf(r.Spec, last).Sigma(len(r.Cohort)) * perRecord
	part := math.Pow(second/math.Hypot(first, second), 2) // the first round's
	if form.IsSpare(last) {
		// A hospital chooses the spare by leaving, once it has seen how the first round's coin fell. If that counted here, it would have two tosses.
		part = 0
	}
	bias := (1 - part) * biasOfWeights(r)
	deviation := math.Hypot(math.Hypot(part*first, (1-part)*second), bias)
	level, offset, pooled := mean(firsts), mean(seconds), make([]Pooled, len(own))
	for i, s := range own {
		figure, m := level+float64(part*(firsts[i]-level))+float64((1-part)*(seconds[i]-offset)), s.merit
		// A hospital that cheats can push both rounds, so what it could do to each is added up.
		m.Figure, m.Deviation = &figure, math.Hypot((float64(part*first)+float64((1-part)*second))/m.FairShare, bias)
		m.FairShare = deviation / m.Deviation
		if !form.IsSpare(last) {
			m.Bend = float64(part*m.Bend) + float64((1-part)*float64(round.MostAdjusted(uint64(r.Spec.Noise.Withdrawals)))*perRecord)
		}
		pooled[i] = Pooled{s.Team, s.Tally, figure, deviation, m}
	}
	slices.SortStableFunc(pooled, func(a, b Pooled) int { return cmp.Compare(a.Brier, b.Brier) })
	return pooled, nil
}

// biasOfWeights estimates the deviation that lost weight gives a finalist's figure, from the lengths. It takes each patient to be
// as long as their class allows, and to favour no finalist on average. So it says nothing of teams that aim at the weights.
func biasOfWeights(r *state.CentredRound) float64 {
	last, lengths, variance := r.Last(), r.Steps[0], 0.0
	if form.IsSpare(last) || lengths.Result == nil || lengths.Seal == nil || lengths.Step == nil {
		return 0
	}
	round, least := form.RoundOf(r.Spec, last), 2*form.WidthOf(r.Spec, lengths).Sigma(len(r.Cohort))
	for class, count := range form.SignedOfStep(r.Spec, lengths, 0) {
		if lost := 1 - math.Ldexp(1, -round.Halvings(class)); float64(count) >= least {
			variance += float64(float64(count) / privacy.StudyUnit * lost * lost * float64(round.Cut(class)))
		}
	}
	return math.Sqrt(variance) / float64(uint64(round.Finalists)*round.Steps*last.Step.Weight)
}
