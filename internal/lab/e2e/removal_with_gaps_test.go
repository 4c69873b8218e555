package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/member"
)

// removeTheLastHolder returns while that removal waits. The leaver is down, and those who stay have join_with_gaps.
func removeTheLastHolder(t *testing.T) (r *resizing, staying []*local.Node, leaver *local.Node) {
	k := newTask("sepsis", 5)
	r = &resizing{cluster: start(t, setup{members: 5, tasks: []*task{k}}), task: k}
	r.scoreOver(5, r.submit(k.linear(0)))
	staying, leaver = r.Members[:4], r.Members[4]
	r.await(func() error { return atLeast(1, modelBytes(t, leaver), "bytes of models are with the leaver") })
	each(r.Members, (*local.Node).Kill)
	for _, n := range staying {
		ok(t, os.RemoveAll(filepath.Join(n.Data(), "models")))
		config, err := member.ReadConfig(n.Config())
		ok(t, err)
		config.JoinWithGaps = true
		ok(t, config.Write(n.Config()))
	}
	r.restart(staying...)
	r.approve("remove", leaver.Name)
	r.await(func() error {
		if r.roster().Epoch > 0 {
			t.Fatalf("the only holder of a saved model was removed, and one that stays has %d bytes of models", modelBytes(t, staying[0]))
		}
		return atLeast(3, timesInLog(staying[0], "the handover waits"), "warnings are in the log")
	})
	return r, staying, leaver
}

// Q22
func TestARemovalWaitsForEveryBlobWhateverANewcomerMayGoWithout(t *testing.T) {
	r, staying, leaver := removeTheLastHolder(t)
	r.restart(leaver)
	leaver.Dismiss()
	r.awaitRoster(1)
	holders := 0
	for _, n := range staying {
		if modelBytes(t, n) >= len(r.task.linear(0).file) {
			holders++
		}
	}
	ok(t, atLeast(3, holders, "of those who stay hold the model"))
}

func TestABlobThatEveryMemberLacksNeedNotStopARemoval(t *testing.T) {
	r, _, leaver := removeTheLastHolder(t)
	ok(t, os.RemoveAll(filepath.Join(leaver.Data(), "models")))
	r.restart(leaver)
	leaver.Dismiss()
	r.awaitRoster(1)
	r.scoreOver(5, r.submit(r.task.linear(1)))
}
