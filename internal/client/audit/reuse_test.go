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
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Each case follows an honest history with a write that broken rules might make.
func TestRecordTakesChallengesOnTheSameRecordsTogether(t *testing.T) {
	c := ledgertest.New(1)
	first, later := c.NoisySpec("sepsis", 3, 20), c.NoisySpec("stay", 3, 20)
	first.Noise.LeftPerMille, later.Noise.LeftPerMille, later.SameRecordsAs = 500, 500, "sepsis"
	for _, spec := range []*wire.ChallengeSpec{first, later} {
		c.Launch(spec, slices.Repeat([]uint64{10}, 6), "ada")
		c.Pretend("ada", spec.Name, "model")
	}
	challenge, panel := ledgertest.Must(c.View().Challenge("stay")), ledgertest.Must(c.View().Panel("stay/test"))
	for _, test := range []struct {
		key            string
		value          proto.Message
		check, finding string
	}{
		{"challenge/stay", challenge, "reuse", ""},
		{"challenge/stay", challenge, "subtraction", ""},
		{"tally/2", changed(c.Tally(2), func(t *wire.Tally) { t.Seal.Cohort = t.Seal.Cohort[:5] }), "subtraction", "covers only [h5]"},
		{"challenge/stay", changed(challenge, func(c *wire.Challenge) { c.Spec.Noise = nil }), "reuse", "other noise"},
		{"challenge/stay", changed(challenge, func(c *wire.Challenge) { c.Spec.Noise.LeftPerMille-- }), "reuse", "more of the privacy budget"},
		{"panel/stay/test", changed(panel, func(p *wire.Panel) { p.Seats[2].Records-- }), "reuse", "h2 has 9 records"},
		{"tally/3", changed(c.Tally(2), func(t *wire.Tally) { t.Number, t.Seal, t.Reserved = 3, nil, first.Noise.Budget/2 }), "noise", "more than its privacy budget"},
	} {
		record := observed(c)
		ledgertest.Must(0, record.Observe(c.At, []merkle.Write{{Key: []byte(merkletree.ValuePrefix + test.key), Value: wire.Encode(test.value)}}))
		checks := record.Check()
		findings := checks[slices.IndexFunc(checks, func(c audit.Check) bool { return c.Name == test.check })].Findings
		if (len(findings) == 0) != (test.finding == "") || !strings.Contains(fmt.Sprint(findings), test.finding) {
			t.Errorf("%s: the findings are %q, want %q", test.key, findings, test.finding)
		}
	}
}

// observed returns the record of a consortium's whole history.
func observed(c *ledgertest.Consortium) *audit.Record {
	record, store, outcome := audit.NewRecord(), new(merkletree.Memory), ledgertest.Must(ledger.Genesis(c.Trust))
	for _, block := range c.Blocks {
		ledgertest.Must(0, record.Observe(outcome.Checkpoint, outcome.Writes))
		store.Apply(outcome.Writes)
		outcome = ledgertest.Must(ledger.Apply(store, outcome.Checkpoint, block))
	}
	ledgertest.Must(0, record.Observe(outcome.Checkpoint, outcome.Writes))
	return record
}
