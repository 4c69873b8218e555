package settings

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/textfile"
)

// The ids of the patients who have withdrawn are listed twice, one on each line: in a file that the settings name, and in the data folder.
// The ledger must not learn of them, so it cannot give them back. This way neither a lost folder nor old settings bring a patient back.
const withdrawnFile = "withdrawn.txt"

// withdrawnList returns where the first list is. Settings from before the first withdrawal name none.
func (c *Config) withdrawnList() string {
	return cmp.Or(c.Withdrawn, filepath.Join(filepath.Dir(c.Path), c.Name+"."+withdrawnFile))
}

// ReadWithdrawn returns the ids that are on either list, sorted and each once. A list that the settings name must be there.
func (c *Config) ReadWithdrawn() (ids []string, _ error) {
	for _, path := range []string{c.withdrawnList(), filepath.Join(c.Data, withdrawnFile)} {
		text, err := textfile.Read(path)
		if err != nil && (path == c.Withdrawn || !errors.Is(err, fs.ErrNotExist)) {
			return nil, fmt.Errorf("the patients who have withdrawn: %w; restore that file, from a backup or from the data folder's %s", err, withdrawnFile)
		}
		for line := range strings.FieldsFuncSeq(string(text), func(r rune) bool { return r == '\n' || r == '\r' }) {
			if id := strings.TrimSpace(line); id != "" {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// WriteWithdrawn replaces both lists, and has the settings' file name the first if it does not yet.
// Each step holds by itself if the rest is cut short.
func (c *Config) WriteWithdrawn(ids []string) error {
	text := []byte(strings.Join(ids, "\n") + "\n")
	if err := durable.WriteFile(c.withdrawnList(), text, 0o600); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(c.Data, withdrawnFile), text, 0o600); err != nil && !errors.Is(err, fs.ErrNotExist) { // only the node makes its folder
		return err
	}
	if c.Withdrawn != "" {
		return nil
	}
	settings, err := textfile.Read(c.Path)
	if err != nil {
		return err
	}
	info, err := os.Stat(c.Path)
	if err != nil {
		return err
	}
	return durable.WriteFile(c.Path, fmt.Appendf(nil, "withdrawn = %q\n%s", filepath.Base(c.withdrawnList()), settings), info.Mode().Perm())
}
