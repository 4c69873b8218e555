package e2e

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// The first team's latest submission is a pair, and the second has sent nothing else.
func TestAPairIsComparedInEachSubgroupAndNeverGoesToTheFinal(t *testing.T) {
	public, blind := newTask("sepsis", 5), newTask("sepsis-final", 5)
	c := layOut(t, setup{hospitals: 5})
	each(c.Members, func(n *local.Node) { n.Wrapper = rogue.Command })
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.giveFinalRecords(public, blind)
	closes, file := time.Now().Add(patience), public.file
	file.Closes, file.Final = &challenge.Time{Time: closes}, new(true)
	file.Inference, file.DefaultScale = challenge.InferenceRequired, &challenge.Scale{Min: -8, Max: 8, Decimals: new(0)}
	file.Subgroups = []challenge.Grouping{{Column: "b", Cuts: []float32{0}}}
	c.admitFile(file)
	ok(t, c.Enrol(c.ctx, c.Hospitals...))
	c.awaitFinal(func(f *client.Final) bool { return len(f.Panel.Seats) == 5 })
	for _, team := range c.Teams {
		ok(t, c.Client.Invite(c.ctx, "sepsis", team.Key.TeamCard(team.Name)))
	}
	ok(t, c.Client.Open(c.ctx, "sepsis"))
	alone := c.submitAll(public.linear(1))[0]
	c.scoreOver(5, alone)

	first, second := c.write("first.onnx", public.linear(1).file), c.write("second.onnx", public.linear(2).file)
	for i, team := range c.Teams[:2] {
		key, number := identity.KeyPath(filepath.Join(c.Dir, "teams"), team.Name), alone.tally+1+uint64(i)
		c.expect("b: 0 and over", "submit", first, "--against", second, "--challenge", "sepsis", "--key", key, "--force", "--wait")
		c.expect("cannot go to the final", "final", "choose", fmt.Sprint(number), "--key", key)
		status, err := c.Client.TallyStatus(c.ctx, number)
		ok(t, err)
		for g, own := range c.score(alone).Score.Subgroups {
			if got := status.Score.Subgroups[g].Comparison.Differences[0]; got.First != *own.Metrics.Accuracy || got.First == got.Second {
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
