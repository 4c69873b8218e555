package e2e

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
)

// This covers restarts after pruning. It is off because it took 402 s on a shared machine. Run make test-pruning after a change to how blocks are
// kept. The gain was not measured. See journal/2027-01-04-bugs.md.
var pruning = flag.Bool("pruning", false, "also run the test that needs thousands of blocks")

func TestMembersRestartAndRestoreAfterConsensusHasPruned(t *testing.T) {
	if !*pruning {
		t.Skip("run make test-pruning")
	}
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}, patience: 30 * time.Minute})
	early := c.submit(k.linear(0))
	c.scoreOver(5, early)

	// One member's folder begins at a snapshot that is old enough to be pruned too.
	c.grow(140)
	c.wipe(c.Members[3])
	c.awaitLog(c.Members[3], "the snapshot is restored")
	c.grow(2300)

	each(c.Members, (*local.Node).Kill)
	c.restart(c.Members...)
	c.scoreOver(5, c.submit(k.linear(1)))
	for _, n := range c.Members {
		if log, _ := os.ReadFile(n.Log()); bytes.Contains(log, []byte("failed to prune")) {
			t.Errorf("%s failed to prune", n.Name)
		}
	}
	c.wipe(c.Members[2])
	c.awaitLog(c.Members[2], "the snapshot is restored")
	c.Members[0].Kill()
	c.scoreOver(5, c.submit(k.linear(2)))
	c.receiptFrom(c.doors(nil)[2], early)
	c.audit()

	db, err := statedb.Open(filepath.Join(c.Members[0].Data(), "ledger", "state"))
	ok(t, err)
	defer db.Close()
	first, _ := consensus.StoredBlocks(db)
	ok(t, atLeast(400, int(first), "blocks were pruned"))
}

// wipe starts a node again on an empty disk.
func (c *cluster) wipe(n *local.Node) {
	c.t.Helper()
	n.Kill()
	ok(c.t, os.RemoveAll(n.Data()))
	c.restart(n)
}
