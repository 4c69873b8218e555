package season

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger/cohort"
	"github.com/tallyboard/tallyboard/internal/ledger/dominance"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A group is the proved scores over one cohort.
type group struct {
	cohort      []uint32
	submissions []int
	isRanked    bool
}

// judge follows the board as a reader would, and checks each sum.
type judge struct {
	*game
	rows   uint64
	groups map[string]*group // by cohort
	sums   [][]int           // each cohort once
	had    map[int][]*group  // by submission

	base     *wire.Base   // on which the board ranks
	ranked   map[int]bool // the teams that are in the first group now
	active   map[int]bool // and those that should be, with a model sent a moment ago
	activeTo int          // the first submission that active does not allow for

	scoredAt, rankedAt []int64   // of each submission, or never
	reach              []float64 // of each first score: its share of the records that were up
	fewest             int       // hospitals in a score
	spent              uint64
	togetherMs, lastMs int64
}

func newJudge(g *game) *judge {
	n := len(g.submitted)
	return &judge{game: g, groups: map[string]*group{}, had: map[int][]*group{}, ranked: map[int]bool{}, active: map[int]bool{},
		scoredAt: slices.Repeat([]int64{never}, n), rankedAt: slices.Repeat([]int64{never}, n), reach: make([]float64, n), fewest: len(g.size)}
}

func (j *judge) afterBlock() {
	j.timeTogether()
	if named := lt.Must(j.view.EpochsOf(challenge)).GetRanked(); named.GetEpoch() != j.base.GetEpoch() {
		j.checkBase(named)
		if *epochs {
			j.t.Logf("day %d: epoch %d has %d hospitals, and %.1f%% of the records that are up; %d patches",
				j.now()/day, named.Epoch, len(named.Seats), 100*j.shareOfReachable(named.Seats, j.now()), len(lt.Must(j.view.Panel(panelName)).Patches))
		}
		j.base = named
		clear(j.ranked)
		for _, g := range j.groups {
			g.isRanked = j.ranks(g.cohort)
			j.rank(g, g.submissions...)
		}
	}
	for ; j.rows < lt.Must(j.view.Board(challenge)).Rows; j.rows++ {
		j.addRow(j.tally(lt.Must(wire.Decode[wire.Row](lt.Must(j.view.EncodedRow(challenge, j.rows)))).Tally))
	}
}

// ranks follows docs/reference/rules.md, and not the product's code.
func (j *judge) ranks(cohort []uint32) bool {
	var differs uint64
	for h, size := range j.size {
		_, inBase := slices.BinarySearch(j.base.GetSeats(), uint32(h))
		if _, inCohort := slices.BinarySearch(cohort, uint32(h)); inBase != inCohort {
			differs += size
		}
	}
	return differs <= j.base.GetTolerance()
}

func (j *judge) checkBase(next *wire.Base) {
	switch {
	case next.Epoch < j.base.GetEpoch():
		j.t.Errorf("day %d: the board has gone back to epoch %d", j.now()/day, next.Epoch)
	case 10*next.Tolerance > j.recordsOf(next.Seats), len(j.size) <= 50 && next.Tolerance > 0:
		j.t.Errorf("epoch %d has %d hospitals and %d records, and lets a score differ by %d", next.Epoch, len(next.Seats), j.recordsOf(next.Seats), next.Tolerance)
	}
}

// checkResult has the product's own board rank the rows, which must give every team one score at least, all on the same patients.
func (j *judge) checkResult() {
	panel, base := lt.Must(j.view.Panel(panelName)), lt.Must(board.BaseOf(j.view.View, challenge))
	var scores []*score.Score
	for n := range j.rows {
		scores = append(scores, lt.Must(board.ScoreIn(j.view.View, challenge, n, func(row *wire.Row) (*score.Score, error) { return score.ForRanking(j.spec, panel, row) }, scores)))
	}
	first, teams := board.New(j.spec, scores, false).On(base).Groups[0], map[string]bool{}
	for _, s := range first.Scores {
		teams[s.Team] = true
		if !slices.Equal(s.Hospitals, base.Hospitals) {
			j.t.Fatalf("tally %d is in the result, and is over other patients than its base", s.Tally)
		}
	}
	if !base.IsResult || len(teams) != len(j.ranked) || len(teams) != len(j.active) {
		j.t.Errorf("the board ranks %d of %d teams, and should by its base rank %d; it has a result: %t", len(teams), len(j.active), len(j.ranked), base.IsResult)
	}
}

