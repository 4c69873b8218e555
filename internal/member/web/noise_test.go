package web

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestPagesSayWhichKindAScoreIs(t *testing.T) {
	t.Parallel()
	m := newMember(t, busyLedger().Clone())
	m.says("/submissions/1", http.StatusOK, "Exact counts")
	m.says("/challenges/flu", http.StatusOK, "exact counts", "can read patients’ outcomes")
	m.says("/challenges/flu/about", http.StatusOK, "None: scores are exact counts")
	m.says("/teams/ada", http.StatusOK, "Exact counts")
}

// The noise here is larger than the counts, so many of them are negative.
func TestPagesWithNoiseShowNoImpossibleNumberOfPatients(t *testing.T) {
	t.Parallel()
	c := ledgertest.New(4)
	spec := c.NoisySpec("flu", 3, 600)
	spec.Targets[0].Bins, spec.RankBy = 4, "auroc"
	spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Column: "sex", Values: []string{"f", "m"}}}, 5
	c.Launch(spec, slices.Repeat([]uint64{120}, 5), "ada")
	m := newMember(t, c)
	impossible := regexp.MustCompile(`(^|\s)[-−][0-9,]+(\s|$)|NaN|Inf\b|([0-9]{3},){3}`)
	for i := range 12 {
		address := fmt.Sprint("/submissions/", c.Score("ada", "flu", fmt.Sprint(i)))
		m.says(address, http.StatusOK, "With noise, σ", "of the privacy budget spent", "The intervals include the noise", "The noise is large for so few records", "curves are left out")
		for n := range m.get(address, http.StatusOK).root.Descendants() {
			if attribute(n, "class") == "heat" && strings.Contains(textOf(n), "%") {
				t.Errorf("%s gives no sensitivity, and its matrix does: %s", address, textOf(n))
			}
			if reason := attribute(n, "title"); n.Data == "span" && textOf(n) == "–" && strings.Contains(reason, "divide") {
				t.Errorf("%s says of a figure that noise swamps: %s", address, reason)
			}
			if class := attribute(n, "class"); n.Data == "table" || class == "words" {
				if found := impossible.FindString(textOf(n)); found != "" {
					t.Errorf("%s shows %q in %q", address, found, textOf(n))
				}
			}
		}
	}
	m.says("/challenges/flu", http.StatusOK, "with noise of σ", "of the privacy budget spent")
	m.says("/challenges/flu/about", http.StatusOK, "for 3 teams with 600 scores each")
	m.says("/teams/ada", http.StatusOK, "With noise, σ")
	m.says("/", http.StatusOK, "with noise")
}
