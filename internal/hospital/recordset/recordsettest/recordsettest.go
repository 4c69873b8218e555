// Package recordsettest makes small sets of records for tests.
package recordsettest

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// Of returns a challenge's set with these rows, each a feature and a label.
func Of(t *testing.T, challenge string, rows ...string) *recordset.Set {
	t.Helper()
	path := ht.WriteFile(t, "records.csv", "x,y\n"+strings.Join(rows, "\n")+"\n")
	return lt.Must(Loader(ht.Key).Load(t.Context(), path, form.TestPanel(challenge), ht.Spec(challenge)))
}

func Loader(key *identity.Key) recordset.Loader {
	return recordset.NewLoader(key, ht.Consortium, 1, os.TempDir(), new(atomic.Int64))
}
