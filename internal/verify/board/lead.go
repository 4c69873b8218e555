package board

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// Settled returns the board with the group of these hospitals first, which the ledger names. [Board.With] keeps it so. A final has only one cohort.
func (b *Board) Settled(hospitals []string) *Board {
	if b.Final || slices.Equal(hospitals, b.settled) {
		return b
	}
	settled := *b
	settled.settled = hospitals
	// As a rule it is the widest, and nothing over it has been replaced.
	isReplaced := func(r Replaced) bool { return isOver(r.Score, hospitals) }
	if len(b.Groups) == 0 || b.settled != nil || !slices.Equal(b.Groups[0].Hospitals, hospitals) || slices.ContainsFunc(b.Replaced, isReplaced) {
		settled.arrange()
	}
	return &settled
}

// leader returns a score of the group over some hospitals that goes first, or nil if they have none. It is proved if any model's score is.
func leader(scores []*score.Score, hospitals []string) *score.Score {
	proved := slices.ContainsFunc(scores, func(s *score.Score) bool { return s.InferenceProved && !s.IsPair() })
	for _, s := range scores {
		if s.InferenceProved == proved && !s.IsPair() && isOver(s, hospitals) {
			return s
		}
	}
	return nil
}

func hasVersion3(scores []*score.Score) bool {
	return slices.ContainsFunc(scores, func(s *score.Score) bool { return s.FiguresVersion >= 3 })
}

func isOver(s *score.Score, hospitals []string) bool { return slices.Equal(s.Hospitals, hospitals) }

// arrange ranks the scores in their groups, without those that are replaced.
func (b *Board) arrange() {
	lead := leader(b.Scores, b.settled)
	ranked, replaced := withoutReplaced(b.Scores, lead)
	groups := Rank(ranked, b.RankBy)
	if i := slices.IndexFunc(groups, func(g Group) bool { return isRankedWith(g.Scores[0].Score, lead) }); i > 0 {
		groups = slices.Concat(groups[i:i+1], groups[:i], groups[i+1:])
	}
	b.Groups, b.Replaced = groups, replaced
}

func isRankedWith(s, other *score.Score) bool {
	return other != nil && s.Records == other.Records && s.InferenceProved == other.InferenceProved && slices.Equal(s.Hospitals, other.Hospitals)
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
