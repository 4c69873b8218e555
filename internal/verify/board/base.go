package board

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// Base is the cohort on which the ledger says that a board ranks its teams. A final has none, since all its scores have one cohort.
type Base struct {
	Epoch     uint32   `json:"epoch"`
	Hospitals []string `json:"hospitals"`
	Records   uint64   `json:"records"`
	// Tolerance is by how many records a score can differ from it, and still be ranked there.
	Tolerance uint64 `json:"tolerance"`
	// IsResult means that the challenge has closed, and that nothing more will be scored for its ranking.
	IsResult bool `json:"is_result"`
	// MayLackTeams marks a result that came before every team's best could be scored for it.
	MayLackTeams bool `json:"may_lack_teams,omitempty"`

	named *wire.Base
	panel *wire.Panel
}

// BaseOf returns that of a challenge's board, which is zero until the ledger has named one.
func BaseOf(v *state.View, challenge string) (Base, error) {
	epochs, err := v.EpochsOf(challenge)
	if epochs.GetRanked() == nil {
		return Base{}, err
	}
	panel, err := v.Panel(form.TestPanel(challenge))
	if err != nil {
		return Base{}, err
	}
	return newBase(panel, epochs), nil
}

func newBase(panel *wire.Panel, epochs *wire.Epochs) Base {
	named := epochs.Ranked
	b := Base{Epoch: named.Epoch, Tolerance: named.Tolerance, IsResult: epochs.Result, MayLackTeams: epochs.Result && epochs.Behind > 0, named: named, panel: panel}
	for _, seat := range named.Seats {
		b.Hospitals, b.Records = append(b.Hospitals, panel.Seats[seat].Hospital), b.Records+panel.Seats[seat].Records
	}
	return b
}

// Equal reports whether two bases are the same.
func (b Base) Equal(other Base) bool {
	return proto.Equal(b.named, other.named) && b.IsResult == other.IsResult && b.MayLackTeams == other.MayLackTeams && len(b.panel.GetSeats()) == len(other.panel.GetSeats())
}

// seatsOf relies on a score naming its hospitals in the order of their seats.
func (b Base) seatsOf(s *score.Score) (seats []uint32) {
	for seat, sits := range b.panel.GetSeats() {
		if len(seats) < len(s.Hospitals) && s.Hospitals[len(seats)] == sits.Hospital {
			seats = append(seats, uint32(seat))
		}
	}
	return seats
}

// Ranks reports whether a score is near enough to the base to be ranked there.
func (b Base) Ranks(s *score.Score) bool {
	seats := b.seatsOf(s)
	return len(seats) == len(s.Hospitals) && state.Ranks(b.panel, b.named, seats)
}

// Gap is how a score that a base ranks differs from it.
type Gap struct {
	LacksRecords uint64 `json:"lacks_records,omitempty"`
	// OtherRecords are at hospitals outside the base, which only a score of another epoch can have.
	OtherRecords uint64 `json:"other_records,omitempty"`
}

// GapOf returns that of a score, which is zero if the base does not rank it.
func (b Base) GapOf(s *score.Score) (gap Gap) {
	if b.Tolerance > 0 && b.Ranks(s) {
		gap.LacksRecords, gap.OtherRecords = state.Difference(b.panel, b.named, b.seatsOf(s))
	}
	return gap
}

func (g Gap) size() uint64 { return g.LacksRecords + g.OtherRecords }

// Describe returns a gap in words that follow "it", or "" if there is none. Shares are rounded up, so that none shows as 0.
func (b Base) Describe(gap Gap) string {
	percent := func(records uint64) float64 { return math.Ceil(1000*float64(records)/float64(b.Records)) / 10 }
	var words []string
	if gap.LacksRecords > 0 {
		words = append(words, fmt.Sprintf("lacks %.1f%% of the board's records", percent(gap.LacksRecords)))
	}
	if gap.OtherRecords > 0 {
		words = append(words, fmt.Sprintf("has %.1f%% more from other hospitals", percent(gap.OtherRecords)))
	}
	return strings.Join(words, ", and ")
}

// On returns the board ranked on a base. [Board.With] keeps it so.
func (b *Board) On(base Base) *Board {
	if b.Final || base.Equal(b.Base) {
		return b
	}
	on := *b
	on.Base = base
	on.arrange()
	return &on
}

// arrange ranks the scores in their groups, without those that are replaced.
func (b *Board) arrange() {
	tries := map[uint64][]*score.Score{} // of each submission, by its first tally
	for _, s := range b.Scores {
		first := cmp.Or(s.Rescores, s.Tally)
		tries[first] = append(tries[first], s)
	}
	var ranked []*score.Score
	b.Replaced = []Replaced{}
	for _, s := range b.Scores {
		if by := b.Base.inPlaceOf(s, tries[cmp.Or(s.Rescores, s.Tally)]); by.Tally != s.Tally {
			b.Replaced = append(b.Replaced, Replaced{by.Tally, s})
		} else {
			ranked = append(ranked, s)
		}
	}
	b.Groups = b.Base.rank(ranked, b.RankBy)
}

// inPlaceOf returns the one of a submission's scores that takes the place of s, or s itself. It goes by the cohorts alone, so that may be a worse one.
// On the base it is the one that differs least. Elsewhere it is the last, unless that has fewer records.
func (b Base) inPlaceOf(s *score.Score, tries []*score.Score) *score.Score {
	if len(tries) > 1 && b.Ranks(s) {
		return slices.MinFunc(slices.DeleteFunc(slices.Clone(tries), func(other *score.Score) bool { return !b.Ranks(other) }), func(x, y *score.Score) int {
			return cmp.Or(cmp.Compare(b.GapOf(x).size(), b.GapOf(y).size()), cmp.Compare(x.Tally, y.Tally))
		})
	}
	for _, later := range slices.Backward(tries) {
		if later.Tally > s.Tally && later.Records >= s.Records {
			return later
		}
	}
	return s
}
