package original

import (
	"os"
	"path/filepath"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// unusedFor is short because a copy of the file may be used elsewhere, which leaves the mark here.
const unusedFor = 24 * time.Hour

func unusedMark(file string) string {
	return filepath.Join(filepath.Dir(file), "."+filepath.Base(file)+".unused")
}

// MarkUnused notes beside a new file that nothing has used it. No copy of the mark counts.
func MarkUnused(file string) error {
	if err := durable.MkdirAll(unusedMark(file), 0o700); err != nil {
		return err
	}
	return Stamp(unusedMark(file))
}

// Use removes that mark for good, and reports whether this is known to be the file's first use.
func Use(file string) (first bool) {
	mark := unusedMark(file)
	info, err := os.Stat(mark)
	if err != nil {
		return false
	}
	first = Is(mark) && time.Since(info.ModTime()).Abs() < unusedFor
	return os.RemoveAll(mark) == nil && durable.SyncDir(filepath.Dir(mark)) == nil && first
}
