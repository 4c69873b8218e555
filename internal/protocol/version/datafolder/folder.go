// Package datafolder marks a node's data folder with the version of its layout, and locks it. A node calls [Lock] before it touches the folder.
package datafolder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
)

// Mark makes sure that a data folder has a layout that this program knows, and marks it with the newest, so that
// older programs keep out. Call it before anything else touches the folder: one from a newer program is left exactly as it was.
func Mark(dir string, known uint32) error {
	if found, err := readMark(dir, known); found == known || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.WritePrivate(filepath.Join(dir, markFile), fmt.Appendln(nil, known))
}

// IsMarked reports whether a folder has the mark of exactly this version.
func IsMarked(dir string, known uint32) bool {
	found, _ := readMark(dir, known)
	return found == known
}

const markFile = "VERSION"

// Check is [Mark] for a command that makes no folder. Its error is [fs.ErrNotExist] if there is no mark.
func Check(dir string, known uint32) error {
	_, err := readMark(dir, known)
	return err
}

func readMark(dir string, known uint32) (uint32, error) {
	path := filepath.Join(dir, markFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	found, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%s is damaged; check the disk, and put that file back from a backup, or if no newer program has used this folder, write %d in it", path, known)
	}
	if uint32(found) > known {
		return 0, fmt.Errorf("%s was left untouched, since %w", dir, &version.TooOld{What: "data folders", Found: uint32(found), Known: known})
	}
	return uint32(found), nil
}
