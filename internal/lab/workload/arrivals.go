package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/draw"
)

// Quota is how many submissions a team may save in a day. It is the promise under test, so it is stated here and not
// taken from the ledger's rules. A plan assumes that its run lies within one UTC day.
const Quota = 20

// An Arrival is one model that a team sends.
type Arrival struct {
	Due       time.Duration // since the start of the run
	Team      int
	Challenge int
	Model     Model
	// Original is the index of the arrival that this one's model was first made for: an earlier one, of the same
	// challenge and no repeat itself, if the kind is Repeat, and otherwise its own.
	Original int
	Expect   Outcome
	// After, for an arrival over quota, holds the indexes of the arrivals that use its team's quota. Send it only once
	// they are all saved: if it overtook one, the system would be right to save it and refuse the other.
	After []int
}

// An Outcome is what must become of an arrival.
type Outcome string

// The outcomes. An arrival has one flaw at most, so that a refusal for the wrong reason shows.
const (
	Scored           Outcome = "scored"
	RefusedMalformed Outcome = "refused as malformed"
	RefusedOverQuota Outcome = "refused as over quota"
)

func drawArrivals(w *Workload) ([]Arrival, error) {
	d := newDealer(w)
	times := dueTimes(w)
	for _, due := range times {
		if !d.deal(due) {
			return nil, fmt.Errorf("teams.count: %d teams with a quota of %d have none left for arrival %d of %d; "+
				"add teams, send fewer submissions or raise teams.over_quota_share",
				w.Teams.Count, Quota, len(d.arrivals)+1, len(times))
		}
	}
	return d.arrivals, nil
}

// dueTimes uses the fact that the arrivals of a Poisson process, given their number, are uniform and independent.
func dueTimes(w *Workload) []time.Duration {
	var times []time.Duration
	var start time.Duration
	for i, phase := range w.Phases {
		times = append(times, scatter(draw.Stream(w.Seed, "due times", i), phase.Submissions, start, phase.Length.Duration())...)
		start += phase.Length.Duration()
	}
	return times
}

// scatter returns n uniform times within length of start, in order.
func scatter(rng *rand.Rand, n int, start, length time.Duration) []time.Duration {
	times := make([]time.Duration, n)
	for i := range times {
		times[i] = start + time.Duration(rng.Int64N(max(int64(length), 1)))
	}
	slices.Sort(times)
	return times
}

// A dealer draws arrivals in turn and follows each team's quota.
type dealer struct {
	w   *Workload
	rng *rand.Rand

	challengeShares []float64
	modelShares     []float64
	originalShares  []float64 // modelShares without repeats and malformed models
	overQuotaChance float64   // for a well-formed arrival

	activity []float64 // by team
	hasQuota []float64 // activity of the teams with quota left, 0 for the others
	spent    []float64 // activity of the others

	arrivals    []Arrival
	byTeam      [][]int // the arrivals that take quota
	byChallenge [][]int // the same
}

func newDealer(w *Workload) *dealer {
	d := &dealer{
		w:              w,
		rng:            draw.Stream(w.Seed, "arrivals"),
		originalShares: make([]float64, len(w.Models)),
		activity:       draw.Zipf(w.Teams.Count, w.Teams.ActivitySkew),
		spent:          make([]float64, w.Teams.Count),
		byTeam:         make([][]int, w.Teams.Count),
		byChallenge:    make([][]int, len(w.Challenges)),
	}
	d.hasQuota = slices.Clone(d.activity)
	for _, c := range w.Challenges {
		d.challengeShares = append(d.challengeShares, c.Share)
	}
	var all, wellFormed float64
	for i, m := range w.Models {
		d.modelShares = append(d.modelShares, m.Share)
		all += m.Share
		if m.Kind != Malformed {
			wellFormed += m.Share
		}
		if m.isOriginal() {
			d.originalShares[i] = m.Share
		}
	}
	// The share is of all arrivals, and only well-formed ones are sent over quota.
	d.overQuotaChance = w.Teams.OverQuotaShare * all / wellFormed
	return d
}

// deal adds an arrival, unless it needs quota and no team has any.
func (d *dealer) deal(due time.Duration) bool {
	index := len(d.arrivals)
	a := Arrival{Due: due, Original: index}
	a.Challenge, _ = draw.Weighted(d.rng, d.challengeShares)
	model, _ := draw.Weighted(d.rng, d.modelShares)
	if d.w.Models[model].Kind == Repeat && len(d.byChallenge[a.Challenge]) == 0 {
		model, _ = draw.Weighted(d.rng, d.originalShares) // there is nothing to repeat yet
	}
	a.Model = d.w.Models[model]
	if !d.chooseTeam(&a) {
		return false
	}
	if a.Model.Kind == Repeat {
		a.Original = d.chooseOriginal(a)
	}
	if a.Expect == Scored {
		d.takeQuota(a, index)
	}
	d.arrivals = append(d.arrivals, a)
	return true
}

// chooseTeam sets who sends a, and so what must become of it.
func (d *dealer) chooseTeam(a *Arrival) (ok bool) {
	if a.Model.Kind == Malformed {
		a.Expect = RefusedMalformed
		a.Team, ok = draw.Weighted(d.rng, d.hasQuota)
		if !ok {
			a.Team, ok = draw.Weighted(d.rng, d.activity)
		}
		return ok
	}
	if draw.Uniform(d.rng) < d.overQuotaChance {
		a.Team, ok = draw.Weighted(d.rng, d.spent)
		if ok {
			a.Expect, a.After = RefusedOverQuota, d.byTeam[a.Team]
			return true
		}
	}
	a.Expect = Scored
	a.Team, ok = draw.Weighted(d.rng, d.hasQuota)
	return ok
}

// chooseOriginal picks the model that a repeats: one of its own team's on that challenge, if there is one.
func (d *dealer) chooseOriginal(a Arrival) int {
	earlier := slices.DeleteFunc(slices.Clone(d.byTeam[a.Team]), func(i int) bool {
		return d.arrivals[i].Challenge != a.Challenge
	})
	if len(earlier) == 0 {
		earlier = d.byChallenge[a.Challenge]
	}
	return d.arrivals[earlier[d.rng.IntN(len(earlier))]].Original
}

func (d *dealer) takeQuota(a Arrival, index int) {
	d.byChallenge[a.Challenge] = append(d.byChallenge[a.Challenge], index)
	d.byTeam[a.Team] = append(d.byTeam[a.Team], index)
	if len(d.byTeam[a.Team]) == Quota {
		d.hasQuota[a.Team], d.spent[a.Team] = 0, d.activity[a.Team]
	}
}
