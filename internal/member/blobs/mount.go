package blobs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// The archive's setting is often a mount point, which is there even when its storage is not, and then looks like any
// other folder. So a member moves evidence only to storage that has its mark, and never makes that mark while it runs.
// Its operator does, with [MarkArchive].

// markSuffix names the mark, which lies beside this member's folder in the archive.
const markSuffix = ".mounted"

var errArchiveAway = errors.New("the storage of its archive is not mounted")

// ErrMayBeBare means that an archive's folder cannot be told from a mount point whose storage is away.
var ErrMayBeBare = errors.New("no storage of its own is mounted there")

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

// MarkArchive lets the member with this data folder move evidence to its own folder in an archive. The archive must be a mount point
// with a file system other than the data folder's, unless the operator says that it is a plain folder, over which nothing will be mounted.
func MarkArchive(own, data string, plain bool) error {
	archive := filepath.Dir(own)
	if err := checkMeantMounts(archive); err != nil {
		return err
	}
	// The kernel resolves "..", since the archive may be a link.
	if device := deviceOf(archive); !plain && (device == deviceOf(archive+"/..") || device == deviceOf(data)) {
		return fmt.Errorf("%s: %w", archive, ErrMayBeBare)
	}
	return durable.WriteFile(own+markSuffix, nil, 0o600)
}

// deviceOf returns the file system on which a folder is, or would be made.
func deviceOf(folder string) uint64 {
	var stat unix.Stat_t
	for unix.Stat(folder, &stat) != nil && folder != filepath.Dir(folder) {
		folder = filepath.Dir(folder)
	}
	return uint64(stat.Dev)
}

func (k *Keeper) checkMounted() error {
	if k.archive == nil {
		return nil
	}
	if _, err := os.Stat(k.Archive + markSuffix); err != nil {
		return fmt.Errorf(`%w, or is new and needs "tallyboard member mark-archive": %w`, errArchiveAway, err)
	}
	return nil
}
