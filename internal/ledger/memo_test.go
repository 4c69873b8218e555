package ledger_test

import (
	"bytes"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// K2.
func TestTheLedgerKeepsAHospitalsLastMemo(t *testing.T) {
	c, name, memo := lt.New(4), lt.HospitalName(0), bytes.Repeat([]byte{7}, ledger.MemoBytes)
	c.Pass(c.HospitalMotion(name))
	carrying := func(memo []byte) []byte {
		return c.Entry(name, &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: c.At.Height, Memo: memo}}})
	}
	has := func(want []byte) {
		t.Helper()
		if got := lt.Must(c.View().Hospital(name)).Memo; !bytes.Equal(got, want) {
			t.Errorf("it has %x", got)
		}
	}
	has(nil)
	stale := carrying(make([]byte, ledger.MemoBytes))
	c.Accept(carrying(memo))
	c.Accept(carrying(nil))
	c.Block(stale, carrying(append(memo, 7)))
	has(memo)
}
