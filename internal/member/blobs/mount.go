package blobs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// The archive's setting is often a mount point, which is there even when its storage is not. So at its first start
// with an archive a member leaves a mark on the storage, and then notes that in its data folder. From then on it
// moves evidence only to storage that has the mark. A crash between the two writes leaves a first start.
// So does a lost data folder. A first start can tell that storage is away only if the system's table lists it.

const (
	markSuffix = ".mounted"       // the mark lies beside this member's folder in the archive
	markedFile = "archive-marked" // in the data folder; it holds the path that was marked
	usedFile   = "archive-used"   // in the data folder, from just before the first move

	watchMountEvery = 5 * time.Second
)

var errArchiveAway = errors.New("the storage of its archive is not mounted")

// The file systems that are meant to be mounted, and those that are. Tests replace these.
var mountsMeant, mountsMade = "/etc/fstab", "/proc/self/mounts"

// mountPoints returns those in a table of file systems, and none if there is no such table.
func mountPoints(table string) (points []string) {
	text, _ := os.ReadFile(table)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 2 && fields[0][0] != '#' && filepath.IsAbs(fields[1]) {
			points = append(points, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return points
}

// checkMeantMounts returns an error if a folder is in a mount point that the system lists, and has not mounted.
func checkMeantMounts(folder string) error {
	folder, err := filepath.Abs(folder)
	if err == nil {
		folder, err = filepath.EvalSymlinks(folder)
	}
	made := mountPoints(mountsMade)
	if err != nil || made == nil {
		return err
	}
	for _, point := range mountPoints(mountsMeant) {
		point, err := filepath.EvalSymlinks(point)
		if err == nil && strings.HasPrefix(folder+"/", point+"/") && !slices.Contains(made, point) {
			return fmt.Errorf("%w: %s lists %s", errArchiveAway, mountsMeant, point)
		}
	}
	return nil
}

func (k *Keeper) checkMounted() error {
	if _, err := os.Stat(k.Archive + markSuffix); err != nil {
		return fmt.Errorf("%w; if it has been replaced for good, delete %s: %w", errArchiveAway, filepath.Join(k.Dir, markedFile), err)
	}
	return nil
}

// markStorage marks the archive's storage unless this member has before, and then checks that the mark is there.
func (k *Keeper) markStorage() error {
	marked, err := os.ReadFile(filepath.Join(k.Dir, markedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if string(marked) == k.Archive {
		return k.checkMounted()
	}
	if err := checkMeantMounts(filepath.Dir(k.Archive)); err != nil {
		return err
	}
	if err := durable.WriteFile(k.Archive+markSuffix, nil, 0o600); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(k.Dir, markedFile), []byte(k.Archive), 0o600)
}

func (k *Keeper) archiveIsUsed() bool {
	_, err := os.Stat(filepath.Join(k.Dir, usedFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// watchMount keeps the member from counting as fully replicated while its archive is away, for one pause between moves.
// It reports whether ctx has not ended.
func (k *Keeper) watchMount(ctx context.Context) bool {
	for range archiveEvery / watchMountEvery {
		k.archiveAway.Store(k.archiveIsUsed() && k.checkMounted() != nil)
		if !wait.For(ctx, watchMountEvery) {
			return false
		}
	}
	return true
}
