package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Nobody lies. Three members are backed up, vote for a block that has not reached the fourth, and lose their disks. They are restored as the guide says.
func TestARestoreGoesOnThoughTheSurvivorHeardVotesForABlockThatIsLost(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	height, _ := c.atRest()
	survivor, lost, hash := c.Members[0], c.Members[1:], wire.Hash([]byte("a block"))
	block := types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}}
	var voters []*scripted
	for _, n := range lost {
		voters = append(voters, c.takeOver(n, height, survivor))
		backup := filepath.Join(t.TempDir(), "data")
		ok(t, os.CopyFS(backup, os.DirFS(n.Data())))
		ok(t, os.RemoveAll(n.Data()))
		ok(t, os.CopyFS(n.Data(), os.DirFS(backup)))
	}
	for _, s := range voters {
		s.send(to(survivor), s.vote(0, prevote, block))
	}
	for _, n := range lost {
		c.awaitVoteOf(n, survivor, height)
	}
	for _, s := range voters {
		s.leave()
	}
	for _, n := range lost {
		ok(t, n.Start())
	}
	c.recover()
	ok(t, c.inviteWithin(goesOnWithin))
	c.audit()
}
