package board

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// P660: a pair took the ranks of weak models, stood for its team, and put its own group first.
func TestAPairChangesNothingElseOnABoard(t *testing.T) {
	spec := &wire.ChallengeSpec{
		Targets: []*wire.Target{target.Numbered(2, 4)}, RankBy: "accuracy", MinHospitals: 5, Noise: &wire.Noise{Budget: 1e9, Delta: 1e-6, Teams: 3, ScoresPerTeam: 10},
	}
	panel, width := &wire.Panel{Seats: []*wire.Seat{{Hospital: "h0", Records: 20_000}}}, form.SizeNoise(spec, 1).Width
	scoreOf := func(team string, version uint32, bins *wire.Bins, right uint64, isProved bool) *score.Score {
		row := &wire.Row{Team: team, Figures: version, Cohort: []uint32{0}, Bins: bins, NoiseWidth: uint32(width)}
		for _, count := range []uint64{right, 0, 0, 10_000 - right, 10_000 - right, 0, 0, right} {
			row.Counts = append(row.Counts, width.Mean()+count)
		}
		for _, own := range lt.Must(form.LayoutWith(spec, bins)).SumWidths(width) {
			row.Counts = append(row.Counts, own.Mean())
		}
		s := lt.Must(score.Of(spec, panel, row))
		s.InferenceProved = isProved
		return s
	}
	top := func(b *Board) (words string) {
		for _, s := range b.Groups[0].Scores {
			if s.Rank > 0 || s.IsTeamsBest {
				words += fmt.Sprintf("%s %d %d; ", s.Team, s.Rank, s.TeamRank)
			}
		}
		return words
	}
	bins := binning.Between(0.25, 0.5, 0.75)
	for _, version := range []uint32{1, 2} {
		for _, isProved := range []bool{true, false} {
			models := []*score.Score{scoreOf("ada", version, bins, 9000, isProved), scoreOf("bob", version, bins, 2000, isProved)}
			pairs, want := []*score.Score{scoreOf("cat", 2, &wire.Bins{Edges: bins.Edges, Risks: bins.Risks, Pair: true, Second: bins}, 9500, true)}, top(New(spec, models, false))
			for _, b := range []*Board{New(spec, append(models, pairs...), false), New(spec, models, false).With(spec, pairs), New(spec, pairs, false).With(spec, models)} {
				if got := top(b); got != want || want != "ada 1 1; bob 2 2; " {
					t.Errorf("version %d, proved %v: the board begins %q, and without the pair %q", version, isProved, got, want)
				}
			}
		}
	}
}

// A1: a pair has no tables, and a board of several labels has a column for each.
func TestEveryKindOfRowFillsEveryColumnOfTheCSV(t *testing.T) {
	for _, labels := range []int{1, 2, 3} {
		for _, groupings := range [][]*wire.Grouping{nil, {{Column: "sex", Values: []string{"f", "m"}}}} {
			for _, noise := range []*wire.Noise{nil, {Budget: 1e9, Delta: 1e-6, Teams: 3, ScoresPerTeam: 10}} {
				spec := &wire.ChallengeSpec{RankBy: "accuracy", MinHospitals: 5, Groupings: groupings, MinSubgroupRecords: uint32(len(groupings)), Noise: noise}
				for i := range labels {
					spec.Targets = append(spec.Targets, target.Classification(fmt.Sprint("label", i), "no", "yes")...)
				}
				var file bytes.Buffer
				lt.Must(0, New(spec, []*score.Score{evenScore(spec, nil), evenScore(spec, &wire.Bins{Pair: true})}, false).WriteCSV(&file))
				lines, err := csv.NewReader(&file).ReadAll() // which wants as many cells in each as in the header
				if err != nil || len(lines) != 3 || lines[1][4] != "0.5" || lines[2][4] != "" {
					t.Errorf("%d labels, %d groupings, noise %v: %v, in %q", labels, len(groupings), noise, err, lines)
				}
			}
		}
	}
}

// evenScore has as many records in each cell of each table.
func evenScore(spec *wire.ChallengeSpec, bins *wire.Bins) *score.Score {
	layout := lt.Must(form.LayoutWith(spec, bins))
	row := &wire.Row{Team: "ada", Figures: version.Figures.Newest(), Cohort: []uint32{0}, Bins: bins}
	row.Counts = slices.Repeat([]uint64{100_000}, layout.Decrypted())
	if spec.Noise != nil {
		width := form.SizeNoise(spec, 1).Width
		row.NoiseWidth = uint32(width)
		row.Counts = nil
		for _, own := range layout.NoiseWidths(layout.Width(row.NoiseWidth)) {
			row.Counts = append(row.Counts, 100_000+own.Mean())
		}
	}
	return lt.Must(score.Of(spec, &wire.Panel{Seats: []*wire.Seat{{Hospital: "h0", Records: uint64(100_000 * len(row.Counts) / len(spec.Targets))}}}, row))
}
