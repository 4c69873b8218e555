package ledger_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Members 0 to 2 go back to backups, and fork the ledger. Member 3 has kept a checkpoint that member 0 signed in the lost history.
func TestNoHonestMemberGoesOnRecordAfterAFork(t *testing.T) {
	if bugtest.StillOpen(t, "L201") {
		return
	}
	c := lt.New(4)
	lost, note := c.Clone(), c.Present()
	lost.Block()
	c.Accept(c.NoteRestore(0, note), c.NoteRestore(1, note))
	signed := func(at *wire.Checkpoint) *wire.Statement {
		return &wire.Statement{Text: wire.Encode(at), Signature: checkpoint.Sign(c.Member(0), at)}
	}
	evidence := &wire.DoubleSigning{Member: 0, First: signed(lost.At), Second: signed(c.At)}
	c.Block(c.Entry("m3", &wire.Entry{Step: &wire.Entry_Expose{Expose: evidence}}))
	if lt.Must(c.View().Directory()).Lies != 0 {
		t.Error("a member that signed one checkpoint in each history is on record as a liar")
	}
}
