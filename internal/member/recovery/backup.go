package recovery

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// backupPatience is how long a backup waits for blobs that the ledger names, and that have not reached this member yet.
const backupPatience = time.Minute

// StateDir returns where in a data folder the database is.
func StateDir(dir string) string { return filepath.Join(dir, ledgerDir, stateDir) }

// PreparedDir returns where in a data folder [Recovery.PrepareBackup] leaves its copy.
func PreparedDir(dir string) string { return filepath.Join(dir, "ledger.backup") }

// PrepareBackup leaves a copy of the database, which no other process could make while this one writes to it. Whoever asked removes
// the copy, and otherwise the next call or start does. It is inside the data folder, since a service may write nowhere else.
func (r *Recovery) PrepareBackup(ctx context.Context) error {
	if err := os.RemoveAll(PreparedDir(r.Dir)); err != nil {
		return err
	}
	// Others take one member's state only with a certificate. If none comes, the backup finds out whether an earlier one will do.
	_ = r.Replica.Reach(ctx, r.Replica.Head().Height)
	if err := r.Replica.StoreCertificate(); err != nil {
		return err
	}
	if err := r.Replica.DB.CopyTo(PreparedDir(r.Dir)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backupPatience)
	defer cancel()
	_, _, _ = r.Blobs.NewRebuild().Pass(ctx) // the backup counts whatever is still missing
	return nil
}

// Mend takes up what a backup has found. The member does not count as fully replicated until that is mended.
func (r *Recovery) Mend(ctx context.Context, gaps *wire.Gaps) error {
	if gaps.Database {
		err := r.Replica.Scrub(ctx)
		if err != nil && ctx.Err() == nil {
			r.Replicated(err)
		}
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backupPatience)
	defer cancel()
	r.Blobs.Recheck(ctx, gaps)
	return nil
}

// ServesAlone reports whether members on empty folders would take the ledger from this copy of it, if it were the only one.
func ServesAlone(copied *replica.Replica) bool {
	first, _ := consensus.StoredBlocks(copied.DB)
	if first <= 1 && len(copied.Generation()) == 0 {
		return true // it has the votes for every block
	}
	var offered *wire.SnapshotPart
	_ = copied.CertifiedSnapshot(func(part *wire.SnapshotPart) error {
		offered = part
		return io.EOF // the first part is enough
	})
	if offered == nil {
		return false
	}
	if proto.Equal(offered.Checkpoint, copied.Generation().Plan().GetBase()) {
		return first <= offered.Checkpoint.Height+1
	}
	return first <= offered.Checkpoint.Height && isSignedByAnHonest(copied.Roster(), offered)
}
