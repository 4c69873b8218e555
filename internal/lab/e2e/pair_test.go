package e2e

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
)

// The first team's latest submission is a pair, and the second has sent nothing else.
func TestAPairIsComparedInEachSubgroupAndNeverGoesToTheFinal(t *testing.T) {
	c, public, _, closes := openWithFinal(t, patience, func(file *challenge.File) {
		file.Final = new(true)
		file.Inference, file.DefaultScale = challenge.InferenceRequired, &challenge.Scale{Min: -8, Max: 8, Decimals: new(0)}
		file.Subgroups = []challenge.Grouping{{Column: "b", Cuts: []float32{0}}}
	})
	alone := c.submitAll(public.linear(1))[0]
	c.scoreOver(5, alone)

	first, second := c.write("first.onnx", public.linear(1).file), c.write("second.onnx", public.linear(2).file)
	for i, team := range c.Teams[:2] {
		key, number := identityfile.KeyPath(filepath.Join(c.Dir, "teams"), team.Name), alone.tally+1+uint64(i)
		c.expect("b: 0 and over", "submit", first, "--against", second, "--challenge", "sepsis", "--key", key, "--force", "--wait")
		c.expect("cannot go to the final", "final", "choose", fmt.Sprint(number), "--key", key)
		c.expect("no histogram of either", "submit", first, "--refit", fmt.Sprint(number), "--challenge", "sepsis", "--key", key, "--force")
		status, err := c.Client.TallyStatus(c.ctx, number)
		ok(t, err)
		for g, own := range c.score(alone).Score.Subgroups {
			if got := status.Score.Subgroups[g].Comparison.Differences[0]; *got.First != *own.Metrics.Accuracy || *got.First == *got.Second {
				t.Errorf("in subgroup %d the pair has %+v, and its first model alone %v", g, got, *own.Metrics.Accuracy)
			}
		}
	}
	c.skipToward(closes)
	final := c.awaitFinal(func(f *client.Final) bool { return f.Challenge.Closed })
	if len(final.Tallies) != 1 {
		t.Fatalf("the final is %v", final.Final)
	}
	c.expect(fmt.Sprintf("this is submission %d,", alone.tally), "status", fmt.Sprint(final.Tallies[0]), "--wait")
	c.expect("each of 1 finalists", "audit")
}
