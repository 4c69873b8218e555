package audit_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client/audit"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Each case follows an honest history with a write that broken rules might make. In that history ada has used both her scores.
func TestRecordHoldsScoresToTheirBudget(t *testing.T) {
	c := ledgertest.New(1)
	c.Launch(c.NoisySpec("sepsis", 300, 2), slices.Repeat([]uint64{10}, 5), "ada")
	c.Score("ada", "sepsis", "first")
	c.Save("ada", "sepsis", "second")
	challenge, account := ledgertest.Must(c.View().Challenge("sepsis")), ledgertest.Must(c.View().Account("sepsis/test"))
	for _, test := range []struct {
		key     string
		value   proto.Message
		finding string
	}{
		{"account/sepsis/test", account, ""},
		{"account/sepsis/test", changed(account, func(a *wire.Account) { a.Spent-- }), "is not the sum over its tallies"},
		{"tally/1", changed(c.Tally(1), func(t *wire.Tally) { t.Seal.Cost-- }), "was not charged"},
		{"tally/2", changed(c.Tally(2), func(t *wire.Tally) { t.NoiseWidth = 0 }), "lacks the noise"},
		{"tally/2", changed(c.Tally(2), func(t *wire.Tally) { t.Reserved = challenge.Spec.Noise.Budget }), "more than its privacy budget"},
		{"tally/3", changed(c.Tally(2), func(t *wire.Tally) { t.Number = 3 }), "submission number 3 of ada"},
		{"challenge/sepsis", changed(challenge, func(c *wire.Challenge) { c.Teams = 301 }), "more teams"},
		{"challenge/sepsis", changed(challenge, func(c *wire.Challenge) { c.Spec.Noise.Budget /= 100 }), "than one score may"},
	} {
		record := observed(c)
		ledgertest.Must(0, record.Observe(c.At, []merkle.Write{{Key: []byte(merkletree.ValuePrefix + test.key), Value: wire.Encode(test.value)}}))
		checks := record.Check()
		findings := checks[slices.IndexFunc(checks, func(c audit.Check) bool { return c.Name == "noise" })].Findings
		if (len(findings) == 0) != (test.finding == "") || !strings.Contains(fmt.Sprint(findings), test.finding) {
			t.Errorf("%s: the findings are %q, want %q", test.key, findings, test.finding)
		}
	}
}

func TestRecordHoldsASealedFinalToItsTerms(t *testing.T) {
	c := ledgertest.New(1)
	spec := c.NoisySpec("sepsis", 30, 0)
	spec.ClosesMs, spec.FinalPatienceMs, spec.SealedFinal, spec.NoBoard = c.At.TimeMs+60_000, spec.StallMs, true, true
	c.Launch(spec, slices.Repeat([]uint64{10}, 5), "ada", "bob")
	c.Save("ada", "sepsis", "only")
	c.Save("bob", "sepsis", "only")
	c.BlockAt(spec.ClosesMs, 0)
	c.Collect(3)
	c.Collect(4)
	narrower := changed(c.Tally(3), func(t *wire.Tally) { t.NoiseWidth -= 100; t.Seal.Cost = form.SealCost(spec, t, 5) })
	for _, test := range []struct {
		tally          *wire.Tally
		check, finding string
	}{
		{c.Tally(3), "noise", ""},
		{changed(c.Tally(3), func(t *wire.Tally) { t.Seal.Cost-- }), "noise", "was not charged"},
		{narrower, "noise", "more than an equal share"},
		{changed(c.Tally(1), func(t *wire.Tally) { t.ForFinal = false }), "finals", "only in the final"},
		{changed(c.Tally(1), func(t *wire.Tally) { t.Seal = c.Tally(3).Seal }), "finals", "only in the final"},
	} {
		record := observed(c)
		ledgertest.Must(0, record.Observe(c.At, []merkle.Write{{Key: fmt.Append(nil, merkletree.ValuePrefix, "tally/", test.tally.Number), Value: wire.Encode(test.tally)}}))
		checks := record.Check()
		findings := checks[slices.IndexFunc(checks, func(c audit.Check) bool { return c.Name == test.check })].Findings
		if (len(findings) == 0) != (test.finding == "") || !strings.Contains(fmt.Sprint(findings), test.finding) {
			t.Errorf("the findings are %q, want %q", findings, test.finding)
		}
	}
}
