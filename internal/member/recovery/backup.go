package recovery

import (
	"context"
	"os"
	"path/filepath"
	"time"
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
	if err := r.Replica.DB.CopyTo(PreparedDir(r.Dir)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backupPatience)
	defer cancel()
	_, _, _ = r.Blobs.NewRebuild().Pass(ctx) // the backup counts whatever is still missing
	return nil
}
