package board

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// When a hospital stays away or returns, the ledger scores each team's best again over the new cohort.
// The board's first group stays whole meanwhile, and the new one takes over once it has nearly every team.

// enoughTeamsPercent is what a cohort must have of the teams to go first, if any has that many.
const enoughTeamsPercent = 95

// leader returns a score of the group that goes first. It is nil for a board that has only version 1's scores, which keeps its order, widest first.
// Pairs have no say in it.
func leader(spec *wire.ChallengeSpec, scores []*score.Score) *score.Score {
	scores = untilResult(scores)
	if !slices.ContainsFunc(scores, func(s *score.Score) bool { return s.FiguresVersion > 1 && !s.IsPair() }) {
		return nil
	}
	return leadOf(scores, time.Duration(form.LastingMs(spec))*time.Millisecond)
}

// Settled returns the board with the group of these hospitals first. They are what [ledger.View.SettledCohort] gives.
// Rows alone cannot show that a board has gone back to a cohort over which every team's best had a score already.
// A final keeps its order, and so does a board with no score of version 3, whose winner may have been announced.
func (b *Board) Settled(hospitals []string) *Board {
	if b.Final || b.lead == nil || len(hospitals) == 0 || isOver(b.lead, hospitals) {
		return b
	}
	i := slices.IndexFunc(b.Scores, func(s *score.Score) bool {
		return s.InferenceProved == b.lead.InferenceProved && isOver(s, hospitals) && !s.IsPair()
	})
	if i < 0 || !hasVersion3(b.Scores) {
		return b
	}
	settled := *b
	settled.lead = b.Scores[i]
	settled.Groups, settled.Replaced = arrange(b.spec, b.Scores, settled.lead)
	return &settled
}

func hasVersion3(scores []*score.Score) bool {
	return slices.ContainsFunc(scores, func(s *score.Score) bool { return s.FiguresVersion >= 3 })
}

func isOver(s *score.Score, hospitals []string) bool { return slices.Equal(s.Hospitals, hospitals) }

// untilResult leaves out the scores that were sealed after a closed challenge had its result, unless that has been opened again since.
func untilResult(scores []*score.Score) []*score.Score {
	if !slices.ContainsFunc(scores, func(s *score.Score) bool { return s.AfterResult }) {
		return scores
	}
	var lastOpen time.Time
	for _, s := range scores {
		if !s.AfterResult && s.Published.After(lastOpen) {
			lastOpen = s.Published
		}
	}
	return slices.DeleteFunc(slices.Clone(scores), func(s *score.Score) bool { return s.AfterResult && !s.Published.Before(lastOpen) })
}

// arrange ranks scores in their groups, without those that are replaced.
func arrange(spec *wire.ChallengeSpec, scores []*score.Score, lead *score.Score) ([]Group, []Replaced) {
	ranked, replaced := withoutReplaced(scores, lead)
	groups := Rank(ranked, spec.RankBy)
	if i := slices.IndexFunc(groups, func(g Group) bool { return isRankedWith(g.Scores[0].Score, lead) }); i > 0 {
		groups = slices.Concat(groups[i:i+1], groups[:i], groups[i+1:])
	}
	return groups, replaced
}

func isRankedWith(s, other *score.Score) bool {
	return other != nil && s.Records == other.Records && s.InferenceProved == other.InferenceProved && slices.Equal(s.Hospitals, other.Hospitals)
}

// A contender is the scores over one cohort, in the order of their dates, which need not be that of their rows.
type contender struct {
	scores []*score.Score
	teams  map[string]bool
}

// leadOf returns a score of the group that goes first: the widest that has enough teams, unless the board has moved on to another that has.
func leadOf(scores []*score.Score, lasting time.Duration) *score.Score {
	var contenders []contender
	proved := slices.ContainsFunc(scores, func(s *score.Score) bool { return s.InferenceProved && !s.IsPair() })
	teams, most := map[string]bool{}, 0
	for _, s := range slices.SortedStableFunc(slices.Values(scores), func(a, b *score.Score) int { return a.Published.Compare(b.Published) }) {
		if s.InferenceProved != proved || s.IsPair() {
			continue
		}
		i := slices.IndexFunc(contenders, func(c contender) bool { return isRankedWith(s, c.scores[0]) })
		if i < 0 {
			i, contenders = len(contenders), append(contenders, contender{teams: map[string]bool{}})
		}
		c := &contenders[i]
		c.scores, c.teams[s.Team], teams[s.Team] = append(c.scores, s), true, true
		most = max(most, len(c.teams))
	}
	contenders = slices.DeleteFunc(contenders, func(c contender) bool {
		// The ledger says how many teams it will never score over this cohort. They hold up no other's rank.
		dropouts := int(c.scores[len(c.scores)-1].Dropouts)
		return len(c.teams) < most && 100*len(c.teams) < enoughTeamsPercent*(len(teams)-dropouts)
	})
	slices.SortStableFunc(contenders, func(a, b contender) int { return cmp.Compare(b.scores[0].Records, a.scores[0].Records) })
	lead := contenders[0]
	for _, c := range contenders[1:] {
		if c.succeeds(lead, lasting) {
			lead = c
		}
	}
	return lead.scores[0]
}

// succeeds reports whether, since another cohort's last score, the ledger has scored again over this one, or scores over it have kept coming.
func (c contender) succeeds(other contender, lasting time.Duration) bool {
	end := other.scores[len(other.scores)-1].Published
	i := slices.IndexFunc(c.scores, func(s *score.Score) bool { return s.Published.After(end) })
	return i >= 0 && slices.ContainsFunc(c.scores[i:], func(s *score.Score) bool {
		return s.Rescores != 0 || s.Published.Sub(c.scores[i].Published) >= lasting
	})
}

// withoutReplaced goes by the cohort alone, so a later score with no fewer records takes an earlier one's place even if it is worse.
// It takes none out of the group that goes first, nor from version 3 an unproved one over the same hospitals.
func withoutReplaced(scores []*score.Score, lead *score.Score) (ranked []*score.Score, replaced []Replaced) {
	again := map[uint64][]*score.Score{} // by the first
	for _, s := range scores {
		if s.Rescores != 0 {
			again[s.Rescores] = append(again[s.Rescores], s)
		}
	}
	replaced = []Replaced{}
	keepsUnproved := lead != nil && hasVersion3(scores)
	for _, s := range scores {
		var by uint64
		for _, other := range again[cmp.Or(s.Rescores, s.Tally)] {
			if other.Tally > s.Tally && other.Records >= s.Records {
				by = other.Tally
			}
		}
		isKept := isRankedWith(s, lead) || (keepsUnproved && isOver(s, lead.Hospitals))
		if by != 0 && !isKept {
			replaced = append(replaced, Replaced{by, s})
		} else {
			ranked = append(ranked, s)
		}
	}
	return ranked, replaced
}

// Merit returns an integer that is greater for a score that a board puts higher, to about fifteen digits.
func Merit(s *score.Score, by string) int64 {
	r := unplaced(s, metrics.Find(by), by)
	merit := int64(math.Float64bits(math.Abs(r.merit)) >> 3) // the bits of a positive number rise with it
	if r.merit < 0 {
		merit = -merit
	}
	if r.tier() > metrics.Unclear || r.summed != nil { // those all have one baseline on a board
		merit += 1 << 62
	}
	return merit
}
