package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAnAllowanceIsWhatTheLedgerThenSaves(t *testing.T) {
	renounce := func(party string) func(*lt.Consortium) {
		return func(c *lt.Consortium) {
			c.Accept(c.Entry(party, &wire.Entry{Step: &wire.Entry_Renounce{Renounce: new(wire.Empty)}}))
		}
	}
	for name, k := range map[string]struct {
		scores uint32
		team   string
		then   func(*lt.Consortium)
		left   int
		words  string
	}{
		"the quota":          {30, "ada", nil, 19, "19 of 20 submissions left until"},
		"the budget":         {3, "ada", nil, 2, "2 of 3 submissions left, with no reset"},
		"all used":           {1, "ada", nil, 0, "0 of 1 submissions left, with no reset"},
		"a revoked key":      {3, "ada", renounce("ada"), 0, "has been revoked"},
		"a revoked hospital": {3, "ada", renounce("h0"), 0, "no score can come"},
		"no approval": {3, "bob", func(c *lt.Consortium) {
			consent := &wire.Consent{Panel: form.TestPanel("flu"), Revision: 1, Policy: &wire.Policy{RequiresApproval: true}}
			c.Accept(c.Entry("h0", &wire.Entry{Step: &wire.Entry_Consent{Consent: consent}}))
		}, 0, "needs the approval of the hospital h0"},
	} {
		t.Run(name, func(t *testing.T) {
			c := lt.New(4)
			c.Launch(c.NoisySpec("flu", 4, k.scores), slices.Repeat([]uint64{10}, 5), "ada", "bob")
			c.Pretend("ada", "flu", "first")
			if k.then != nil {
				k.then(c)
			}
			day := ledger.Day(c.At.TimeMs)
			if a := lt.Must(c.View().Allowance(k.team, "flu", day)); a.Left != k.left || !strings.Contains(a.Words, k.words) {
				t.Fatalf("it is %+v", a)
			}
			for i := range k.left {
				c.Save(k.team, "flu", fmt.Sprint(i))
			}
			if _, err := c.View().CheckSubmission(c.Submission(k.team, "flu", "one more", day)); err == nil {
				t.Error("one more is allowed")
			}
		})
	}
}
