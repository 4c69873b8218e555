package backup

import (
	"fmt"
	"os"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// measureDisk is replaced in tests.
var measureDisk = durable.MeasureDisk

// checkRoom keeps a backup out of the reserve, since a member stops when its disk is full. It does so on any disk,
// because two file systems may share their room without showing it.
func checkRoom(folder string, bytes uint64) error {
	if _, free, needed := measureDisk(folder, bytes); free < needed {
		return fmt.Errorf("the backup's disk has %d MiB free, and needs %d with its reserve; make room, or name a folder on another disk", free>>20, needed>>20+1)
	}
	return nil
}

// bytesIn adds up the files directly in some folders. Whoever reads those reports any that cannot be read.
func bytesIn(folders ...string) (bytes uint64) {
	for _, folder := range folders {
		entries, _ := os.ReadDir(folder)
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
				bytes += uint64(info.Size())
			}
		}
	}
	return bytes
}
