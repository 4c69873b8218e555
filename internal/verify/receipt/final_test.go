package receipt_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// Ada sends tally 1 to the final as tally 4, and Bob tally 3 as tally 5. The challenge has subgroups.
func TestTheReceiptsOfAFinal(t *testing.T) {
	c := ledgertest.New(4)
	spec := c.Spec("sepsis")
	spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+60_000, spec.StallMs
	spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Column: "sex", Values: []string{"f", "m"}}}, 4
	c.Launch(spec, slices.Repeat([]uint64{10}, 6), "ada", "bob")
	c.Accept(c.Choose("ada", c.Score("ada", "sepsis", "first"), 1))
	c.Pretend("ada", "sepsis", "second")
	c.Pretend("bob", "sepsis", "third")
	c.BlockAt(spec.ClosesMs, 0)
	c.Collect(4)
	c.Collect(5)
	c.Publish(4)

	proved, err := receipt.NewVerifier(c.Trust).Verify(wire.Encode(c.Receipt(4)))
	if err != nil {
		t.Fatal(err)
	}
	if s := proved.Score; !s.Final || s.Entered != 1 || s.Subgroups[0].Records != 36 || s.Subgroups[1].Records != 24 {
		t.Errorf("proved %+v", s)
	}

	for name, test := range map[string]struct {
		tally uint64
		forge func(consortium)
	}{
		"a submission after the close":     {1, forgeTally(func(_ consortium, t *wire.Tally) { t.Saved.TimeMs = spec.ClosesMs })},
		"a public score passed as a final": {1, forgeTally(func(_ consortium, t *wire.Tally) { t.Entered = 1 })},
		"a final passed as a public score": {4, forge("tally/4", func(t *wire.Tally) { t.Entered = 0 })},
		"a final before the close":         {4, forge("tally/4", func(t *wire.Tally) { t.Saved.TimeMs-- })},
		"not the team's choice":            {4, forge("team/ada", func(t *wire.Team) { t.Entrants[0].Chosen = 0 })},
		"in another team's place":          {4, forge("final/sepsis", func(f *wire.Final) { slices.Reverse(f.Teams) })},
		"a cohort of its own":              {4, forge("final/sepsis", func(f *wire.Final) { f.Cohort = f.Cohort[:5] })},
	} {
		forged := c.Clone()
		test.forge(forged)
		if step, err := failedStep(receipt.NewVerifier(c.Trust), wire.Encode(forged.Receipt(test.tally))); step != "submission" {
			t.Errorf("%s: %v", name, err)
		}
	}
}
