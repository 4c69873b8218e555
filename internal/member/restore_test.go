package member

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member follows five blocks, misses five and is restored, three times over. No peer gives it a block meanwhile.
func TestNoSnapshotCostsAMemberABlock(t *testing.T) {
	for name, copiesInBetween := range map[string]bool{"gaps unfilled": true, "blocks not yet copied": false} {
		t.Run(name, func(t *testing.T) {
			c := lt.Found(4, 3)
			source, catchUp := replicaOf(t, c)
			grow := func() {
				for range 5 {
					c.Block()
				}
				catchUp()
			}
			m := &member{config: &Config{Data: t.TempDir()}}
			start := func() (stop func()) {
				lt.Must(0, m.adoptRestored())
				db, peers := lt.Must(statedb.Open(m.path(ledgerDir, stateDir))), mesh.New(c.Member(1), link.Routes{}, joined(nil))
				m.replica = lt.Must(replica.Open(replica.Config{DB: db, Key: c.Member(1), Trust: c.Trust, Peers: peers, Committed: func(*wire.Block, []error) {}}))
				return func() { m.replica.Close(); peers.Close(); db.Close(); db.Wait() }
			}
			for range 3 {
				stop := start()
				if copiesInBetween {
					lt.Must(0, m.inherit(t.Context()))
				}
				grow()
				for _, block := range c.Blocks[m.replica.Head().Height:] {
					lt.Must(m.replica.Execute(block))
					lt.Must(0, m.replica.Commit())
				}
				stop()
				grow()
				restoreInto(m.path(restoredDir, stateDir), source.replica)
			}
			defer start()()
			lt.Must(0, m.inherit(t.Context()))

			for _, from := range []uint64{1, 11, 21} {
				if got, err := m.replica.Blocks(from, 30); !slices.EqualFunc(got, lt.Must(source.replica.Blocks(from, from+4)), slices.Equal) {
					t.Errorf("of its five blocks from %d on, it gives %d: %v", from, len(got), err)
				}
				if _, err := m.replica.Blocks(from+5, 30); !errors.Is(err, replica.ErrGap) {
					t.Errorf("block %d, which it missed: %v", from+5, err)
				}
			}
			if _, err := os.Stat(m.path(earlierDir)); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("the replaced states are still there: %v", err)
			}

			// A gap that nobody can fill holds up no other.
			err := m.replica.Backfill(func(from, to uint64) ([][]byte, error) {
				if from == 6 {
					return nil, replica.ErrGap
				}
				return source.replica.Blocks(from, to)
			})
			if got, _ := m.replica.Blocks(11, 30); err == nil || len(got) != 20 {
				t.Errorf("with one gap left it has %d of the last 20 blocks: %v", len(got), err)
			}
			lt.Must(0, m.replica.Backfill(source.replica.Blocks))
			if !slices.EqualFunc(lt.Must(m.replica.Blocks(1, 30)), lt.Must(source.replica.Blocks(1, 30)), slices.Equal) {
				t.Error("the blocks are not the ledger's")
			}
		})
	}
}

func restoreInto(dir string, source *replica.Replica) {
	var parts []*wire.SnapshotPart
	lt.Must(0, source.Snapshot(func(part *wire.SnapshotPart) error { parts = append(parts, part); return nil }))
	db := lt.Must(statedb.Open(dir))
	lt.Must(0, replica.Restore(db, parts[0].Checkpoint, func() (*wire.SnapshotPart, error) { parts = parts[1:]; return parts[0], nil }))
	lt.Must(0, db.Close())
	db.Wait()
}
