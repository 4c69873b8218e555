package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// P3450. The liar's report is false about one record, and is otherwise as an honest one.
func TestOneFalseClassBinOrWeightLeavesTheRankingToTheSpare(t *testing.T) {
	for lie, kind := range map[workload.Action]wire.Step_Kind{
		rogue.FalseClass: wire.Step_KIND_LENGTHS, rogue.FalseBin: wire.Step_KIND_SUMS, rogue.FalseWeight: wire.Step_KIND_SUMS,
	} {
		t.Run(string(lie), func(t *testing.T) {
			c := startCentredFinal(t, "10m")
			liar := c.Hospitals[2]
			c.tell(lie, liar)
			c.skipToward(c.closes)
			c.awaitStep(wire.Step_KIND_SPARE)
			steps := lt.Must(c.Client.Final(c.ctx, "sepsis")).Round.Steps
			refused, lies := steps[len(steps)-2], c.liesOf(liar)
			if refused.Step.Kind != kind || refused.Seal != nil || len(lies) != 1 || lies[0].Tally != refused.Number || !slices.Equal(c.recordedLiars(), []string{liar.Name}) {
				t.Errorf("the steps are %v, and the lies %v", steps, lies)
			}
			c.ranking("spare", len(steps)-1)
			c.audit()
		})
	}
}

// P3451, P3454. The sets have a front. One patient withdraws before the close, and another while the round waits for a paused hospital.
func TestAHospitalAuditsItsCentredRoundWithNothingKept(t *testing.T) {
	c := startCentredFinal(t, "10m", func(k *task) {
		k.withWithdrawals().file.Noise.Withdrawals = form.MaxCentredWithdrawals
		k.file.RareClasses, k.file.RareShare = []string{"well"}, 0.5
		for _, set := range k.sets {
			for i := 0; i < set.Len(); i += 2 {
				set.Labels[i] = 1
			}
		}
	})
	n, slow := c.Hospitals[0], c.Hospitals[1]
	c.succeed("goes to a centred round", "hospital", "check", "sepsis", "--config", n.Config())
	c.withdraw(n, "700")
	c.skipToward(c.closes)
	finalist := c.awaitFinal(func(f *client.Final) bool { return f.Sealed != nil }).Tallies[0]
	slow.Pause()
	c.awaitStep(wire.Step_KIND_LENGTHS)
	c.withdraw(n, "701")
	slow.Resume()
	c.ranking("sums", 2)

	n.Kill()
	ok(t, os.RemoveAll(n.Data()))
	c.succeed("ciphertexts of tally 18 were true too", "hospital", "audit", fmt.Sprint(finalist), "--config", n.Config())
	var found hospital.Finding
	out, _ := c.run("hospital", "audit", fmt.Sprint(finalist), "--json", "--config", n.Config())
	if err := json.Unmarshal([]byte(out), &found); err != nil || len(found.Steps) != 2 || found.Steps[0].Withdrawn == 0 || found.Steps[1].Withdrawn < found.Steps[0].Withdrawn {
		t.Errorf("the audit finds %s", out)
	}
	c.audit()
}
