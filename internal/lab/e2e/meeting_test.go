package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
)

// change returns once a roster has taken over, while the key that follows is still being made.
func (r *resizing) change(args ...string) {
	before := r.roster().Epoch
	r.approve(args...)
	r.await(func() error { return atLeast(1, int(r.roster().Epoch-before), "handovers have followed") })
}

func (r *resizing) addNow(count int) {
	nodes, cards := r.layOutNewcomers(count)
	r.restart(nodes...)
	r.change(append([]string{"add"}, cards...)...)
}

func (r *resizing) removeNow(leavers ...*local.Node) {
	args := []string{"remove"}
	for _, n := range leavers {
		n.Dismiss()
		args = append(args, n.Name)
	}
	r.change(args...)
}

// The final needs all five hospitals. One is away while three of the four founders are replaced, and a patient withdraws from it meanwhile.
func TestAStudysShortlistedFinalOutlastsWithdrawalsAndChangesOfSize(t *testing.T) {
	c, public, blind, closes := openWithFinal(t, patience, func(file *challenge.File) {
		withShortlist(2)(file)
		file.Inference, file.Noise = "", &challenge.Noise{Epsilon: 8, Teams: 3, ScoresPerTeam: 2, Withdrawals: 1}
	})
	blind.file = public.file
	withdraw := func(k *task, h int) {
		id := k.sets[h].IDs[3]
		c.withdraw(c.Hospitals[h], id)
		k.forget(h, id)
	}
	withdraw(public, 1)
	withdraw(blind, 1)
	sent := []submission{c.submitAs(0, public.linear(1)), c.submitAs(1, public.linear(2)), c.submitAs(2, public.linear(3))}
	c.scoreOver(5, sent...)
	if !c.score(sent[0]).Score.Privacy.Study {
		t.Fatal("this is no study")
	}
	c.Hospitals[0].Kill()
	c.skipToward(closes)
	c.awaitFinal(func(f *client.Final) bool { return f.Challenge.Closed })
	c.expect("has begun, for 2 teams", "final", "shortlist", "--challenge", "sepsis", "--key", c.OrganiserKey(), c.Teams[0].Name, c.Teams[2].Name)
	r := &resizing{cluster: c}
	r.addNow(3)
	withdraw(blind, 0)
	r.removeNow(c.Members[1:4]...)
	c.restart(c.Hospitals[0])
	final := c.awaitFinal(func(f *client.Final) bool { return f.Published == 2 })
	for _, i := range []int{0, 2} {
		c.scoreOver(5, submission{blind.linear(i + 1), state.FinalistID(sent[i].id), final.Tallies[slices.Index(final.Teams, c.Teams[i].Name)]})
	}
	c.expect("is in order", "audit")
}

func TestAJobOutlastsChangesOfSize(t *testing.T) {
	c := startTrial(t, "cancer", exactSums)
	r, f := &resizing{cluster: c.cluster}, c.data.Job("logistic")
	f.Rounds = 150
	ended := make(chan string, 1)
	go func() {
		out, code := c.train(f, "--out", "joint.onnx")
		ended <- fmt.Sprint(code, " ", out)
	}()
	var id []byte
	c.await(func() error {
		id = lt.Must(c.team.Team(c.ctx, c.Teams[0].Key.Public())).LatestJob
		return atLeast(1, len(id), "bytes name the job")
	})
	c.awaitRounds(id, 2)
	r.addNow(3)
	r.removeNow(c.Members[1:4]...)
	if done := c.awaitRounds(id, 0).Rounds; done == f.Rounds {
		t.Fatal("the job ended before the members had changed")
	}
	if out := <-ended; out[0] != '0' {
		t.Fatal(out)
	}
	file := lt.Must(os.Open(filepath.Join(c.Dir, "joint.receipt")))
	defer file.Close()
	c.checkAgainstClear(c.plan(f), id, lt.Must(jobreceipt.Verify(c.Trust, file)))
	c.audit()
}
