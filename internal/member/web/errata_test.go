package web

import (
	"slices"
	"strings"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// F263
func TestATeamsPageHasTheErrataOfItsFigures(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	m.Launch(m.Spec("flu"), slices.Repeat([]uint64{10}, 5), "ada")
	m.Score("ada", "flu", "model")
	s := lt.Must(submissionOf(m.View(), 1))
	s.Score.Errata.Add(s.Spec.RankBy, "it would now be left out")
	team := lt.Must(teamNamed(m.View(), "ada"))
	for name, p := range map[string]*teamPage{
		"a submission": {Team: team, Submissions: []teamRow{{s, s}}},
		"a finalist":   {Team: team, Finals: []entry{{Entered: s, Finalist: s}}},
	} {
		var text strings.Builder
		if err := templates()["team"].ExecuteTemplate(&text, "content", p); err != nil || !strings.Contains(text.String(), "it would now be left out") {
			t.Errorf("%s: got the error %v, and:\n%s", name, err, &text)
		}
	}
}
