//go:build unported

package hospital

import (
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The rule against subtraction: "a hospital refuses to enrol the same records twice". Many exports number their rows afresh.
// "hospital run" writes its warning to the log, and enrols the set all the same, which cannot be taken back once the challenge is open.
func TestTheSamePatientsUnderNewIDsAreRefused(t *testing.T) {
	if bugtest.StillOpen(t, "P5") {
		return
	}
	export := func(name string) *standing {
		file := "id,x,y\n"
		for i := range 1000 {
			file += fmt.Sprintf("%s%d,%d,well\n", name, i, i)
		}
		path := writeFile(t, name+".csv", file)
		set := must(loadRecordSet(t.Context(), path, ledger.TestPanel(name), testSpec(name), testKey, testConsortium, 1))
		return &standing{set: set, open: true, listing: listing{path: path}}
	}
	first, second := export("first"), export("second")
	first.enrolment = &wire.Enrolment{Commitment: first.set.commitment}
	judge([]*standing{first, second})
	if second.problem == errUnenrolled {
		t.Error("a set whose 1,000 records are all in another, under other ids, is about to be enrolled")
	}
}
