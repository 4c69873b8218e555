package recovery

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member follows five blocks, misses five and is restored, three times over. No peer gives it a block meanwhile.
func TestNoSnapshotCostsAMemberABlock(t *testing.T) {
	for name, copiesInBetween := range map[string]bool{"gaps unfilled": true, "blocks not yet copied": false} {
		t.Run(name, func(t *testing.T) {
			c := lt.Found(4, 3)
			source, catchUp := membertest.Replica(t, c, 0)
			grow := func() {
				for range 5 {
					c.Block()
				}
				catchUp()
			}
			r := &Recovery{Config: Config{Dir: t.TempDir()}}
			start := func() (stop func()) {
				db := lt.Must(OpenLedger(r.Dir))
				r.Replica = lt.Must(replica.Open(replica.Config{DB: db, Key: c.Member(1), Trust: c.Trust, Peers: membertest.NoPeers{}, Committed: func(*wire.Block, []error) {}}))
				return func() { r.Replica.Close(); db.Close(); db.Wait() }
			}
			for range 3 {
				stop := start()
				if copiesInBetween {
					lt.Must(0, r.inherit(t.Context()))
				}
				grow()
				for _, block := range c.Blocks[r.Replica.Head().Height:] {
					lt.Must(r.Replica.Execute(block))
					lt.Must(0, r.Replica.Commit())
				}
				stop()
				grow()
				restoreInto(r.path(restoredDir, stateDir), source)
			}
			defer start()()
			lt.Must(0, r.inherit(t.Context()))

			for _, from := range []uint64{1, 11, 21} {
				if got, err := r.Replica.Blocks(from, 30); !slices.EqualFunc(got, lt.Must(source.Blocks(from, from+4)), slices.Equal) {
					t.Errorf("of its five blocks from %d on, it gives %d: %v", from, len(got), err)
				}
				if _, err := r.Replica.Blocks(from+5, 30); !errors.Is(err, replica.ErrGap) {
					t.Errorf("block %d, which it missed: %v", from+5, err)
				}
			}
			if _, err := os.Stat(r.path(earlierDir)); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("the replaced states are still there: %v", err)
			}

			// A gap that nobody can fill holds up no other.
			err := r.Replica.Backfill(func(from, to uint64) ([][]byte, error) {
				if from == 6 {
					return nil, replica.ErrGap
				}
				return source.Blocks(from, to)
			})
			if got, _ := r.Replica.Blocks(11, 30); err == nil || len(got) != 20 {
				t.Errorf("with one gap left it has %d of the last 20 blocks: %v", len(got), err)
			}
			lt.Must(0, r.Replica.Backfill(source.Blocks))
			if !slices.EqualFunc(lt.Must(r.Replica.Blocks(1, 30)), lt.Must(source.Blocks(1, 30)), slices.Equal) {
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
