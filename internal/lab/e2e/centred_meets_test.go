package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// These are for where a centred round meets other features. Each acts between the first round and the steps.

// holdTheSteps closes the challenge, and returns a hospital that was killed once the first round was sealed.
func (c *centredFinal) holdTheSteps() *local.Node {
	away := c.Hospitals[len(c.Hospitals)-1]
	c.skipToward(c.closes)
	c.awaitFinal(func(f *client.Final) bool { return f.Sealed != nil })
	away.Kill()
	c.awaitStep(wire.Step_KIND_LENGTHS)
	return away
}

// end has that hospital return for the sums, or revokes it for the spare, and checks the ranking.
func (c *centredFinal) end(with string, away *local.Node) (published []*wire.Tally) {
	if with == "sums" {
		c.restart(away)
	} else {
		for i, words := range []string{"1 of 2 approvals", "revoked"} {
			c.succeed(words, "member", "revoke", "hospital", away.Name, "--config", c.Members[1+i].Config())
		}
	}
	steps := c.awaitFinal(func(f *client.Final) bool { return f.Round.HasEnded() }).Round.Steps
	published = slices.DeleteFunc(steps, func(t *wire.Tally) bool { return t.Result == nil })
	c.ranking(with, len(published))
	c.audit()
	return published
}

// P3402. The newcomer has seen none of the first round, and the last step cannot be decrypted without it.
func TestAMemberIsReplacedBetweenTheRoundsOfAFinalWithSubgroups(t *testing.T) {
	for _, with := range []string{"sums", "spare"} {
		t.Run(with, func(t *testing.T) {
			c := startCentredFinal(t, "10m", func(k *task) {
				k.enlarge(1500).file.Subgroups = []challenge.Grouping{{Column: "b", Cuts: []float32{-3, 3}}, {Column: "c", Cuts: []float32{0}}}
			})
			away := c.holdTheSteps()
			c.Members[3].Kill()
			newcomer, card, err := c.Newcomer("newcomer")
			ok(t, err)
			c.restart(newcomer)
			ok(t, c.Change(c.ctx, &wire.Change{Threshold: 3, Retire: c.Members[3].Name, Admit: card}))
			c.await(func() error {
				if roster := c.roster(); roster.Epoch == 0 || roster.KeyIsInherited {
					return fmt.Errorf("roster %d has no key of its own", roster.Epoch)
				}
				return nil
			})
			c.Members[0].Kill()
			c.end(with, away)
		})
	}
}

// P3403.
func TestNoLyingMemberOrAlteredReceiptChangesAStep(t *testing.T) {
	for _, with := range []string{"sums", "spare"} {
		t.Run(with, func(t *testing.T) {
			c := startCentredFinal(t, "10m")
			away := c.holdTheSteps()
			c.tell(workload.Cheat, c.Members[0])
			finalist := lt.Must(c.Client.TallyStatus(c.ctx, lt.Must(c.Client.Final(c.ctx, "sepsis")).Tallies[0]))
			other, verifier := lt.Must(c.Client.Receipt(c.ctx, finalist.ID)).Data, receipt.NewVerifier(c.Trust)
			for _, step := range c.end(with, away) {
				data := lt.Must(c.Client.Receipt(c.ctx, step.Id)).Data
				for name, forged := range forge(t, data, other) {
					if _, err := verifier.Verify(forged); err == nil {
						t.Errorf("for %v, %s passed", step.Step.Kind, name)
					}
				}
			}
		})
	}
}

// P3401.
func TestACentredRoundGoesOnAfterARecoveryOnlyIfThatLostNothing(t *testing.T) {
	for _, with := range []string{"sums", "nothing"} {
		t.Run(with, func(t *testing.T) {
			c := startCentredFinal(t, "10m")
			away := c.holdTheSteps()
			each(c.Members, c.awaitReady)
			each(c.Members, (*local.Node).Stop)
			each(c.Members, c.replaceByCopy)
			c.restart(c.Members...)
			ok(t, c.Recover(c.ctx, &wire.RecoverRequest{NothingLost: with == "sums"}))
			each(c.Members, c.awaitReady)
			if with == "sums" {
				c.end(with, away)
				return
			}
			c.restart(away)
			b := lt.Must(c.newClient().WaitFinal(c.ctx, "sepsis", func(string) {}, func(*client.Receipt) error { return nil }))
			if last := b.Groups[0].Scores[len(c.models)-1]; b.Centred.RankedWith != with || last.Rank == 0 || b.Privacy.ShareSpent < 1 {
				t.Errorf("the round is %+v, the last rank is %d, and %s", b.Centred, last.Rank, b.Privacy)
			}
			c.audit()
		})
	}
}

// P3450, P520. Three hospitals each lose a patient in the first round, and then the last that the terms allow as a step begins.
func TestPatientsWhoWithdrawThroughoutACentredRoundMakeNoHospitalALiar(t *testing.T) {
	const records = 60_000
	c := startCentredFinal(t, "10m", func(k *task) { k.enlarge(records) })
	n, withdrawn := c.Hospitals[0], 0
	withdraw := func(h int) (out string) { // This does not wait until the withdrawal is saved.
		withdrawn++
		out, _ = c.run("hospital", "withdraw", fmt.Sprint("sepsis-more-", h, "-", records/2-withdrawn), "--config", c.Hospitals[h].Config(), "--timeout", "300ms")
		return out
	}
	c.skipToward(c.closes)
	final := c.awaitFinal(func(f *client.Final) bool { return f.Sealed != nil })
	for h := range 3 {
		withdraw(h)
	}
	for h, kind := range []wire.Step_Kind{wire.Step_KIND_LENGTHS, wire.Step_KIND_SUMS, wire.Step_KIND_SUMS} {
		c.awaitStep(kind)
		withdraw(h)
	}
	if out := withdraw(0); !strings.Contains(out, "report = false") {
		t.Errorf("a third withdrawal gives %s", out)
	}
	c.ranking("sums", 2)
	var found hospital.Finding
	out, _ := c.run("hospital", "audit", fmt.Sprint(final.Tallies[0]), "--json", "--config", n.Config())
	if err := json.Unmarshal([]byte(out), &found); err != nil || len(found.Steps) != 2 || found.Steps[1].Withdrawn == 0 {
		t.Errorf("after %d withdrawals, the audit finds %s", withdrawn, out)
	}
	c.expectLiars()
	c.audit()
}
