package recovery

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

const (
	// rebuildFile is there from when a member finds its disk old or empty until it may vote again.
	rebuildFile = "rebuilding"
	// longAbsence makes a disk count as old whatever votes its peers recall.
	longAbsence = 10 * time.Minute

	// rebuildPatience is how long a member waits for a block, while none comes.
	rebuildPatience = 10 * time.Second
	// rebuildPasses bounds the chase after tallies that were saved during the pass before.
	rebuildPasses = 4
)

// beginRebuild records that the disk is old or empty. The next start could no longer tell.
func beginRebuild(dir string) error {
	if IsRebuilding(dir) {
		return nil
	}
	return durable.WriteFile(filepath.Join(dir, rebuildFile), nil, 0o600)
}

func (r *Recovery) mustRebuild() bool { return IsRebuilding(r.Dir) }

// IsRebuilding reports whether a member has found a data folder old or empty, and has yet to catch up on it.
func IsRebuilding(dir string) bool {
	return durable.MayExist(filepath.Join(dir, rebuildFile))
}

// Rebuild does nothing unless the disk has proved old or empty. Then it fetches the ledger up to a decided
// height, and the blobs of its pending and recent tallies, and lets the signer vote again. The ledger may be
// waiting for that vote, so nothing here needs a new block, and it goes on without the blobs that a quorum lacks and no member gives.
func (r *Recovery) Rebuild(ctx context.Context) error {
	if !r.mustRebuild() {
		return nil
	}
	r.Log.Info("fetching the ledger and its recent blobs; this member neither votes nor answers until it has them")
	began := time.Now()
	if err := r.awaitHeight(ctx, r.decided); err != nil {
		return err
	}
	held, missing, err := r.fetchRecentBlobs(ctx)
	if err != nil {
		return err
	}
	if missing > 0 {
		r.Log.Warn("no member gave some recent blobs; going on without them, and asking again in the background", "tallies", missing)
	}
	r.Log.Info("the recent blobs are back", "tallies", held, "took", time.Since(began).Round(time.Millisecond))
	r.judging.Lock()
	defer r.judging.Unlock()
	if !r.Intact() {
		return ErrStartAgain // it has been shown to be old meanwhile
	}
	// If a crash brings the file back, the next start only reads the blobs again.
	if err := os.Remove(r.path(rebuildFile)); err != nil {
		return err
	}
	r.Signer.Resume()
	return nil
}

// fetchRecentBlobs returns how many tallies are complete, and how many lack a blob that is lost. No timeout ends it: a member that
// is cut off, or on a narrow line, must not take that for a sign that nobody has a blob.
func (r *Recovery) fetchRecentBlobs(ctx context.Context) (held, missing int, err error) {
	rebuild := r.Blobs.ResumeRebuild()
	for pass := 1; ; pass++ {
		began, had, lacked := time.Now(), held, missing
		held, missing, err = rebuild.Pass(ctx)
		switch {
		case err != nil:
			return 0, 0, err
		case rebuild.Unanswered():
			r.Log.Info("some recent blobs have not come, though peers may hold them; asking again", "tallies", missing)
			wait.For(ctx, min(time.Duration(pass)*time.Second, rebuildPatience))
		case missing > 0 && pass > 1 && missing >= lacked:
			return held, missing, nil
		case missing == 0 && (time.Since(began) < time.Second || held == had || pass >= rebuildPasses):
			return held, 0, nil
		}
	}
}
