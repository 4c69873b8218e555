package teamcmd

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
)

// F411. Only the members set a finalist aside.
func TestAFinalistThatTheRulesDroppedIsNotShownAsSetAside(t *testing.T) {
	f := &finalInfo{Phase: ledger.Closed, Cohort: []string{"h0"}, Published: 1, Finalists: []finalist{{Tally: 4}, {Tally: 5}, {Tally: 6}}}
	f.takeStages([]ledger.Stage{ledger.Published, ledger.Dropped, ledger.SetAside})
	var text strings.Builder
	f.write(&text)
	for _, want := range []string{"1 of 1 scores are published; 1 set aside; 1 dropped\n", "4\n", "5, which was dropped\n", "6, which was set aside\n"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("it lacks %q:\n%s", want, &text)
		}
	}
}
