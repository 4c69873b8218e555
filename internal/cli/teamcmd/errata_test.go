package teamcmd

import (
	"io"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// On the grid, this model is never wrong. Against the exact truths, it could be off by 5 on every record.
func TestAnOlderScoreIsWrittenWithItsErrata(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{{Grid: []float32{0, 10}, Bins: 2}}, RankBy: "mae"}
	row := &wire.Row{Figures: 2, Cohort: []uint32{0}, Bins: binning.Between(5), Counts: []uint64{500, 0, 0, 500}}
	row.Bins.Risks = []float32{0, 10}
	s := lt.Must(score.Of(spec, &wire.Panel{Seats: []*wire.Seat{{Records: 1000}}}, row))
	b := board.New(spec, []*score.Score{s}, false)
	for name, write := range map[string]func(io.Writer){
		"the score": func(w io.Writer) { writeScore(w, s) },
		"its board": func(w io.Writer) { writeLeaderboard(w, b, "") },
		"the CSV":   func(w io.Writer) { b.WriteCSV(w) },
	} {
		var text strings.Builder
		write(&text)
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), "its interval would now be 0.0000 to 5.0000") {
			t.Errorf("%s is:\n%s", name, &text)
		}
	}
}
