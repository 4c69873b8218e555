package enrolment

import (
	"strings"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// withDoubles judges a new set in which so many of 200 patients have a second row under another id.
func withDoubles(t *testing.T, n int) error {
	file := patients("a", 0) + strings.Join(strings.Split(patients("b", 0), "\n")[1:n+1], "\n")
	st := &standing{set: lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", file), form.TestPanel("sepsis"), ht.Spec("sepsis")))}
	judge([]*standing{st})
	return st.problem
}

// K9.
func TestATableThatWasExportedTwiceIsRefused(t *testing.T) {
	ht.WantError(t, withDoubles(t, 0), errUnenrolled.Error())
	ht.WantError(t, withDoubles(t, 200), "400 records")
}
