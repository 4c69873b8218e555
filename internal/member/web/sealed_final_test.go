package web

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestPagesFollowASealedFinalFromEntryToRank(t *testing.T) {
	t.Parallel()
	m := newMember(t, ledgertest.New(1))
	spec := m.NoisySpec("flu", 20, 0)
	spec.ClosesMs, spec.FinalPatienceMs, spec.SealedFinal, spec.NoBoard = m.At.TimeMs+3_600_000, spec.StallMs, true, true
	m.Launch(spec, slices.Repeat([]uint64{10}, 5), "ada", "bob")
	m.Save("ada", "flu", "draft")
	m.Save("ada", "flu", "latest")
	m.Save("bob", "flu", "only")
	m.says("/challenges/flu", http.StatusOK, "The final starts at the close", "submissions are only saved", "2 teams so far")
	m.says("/challenges/flu/about", http.StatusOK, "Saved, and not scored before the close", "shared equally among the finalists")
	m.says("/submissions/1", http.StatusOK, "It does not count in the final: submission 2 does")
	m.says("/submissions/2", http.StatusOK, "It counts in the final, as the team's latest single model, and is scored there at the close, on 2030-03-01")
	m.says("/teams/ada", http.StatusOK, "Submission 2 is the team’s entry for the final of flu", "Entered")

	m.BlockAt(spec.ClosesMs, m.NextProposer())
	finalists := ledgertest.Must(m.View().Final("flu")).Tallies
	m.Collect(finalists[0])
	m.says("/challenges/flu", http.StatusOK, "Hospitals have sent 5 of 10 reports")
	m.Collect(finalists[1])
	m.Publish(finalists[0])
	m.Publish(finalists[1])
	m.says("/submissions/2", http.StatusOK, fmt.Sprint("It is in the final, as number ", finalists[0]))
	m.says(fmt.Sprint("/submissions/", finalists[0]), http.StatusOK, "flu, final")
	rows := m.get("/challenges/flu", http.StatusOK).rows()
	if len(rows) != 2 || rows[0][0] != '1' || (rows[1][0] != '1' && rows[1][0] != '2') {
		t.Errorf("the final has the rows %q", rows)
	}
}
