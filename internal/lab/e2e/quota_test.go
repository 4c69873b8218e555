package e2e

import (
	"strings"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestFortyRacingSubmissionsSaveTwenty(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	team, doors, models := c.Teams[0], c.doors(nil), k.linears(0, 40)

	// Each keeps to one member until that gives a verdict.
	errs := make([]error, len(models))
	var race sync.WaitGroup
	for i, m := range models {
		request := c.request(team.Key, m)
		race.Go(func() {
			for c.ctx.Err() == nil {
				_, errs[i] = doors[i%len(doors)].Submit(c.ctx, request)
				if errs[i] == nil || link.Refusal(errs[i]) != nil {
					return
				}
			}
		})
	}
	race.Wait()

	var saved []submission
	for i, m := range models {
		id := state.SubmissionID(c.Trust.ID, team.Key.Public(), &wire.Submission{Challenge: k.file.Name, Model: wire.Hash(m.file)})
		status, err := c.Client.Status(c.ctx, id)
		switch {
		case errs[i] == nil && err == nil:
			saved = append(saved, submission{m, id, status.Tally})
		case link.Refusal(errs[i]).GetReason() != wire.Reason_REASON_QUOTA || wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND:
			t.Errorf("model %d was answered with %v, and looking it up gives %v", i, errs[i], err)
		}
	}
	if len(saved) != 20 {
		t.Fatalf("%d submissions were saved", len(saved))
	}
	c.scoreOver(5, saved...)

	c.changesNothing(func() {
		out, code := c.run("submit", c.write("21st.onnx", k.linear(40).file), "--force", "--challenge", k.file.Name, "--trust", c.TrustFile(), "--key", team.KeyFile)
		if code == 0 || !strings.Contains(out, "20 submissions") || !strings.Contains(out, "resets") {
			t.Errorf("the 21st submission ended with %d: %s", code, out)
		}
		// A model that no day's quota would let in is refused as that.
		if _, err := c.Client.Submit(c.ctx, team.Key, k.file.Name, []byte("no model"), ""); wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL {
			t.Errorf("a bad model over the quota gave %v", err)
		}
		// One that is saved may be sent again through any member, even now.
		for _, d := range doors {
			c.await(func() error {
				_, err := d.Submit(c.ctx, c.request(team.Key, saved[0].model))
				if link.Refusal(err) != nil {
					t.Fatal(err)
				}
				return err
			})
		}
	})
	c.checkAgreement(k, 20)
	if left := c.quotaLeft(1); left != 20 {
		t.Errorf("another team has a quota of %d", left)
	}
}