// timeTogether adds the time since the last block, if the first group had 95% of the teams.
func (j *judge) timeTogether() {
	now := min(j.now(), j.closes)
	for ; j.activeTo < len(j.submitted) && j.submitted[j.activeTo].at+12*second <= now; j.activeTo++ {
		j.active[j.submitted[j.activeTo].team] = true
	}
	if 100*len(j.ranked) >= 95*len(j.active) {
		j.togetherMs += now - j.lastMs
	}
	j.lastMs = now
}

func (j *judge) rank(g *group, submissions ...int) {
	for _, i := range submissions {
		if g.isRanked {
			j.ranked[j.submitted[i].team], j.rankedAt[i] = true, min(j.rankedAt[i], j.now())
		}
	}
}

func (j *judge) addRow(t *wire.Tally) {
	j.checkSum(t)
	i, key := j.submissionOf(t), string(wire.Encode(&wire.Cell{Seats: t.Seal.Cohort}))
	g := j.groups[key]
	if g == nil {
		g = &group{cohort: t.Seal.Cohort, isRanked: j.ranks(t.Seal.Cohort)}
		var sum []int
		for _, seat := range g.cohort {
			sum = append(sum, int(seat))
		}
		j.groups[key], j.sums = g, append(j.sums, sum)
	}
	if slices.Contains(j.had[i], g) {
		j.t.Errorf("tally %d scores a submission again, over a cohort that it has had", t.Number)
	}
	j.had[i] = append(j.had[i], g)
	if t.Proof != nil {
		g.submissions = append(g.submissions, i)
		j.rank(g, i)
	}
	if t.Rescores == 0 {
		j.scoredAt[i], j.reach[i] = j.now(), j.shareOfReachable(t.Seal.Cohort, j.submitted[i].at)
		j.fewest = min(j.fewest, len(t.Seal.Cohort))
	}
}

// shareOfReachable counts as reachable the hospitals that were up at a time, or that the score waited for.
func (j *judge) shareOfReachable(cohort []uint32, at int64) float64 {
	var reachable uint64
	for h, size := range j.size {
		_, isIn := slices.BinarySearch(cohort, uint32(h))
		if isIn || (j.upAt(h, at) == at && (h < j.hospitals || at >= j.joins)) {
			reachable += size
		}
	}
	return float64(j.recordsOf(cohort)) / float64(reachable)
}

// checkSum holds a seal against what the hospitals really sent, and charges it again by docs/reference/protocol/noise.md.
func (j *judge) checkSum(t *wire.Tally) {
	a, n := j.attemptAt(t.Number), uint64(len(t.Seal.Cohort))
	if n < 5 {
		j.t.Errorf("tally %d sums %d hospitals", t.Number, n)
	}
	for i, seat := range t.Seal.Cohort {
		if !j.delivered[a][seat] || !bytes.Equal(t.Seal.Reports[i], hashOf(a, seat)) {
			j.t.Errorf("tally %d sums a report that hospital %d did not send, or forged", t.Number, seat)
		}
	}
	delete(j.delivered, a)
	divisor := (n - 1) * 4 * uint64(t.NoiseWidth) * uint64(t.NoiseWidth+1)
	if cost := (3_060_000_000 + divisor - 1) / divisor; t.Seal.Cost != cost {
		j.t.Errorf("tally %d was charged %d, and costs %d", t.Number, t.Seal.Cost, cost)
	}
	j.spent += t.Seal.Cost
}

