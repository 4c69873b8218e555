package local

import (
	"os"
	"path/filepath"
	"regexp"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// Versions 1 and 2 wrote these zeros for the defaults, and they are now refused.
var unsetNoise = regexp.MustCompile(`, (?:delta|scores_per_team) = 0(,| })`)

// migrateChallenges takes those out. The terms stay as they were.
func (c *Consortium) migrateChallenges() error {
	names, err := c.list(challengesFolder, ".toml")
	if err != nil {
		return err
	}
	for _, name := range names {
		path := filepath.Join(c.Dir, challengesFolder, name+".toml")
		text, err := os.ReadFile(path)
		if unsetNoise.Match(text) {
			err = durable.WriteFile(path, unsetNoise.ReplaceAll(text, []byte("$1")), 0o644)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
