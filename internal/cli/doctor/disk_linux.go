package doctor

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/host/original"
)

// DiskNeeds is what a party asks of the disk under its data folder.
type DiskNeeds struct {
	LeastBytes, AmpleBytes uint64
	SlowSync               time.Duration
}

var (
	// A member keeps about 2 MB for each proved score over 40 hospitals, so 10 GB on a deadline's day.
	// Five such days are ample. It syncs several times in each block.
	MemberDisk = DiskNeeds{LeastBytes: 1 << 30, AmpleBytes: 50 << 30, SlowSync: 50 * time.Millisecond}
	// A hospital keeps only a few small files, and large sets while it runs.
	HospitalDisk = DiskNeeds{LeastBytes: 64 << 20, AmpleBytes: 1 << 30, SlowSync: 500 * time.Millisecond}
)

// Disk writes and syncs a file where the data folder is, or would be made.
func Disk(folder string, needs DiskNeeds) Finding {
	dir := nearestExisting(folder)
	var stat unix.Statfs_t
	statErr := unix.Statfs(dir, &stat)
	free := stat.Bavail * uint64(stat.Bsize)
	if statErr == nil && free < needs.LeastBytes {
		return found("disk", Fail, "only %d MiB are free under %s; make room, or set data to another disk", free>>20, folder)
	}
	sync, err := timeSync(dir)
	err = errors.Join(statErr, err)
	switch {
	case err != nil:
		return found("disk", Fail, "cannot write to %s: %v; give it to the user that runs the node, or set data to another folder", folder, err)
	case stat.Type == unix.TMPFS_MAGIC || stat.Type == unix.RAMFS_MAGIC:
		return found("disk", Warn, "%s is in memory, and is lost with the power; set data to a folder on a disk", folder)
	case original.NeedsTwins(dir):
		return found("disk", Warn, "the file system of %s keeps no times of birth, so after chown, chmod or a backup by hard links the folder counts as a copy; "+
			"do those to one node at a time, or use ext4 or XFS", folder)
	case free < needs.AmpleBytes:
		return found("disk", Warn, "only %d MiB are free under %s; allow %d GiB", free>>20, folder, needs.AmpleBytes>>30)
	case sync > needs.SlowSync:
		return found("disk", Warn, "a sync under %s takes %v, which slows every score; use a local SSD", folder, sync)
	}
	return found("disk", OK, "%s has %d GiB free, and a sync takes %v", folder, free>>30, sync)
}

func nearestExisting(path string) string {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path) {
		return nearestExisting(filepath.Dir(path))
	}
	return path
}

// timeSync returns the median time of a few small synced writes.
func timeSync(dir string) (time.Duration, error) {
	file, err := os.CreateTemp(dir, "doctor-*")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	took := make([]time.Duration, 5)
	for i := range took {
		began := time.Now()
		if _, err := file.Write(make([]byte, 4096)); err != nil {
			return 0, err
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
		took[i] = time.Since(began).Round(10 * time.Microsecond)
	}
	slices.Sort(took)
	return took[len(took)/2], nil
}
