package hospitalcmd

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// F263
func TestOwnResultsAreWrittenWithTheirErrata(t *testing.T) {
	var text strings.Builder
	result := score.Result{Comparison: new(metrics.Comparison)}
	writeOwnResults(&text, "north", []*hospital.OwnResult{{Tally: 6, Result: result}, {Tally: 7, Result: result, Erratum: "It claims too much."}})
	if got := text.String(); !strings.Contains(got, "Submission 7: It claims too much.") || strings.Contains(got, "Submission 6") {
		t.Errorf("got:\n%s", got)
	}
}
