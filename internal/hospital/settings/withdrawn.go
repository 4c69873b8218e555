package settings

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/textfile"
)

// The ids of the patients who have withdrawn are listed twice, one on each line: in a file that the settings name, and in the data folder.
// The ledger must not learn of them, so it can show only that some are missing. This way neither a lost folder nor old settings bring a patient back.
const withdrawnFile = "withdrawn.txt"

// withdrawnList returns where the first list is. Settings from before the first withdrawal name none.
func (c *Config) withdrawnList() string {
	return cmp.Or(c.Withdrawn, filepath.Join(filepath.Dir(c.Path), c.Name+"."+withdrawnFile))
}

// ReadWithdrawn returns the ids that are on either list, each once and the earliest first. A list that the settings name must be there.
func (c *Config) ReadWithdrawn() (ids []string, _ error) {
	for _, path := range []string{c.withdrawnList(), filepath.Join(c.Data, withdrawnFile)} {
		text, err := readOften(path)
		if err != nil && (path == c.Withdrawn || !errors.Is(err, fs.ErrNotExist) || isLink(path)) {
			return nil, fmt.Errorf("the patients who have withdrawn: %w; restore that file, from a backup or from the data folder's %s", err, withdrawnFile)
		}
		for line := range strings.FieldsFuncSeq(string(text), func(r rune) bool { return r == '\n' || r == '\r' }) {
			if id := strings.TrimSpace(line); id != "" {
				ids = append(ids, id)
			}
		}
	}
	return Distinct(ids), nil
}

// Distinct removes each of some values that repeats an earlier one.
func Distinct[T comparable](values []T) []T {
	seen := map[T]bool{}
	return slices.DeleteFunc(values, func(value T) bool {
		repeats := seen[value]
		seen[value] = true
		return repeats
	})
}

// listOf begins with an empty line if the start of the first id would be read as a byte order mark.
func listOf(ids []string) []byte {
	list := []byte(strings.Join(ids, "\n") + "\n")
	if !bytes.Equal(textfile.Decode(list), list) {
		return slices.Concat([]byte("\n"), list)
	}
	return list
}

// TakeTurn must surround a reading of the lists and the writing that follows it, or two writers would each drop the other's patients.
func (c *Config) TakeTurn() (done func()) { return durable.TakeTurn(filepath.Dir(c.Path)) }

// WriteWithdrawn replaces both lists. The first holds by itself if the rest is cut short.
func (c *Config) WriteWithdrawn(ids []string) error {
	if err := rewrite(c.withdrawnList(), listOf(ids), 0o600); err != nil {
		return err
	}
	return c.copyToData(ids)
}

// CopyWithdrawn gives a new or old data folder the whole list.
func (c *Config) CopyWithdrawn() error {
	defer c.TakeTurn()()
	ids, err := c.ReadWithdrawn()
	if err != nil {
		return err
	}
	return c.copyToData(ids)
}

func (c *Config) copyToData(ids []string) error {
	path := filepath.Join(c.Data, withdrawnFile)
	if kept, _ := os.ReadFile(path); len(ids) == 0 || bytes.Equal(kept, listOf(ids)) {
		return nil
	}
	if _, err := os.Stat(c.Data); errors.Is(err, fs.ErrNotExist) {
		return nil // only the node makes its folder
	}
	return rewrite(path, listOf(ids), 0o600)
}

// NameWithdrawn has the settings' file name the first list, if it does not yet, so that a loss of that list is noticed.
func (c *Config) NameWithdrawn() error {
	if c.Withdrawn != "" {
		return nil
	}
	line := fmt.Sprintf("withdrawn = %q", filepath.Base(c.withdrawnList()))
	settings, unread := textfile.Read(c.Path)
	info, err := os.Stat(c.Path)
	err = cmp.Or(unread, err)
	if err == nil && info.Sys().(*syscall.Stat_t).Nlink > 1 {
		err = errors.New("the file has another name, from which a change would part it")
	}
	if err == nil {
		err = rewrite(c.Path, fmt.Appendf(nil, "%s\n%s", line, settings), info.Mode().Perm())
	}
	if err != nil {
		return fmt.Errorf("add the line %s at the top of %s, which could not be done for you: %w", line, c.Path, err)
	}
	return nil
}