// checkAllSums looks for a combination of them that exposes a hospital, and adds up their cost.
func (j *judge) checkAllSums() {
	if leak, err := cohort.Exposed(j.sums, 5); leak != nil || err != nil {
		j.t.Errorf("the %d sums can be combined to cover only %v, or: %v", len(j.sums), leak, err)
	}
	if over := dominance.Find(j.sums, j.size); over != nil {
		j.t.Errorf("hospitals %v hold over 75%% of some combination of the %d sums", over, len(j.sums))
	}
	if spent := lt.Must(j.view.Account(panelName)).Spent; spent != j.spent || spent > j.spec.Noise.Budget {
		j.t.Errorf("the sums cost %d, the ledger says %d, and the budget is %d", j.spent, spent, j.spec.Noise.Budget)
	}
}

// figures are a season's. They leave the drainer's submissions out, but not its tallies.
type figures struct {
	first, ranked      waits // until a score, and until a team's new best or a better model is ranked
	victimRanked       waits
	together           float64 // the share of the time with 95% of the teams in the first group
	reach, reachAtLast float64 // in all, and in the last third
	tallies, reports   float64 // for each submission, and the reports for each hospital too
}

type waits []int64

func (w waits) at(quantile float64) int64 {
	if len(w) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(w))[int(quantile*float64(len(w)-1))]
}

func (w waits) String() string {
	show := func(ms int64) string {
		switch {
		case ms > never/2:
			return "never"
		case ms > 2*day:
			return fmt.Sprintf("%d days", ms/day)
		}
		return (time.Duration(ms) * time.Millisecond).Round(time.Second).String()
	}
	return fmt.Sprintf("p50 %s, p90 %s, p99 %s, longest %s", show(w.at(0.5)), show(w.at(0.9)), show(w.at(0.99)), show(w.at(1)))
}

func (j *judge) figures() (f figures) {
	best, soonest := slices.Repeat([]float64{-1}, j.teams), slices.Repeat([]int64{never}, j.teams)
	var bests []int
	var atLast float64
	for i, s := range j.submitted {
		if s.team == j.drainer {
			continue
		}
		f.first, f.reach = append(f.first, j.scoredAt[i]-s.at), f.reach+j.reach[i]
		if 3*s.at >= 2*j.closes {
			f.reachAtLast, atLast = f.reachAtLast+j.reach[i], atLast+1
		}
		if s.truth > best[s.team] {
			best[s.team], bests = s.truth, append(bests, i)
		}
	}
	for _, i := range slices.Backward(bests) {
		s := j.submitted[i]
		soonest[s.team] = min(soonest[s.team], j.rankedAt[i])
		f.ranked = append(f.ranked, soonest[s.team]-s.at)
	}
	for i, s := range j.submitted {
		if s.team == j.victim && slices.Contains(bests, i) && (j.mute.has(s.at) || j.excuser.has(s.at)) {
			f.victimRanked = append(f.victimRanked, f.ranked[len(bests)-1-slices.Index(bests, i)])
		}
	}
	sent := float64(len(j.submitted))
	f.reach, f.reachAtLast, f.together = f.reach/float64(len(f.first)), f.reachAtLast/atLast, float64(j.togetherMs)/float64(j.closes)
	f.tallies, f.reports = float64(j.agenda().Tallies)/sent, float64(j.reports)/float64(j.hospitals)/sent
	return f
}

func (f figures) String() string {
	return fmt.Sprintf(`
time to a first score        %v
time to a rank               %v
  of the liars' victim       %v
95%% of teams in one ranking  %.1f%% of the time
coverage of the reachable    %.1f%%, and %.1f%% in the last third
for each submission          %.2f tallies, and %.2f reports from each hospital`,
		f.first, f.ranked, f.victimRanked, 100*f.together, 100*f.reach, 100*f.reachAtLast, f.tallies, f.reports)
}
