package ledger_test

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestASkipCountsOnlyInItsTurnAndFromAKeyThatMayAsk(t *testing.T) {
	c, id := lt.New(4), wire.Hash(nil)
	c.Launch(c.Spec("sepsis"), equalSets(5, 10), "ada")
	skip := func(author string, sequence uint64, subject *wire.Subject) []byte {
		return c.Entry(author, &wire.Entry{Sequence: sequence, Step: &wire.Entry_Skip{Skip: subject}})
	}
	first := skip("ada", 1, &wire.Subject{Id: id})
	c.Accept(first, skip(lt.Organiser, 1, &wire.Subject{Id: id, Organises: "sepsis"}))
	for flaw, entry := range map[string][]byte{
		"a replay":        first,
		"a gap":           skip("ada", 3, &wire.Subject{Id: id}),
		"no number":       skip("ada", 0, &wire.Subject{Id: id}),
		"no subject":      skip("ada", 1, new(wire.Subject)),
		"a stranger":      skip("eve", 1, &wire.Subject{Id: id, Organises: "sepsis"}),
		"the void number": skip("eve", ledger.NoSequence, &wire.Subject{Id: id}),
	} {
		if c.Block(entry).Verdicts[0] == nil {
			t.Errorf("%s counted", flaw)
		}
	}
	var flood [][]byte
	for sequence := range uint64(2000) {
		flood = append(flood, skip("ada", sequence+2, &wire.Subject{Id: id}))
	}
	if taken := len(c.Block(flood...).Block.Entries); taken < 1500 || taken*len(first) > 256<<10 {
		t.Errorf("a team had %d skips taken in a day", taken)
	}
}

// X1221
func TestAnApprovalJustAfterAnOutageHasItsWholeWeek(t *testing.T) {
	c, sixDaysMs := lt.New(4), (6 * 24 * time.Hour).Milliseconds()
	motion := c.HospitalMotion("new")
	c.ClockMs = c.At.TimeMs + sixDaysMs
	c.Accept(c.Approve(0, motion))
	for i, want := range []int{1, 1, 0} {
		c.BlockAt(c.At.TimeMs+sixDaysMs, c.NextProposer())
		if got := len(lt.Must(c.View().Ballot(ledger.MotionID(motion))).Approvals); got != want {
			t.Errorf("after %d days there are %d approvals", 6*i, got)
		}
	}
}
