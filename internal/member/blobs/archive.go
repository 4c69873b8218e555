package blobs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// A member with an archive moves the evidence of closed challenges there. Reads try the data folder first and
// then the archive. Writes always go to the data folder, so a blob that the archive has lost is fetched like any
// other missing one, and the next move puts it back. Models and the rounds of training jobs stay in the data folder.

const (
	// volumeTallies is how many consecutive tally numbers share a volume, if they are of one challenge.
	// It is part of the archive's format: with another number, a member would look in the wrong volumes.
	volumeTallies = 256
	// archiveEvery is the pause between two searches for evidence to move.
	archiveEvery = 10 * time.Minute
	// archivePatience is how long a listing of the archive may take before the storage counts as away.
	archivePatience = 30 * time.Second
	// stopPatience is how long a member that stops waits for a move.
	stopPatience = 3 * time.Second

	volumeSuffix = ".volume"
)

// volumeOf returns the name of the volume in which a pack belongs, or "" if it belongs in the data folder.
// The ledger alone decides that, so the work on an open challenge never waits for the archive's storage.
func (k *Keeper) volumeOf(ref Ref) (name string) {
	if k.archive == nil || ref.model {
		return ""
	}
	// An error means that the ledger has no such tally, or that the caller is about to meet the same error.
	_ = k.Replica.Read(func(v *ledger.View) error {
		t, err := v.Submission(ref.pack[:])
		if err != nil || t.Job != nil || (t.Result == nil && t.Dropped == nil) {
			return err
		}
		submission, err := form.SubmissionOf(t)
		if err != nil {
			return err
		}
		challenge, err := v.Challenge(submission.Challenge)
		if challenge.GetClosed() {
			name = fmt.Sprintf("%s.%09d%s", url.PathEscape(submission.Challenge), t.Number-t.Number%volumeTallies, volumeSuffix)
		}
		return err
	})
	return name
}

// MayBeArchived reports whether reading a blob may have to wait for the archive's storage.
func (k *Keeper) MayBeArchived(ref Ref) bool { return k.volumeOf(ref) != "" }

// fallback returns the volume to try after the data folder has given err, or "" if there is none.
func (k *Keeper) fallback(ref Ref, err error) string {
	if !errors.Is(err, ErrMissing) {
		return ""
	}
	return k.volumeOf(ref)
}

// evidenceOf returns the hashes of a tally's blobs, oldest first. Some may be damaged.
func (k *Keeper) evidenceOf(tallyID Hash) ([]Hash, error) {
	hashes, err := k.evidence.Index(tallyID) // first, since a move fills the volume before it deletes the pack
	if name := k.volumeOf(Ref{pack: tallyID}); name != "" {
		hashes = append(k.archive.Index(name, tallyID), hashes...)
	}
	return hashes, err
}

// KeepArchive moves the evidence of closed challenges to the archive at intervals, until ctx ends.
// Meanwhile it watches the storage, even if the settings no longer name any. A failure of the archive never stops the member.
func (k *Keeper) KeepArchive(ctx context.Context) {
	moved := make(chan struct{})
	go func() {
		defer close(moved)
		if k.archive != nil {
			k.keepMoving(ctx)
		}
	}()
	k.watchArchive(ctx)
	select {
	case <-moved:
	case <-time.After(stopPatience): // a call on storage that hangs cannot be stopped, and a closed store deletes nothing
	}
}

// movers has a *sync.Mutex for each archive. A member can start again within its process, while the last start's move still hangs.
var movers sync.Map

func (k *Keeper) keepMoving(ctx context.Context) {
	mover, _ := movers.LoadOrStore(k.Archive, new(sync.Mutex))
	mover.(*sync.Mutex).Lock()
	defer mover.(*sync.Mutex).Unlock()
	for ok := ctx.Err() == nil; ok; ok = wait.For(ctx, archiveEvery) {
		if err := k.moveToArchive(ctx); err != nil && ctx.Err() == nil {
			k.Log.Warn("some evidence stays in the data folder; check that the archive is mounted, sound and has room", "error", err)
		}
	}
}

// moveToArchive looks only at the packs in the data folder, so its work does not grow with the archive.
func (k *Keeper) moveToArchive(ctx context.Context) error {
	if err := k.checkMounted(); err != nil {
		return err
	}
	ids, err := k.evidence.Packs()
	if err != nil {
		return err
	}
	volumes := map[string][]Hash{}
	for _, id := range ids {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if name := k.volumeOf(Ref{pack: id}); name != "" {
			volumes[name] = append(volumes[name], id)
		}
	}
	var lastErr error // one bad volume must not hold up the others
	for _, name := range slices.Sorted(maps.Keys(volumes)) {
		began := time.Now()
		if err := k.move(ctx, name, volumes[name]); err != nil {
			lastErr = err
		} else {
			k.Log.Info("moved evidence to the archive", "volume", name, "tallies", len(volumes[name]))
		}
		if !wait.For(ctx, time.Since(began)) { // it leaves the disk to others half of the time
			return ctx.Err()
		}
	}
	return lastErr
}

// move writes one volume. It takes the inventory first, so that an earlier change to that volume does not pass for its own.
func (k *Keeper) move(ctx context.Context, volume string, packs []Hash) error {
	if err := k.takeInventory(); err != nil {
		return err
	}
	k.watch.setWriting(volume)
	defer k.watch.setWriting("")
	return k.archive.Move(ctx, volume, k.evidence, packs)
}
