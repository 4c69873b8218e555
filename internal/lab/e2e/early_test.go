package e2e

import (
	"encoding/json"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// showAndPublish wants one score shown, which is on the board when the wait ends. It returns the receipt, and whether that rests on the seal.
func (c *cluster) showAndPublish(team *client.Client, s submission) (receipt []byte, atSeal bool) {
	c.t.Helper()
	var shown []*client.Receipt
	r, err := team.WaitAndShow(c.ctx, s.id, nil, func(r *client.Receipt) { shown = append(shown, r) })
	ok(c.t, err)
	c.checkCounts(s.model, r.Score)
	published, err := c.newClient().Status(c.ctx, s.id)
	ok(c.t, err)
	got, _ := json.Marshal(r.Score)
	want, _ := json.Marshal(published.Score)
	if len(shown) != 1 || shown[0] != r || string(got) != string(want) {
		c.t.Fatalf("shown %d times as\n%s\nand published as\n%s", len(shown), got, want)
	}
	decoded, err := wire.Decode[wire.Receipt](r.Data)
	ok(c.t, err)
	return r.Data, decoded.Plaintext != nil
}

func TestAScoreThatIsShownAtItsSealReachesTheBoard(t *testing.T) {
	k := newTask("sepsis", 5).withDefaults()
	c := startRogues(t, setup{tasks: []*task{k}})
	// On a busy machine publication can come first, so it may take several scores.
	var receipt []byte
	scores := 0
	for atSeal := false; !atSeal; scores++ {
		receipt, atSeal = c.showAndPublish(c.newClient(), c.submit(k.linear(scores)))
	}
	if output, code := c.run("verify", c.write("early.receipt", receipt), "--trust", "trust.json"); code != 0 {
		t.Error(output)
	}
	c.tell(workload.Mislead, c.Members[0])
	for _, m := range k.linears(scores, 6) {
		c.showAndPublish(c.newClient(), c.submitAs(1, m))
	}
	c.tell("", c.Members[0])
	c.audit()
}

func TestHospitalsCommitBeforeASubmissionIsSaved(t *testing.T) {
	k, given := sampledTask(5)
	c := layOut(t, setup{tasks: []*task{given}})
	c.Members[0].Wrapper = rogue.Command
	ok(t, rogue.Tap(c.Members[0].Folder))
	ok(t, c.Up(c.ctx, nil))
	// On a busy machine the ledger can come first, so it may take several scores.
	early := map[string]bool{}
	for n := 0; len(early) < len(c.Hospitals); n++ {
		c.scoreOnASample(c.submitAs(n%len(c.Teams), k.linear(n)), "")
		c.eachRequest(func(m rogue.Message, request *wire.Request) {
			if commitment, err := wire.Decode[wire.ResultCommitment](request.GetCommitment().GetPayload()); err == nil && len(commitment.Terms) > 0 {
				early[string(m.Caller)] = true
			}
		})
	}
	c.expectLiars()
	c.audit()
}
