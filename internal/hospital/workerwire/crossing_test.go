package workerwire

import (
	"bytes"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/host/crossingtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// Training and signing stay on the node, and only a check of a report needs the sharings. A step's finalists go once, with its admission.
func TestNoFieldIsLostBetweenProcesses(t *testing.T) {
	crossingtest.Check(t, func(sent *form.Form) *form.Form {
		sent.Key = tallytest.New(4, 3).Key
		arrived := lt.Must(FormOf(sent).Parse())
		if !bytes.Equal(arrived.Key.Bytes(), sent.Key.Bytes()) {
			t.Error("another key arrives")
		}
		return &arrived
	}, "Key", "Job", "Sharings", "Generation", "Finalists")
}
