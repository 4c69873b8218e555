package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/member"
)

// The member that is removed is down, and holds the only copy of a saved model.
func TestARemovalWaitsForEveryBlobWhateverANewcomerMayGoWithout(t *testing.T) {
	if bugtest.StillOpen(t, "Q22") {
		return
	}
	k := newTask("sepsis", 5)
	r := &resizing{cluster: start(t, setup{members: 5, tasks: []*task{k}}), task: k}
	r.scoreOver(5, r.submit(k.linear(0)))
	staying, leaver := r.Members[:4], r.Members[4]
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
}
