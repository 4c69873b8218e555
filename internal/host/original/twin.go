package original

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// Where a file system keeps no times of birth, each stamp gets an empty twin, and holds its name and its time of change.
// No copy can have that time. An inode's number would not do, since those are used again.
// But chown, chmod and a new hard link all change it, and nothing tells those from a copy. The folder then counts as one, which is the safe mistake.

const twinPattern = "." + stampFile + "-twin-*"

// makeTwin returns what the stamp is to hold.
func makeTwin(dir string) (string, error) {
	twin, err := os.CreateTemp(dir, twinPattern)
	if err != nil {
		return "", err
	}
	if err := errors.Join(twin.Sync(), twin.Close(), durable.SyncDir(dir)); err != nil {
		return "", err
	}
	changed, err := timeOfChange(twin.Name())
	return filepath.Base(twin.Name()) + " " + changed, err
}

func matchesTwin(dir, stamp string) bool {
	name, kept, _ := strings.Cut(stamp, " ")
	changed, err := timeOfChange(filepath.Join(dir, name))
	return err == nil && kept == changed
}

func twinsIn(dir string) []string {
	names, _ := fs.Glob(os.DirFS(dir), twinPattern) // only a pattern can be at fault
	return names
}

// NeedsTwins reports whether a folder is on such a file system.
func NeedsTwins(dir string) bool {
	folder, err := os.Open(dir)
	if err != nil {
		return false
	}
	defer folder.Close()
	_, known := birthOf(folder)
	return !known
}
