package ledger_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The signer's clock is a year fast, and someone keeps its approval for a month.
func TestARequestThatWasRefusedStaysVoidWhateverItsExpiry(t *testing.T) {
	const dayMs = 24 * 3_600_000
	for _, wasRefused := range []bool{false, true} {
		c := lt.New(4)
		c.ClockMs = c.At.TimeMs + 365*dayMs
		signed := lt.Must(wire.Decode[wire.Signed](c.Approve(0, c.HospitalMotion("new"))))
		entry := lt.Must(wire.Decode[wire.Entry](signed.Payload))
		entry.Sequence = 1
		if wasRefused { // a client says so only after this
			c.Accept(c.Entry("m0", &wire.Entry{Sequence: 1, Step: &wire.Entry_Skip{Skip: ledger.SubjectOf(entry)}}))
		}
		verdict := c.BlockAt(c.At.TimeMs+30*dayMs, c.NextProposer(), c.Entry("m0", entry)).Verdicts[0]
		if (verdict != nil) != wasRefused {
			t.Errorf("it was refused: %t; and a month later it gives: %v", wasRefused, verdict)
		}
	}
}
