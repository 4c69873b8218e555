package e2e

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/ledger"
)

// The hospitals underrate costly models, as they would through a hole in the cost model that nobody knows of.
// Each model is slow only on records with one trait. The width that overruns on just those depends on the processor.
func TestAnOverrunTellsNobodyWhichHospitalHasATrait(t *testing.T) {
	if bugtest.StillOpen(t, "Q58") {
		return
	}
	k := traitTask(100_000)
	c := startRogues(t, setup{tasks: []*task{k}})
	c.tell(rogue.Underrate, c.Hospitals...)
	for trait, width := range []int{512, 1024, 2048} {
		claims := c.claimsOn(k, c.submitAs(trait, &model{task: k, file: modeltest.Trait(trait).Gated("Pow", width, 60)}))
		if slices.Equal(claims, []int{trait}) {
			t.Fatalf("the ledger shows an overrun at hospital %d alone, whose records have the trait", trait)
		}
	}
}

// claimsOn returns the hospitals that the ledger shows with an overrun while a tally is collecting.
func (c *cluster) claimsOn(k *task, s submission) (claims []int) {
	c.await(func() error {
		for h := range victims {
			if record, _ := c.presence(k, h); ledger.Overruns(record.Duties[0], s.tally) && !slices.Contains(claims, h) {
				claims = append(claims, h)
			}
		}
		status, err := c.Client.Status(c.ctx, s.id)
		if err == nil && status.Stage == ledger.Collecting {
			return errors.New("it is collecting")
		}
		return err
	})
	return claims
}
