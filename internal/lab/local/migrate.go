package local

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// migrateChallenges takes out the "delta = 0" that versions 1 and 2 wrote for the default, which is now refused. The terms stay as they were.
func (c *Consortium) migrateChallenges() error {
	names, err := c.list(challengesFolder, ".toml")
	if err != nil {
		return err
	}
	for _, name := range names {
		path := filepath.Join(c.Dir, challengesFolder, name+".toml")
		text, err := os.ReadFile(path)
		if before, after, found := bytes.Cut(text, []byte(", delta = 0, teams = ")); found {
			err = durable.WriteFile(path, bytes.Join([][]byte{before, after}, []byte(", teams = ")), 0o644)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
