package settings

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/BurntSushi/toml"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// Write saves the settings, with their paths as they stand. If they hold a proxy's password, only the file's owner can read it.
func (c *Config) Write(path string) error {
	if err := c.Check(); err != nil {
		return err
	}
	encoded, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	mode := fs.FileMode(0o644)
	if strings.Contains(c.Routes.Proxy, "@") {
		mode = 0o600
	}
	return rewrite(path, withDottedKeys(string(encoded)), mode)
}

// rewrite replaces one of the operator's files.
func rewrite(path string, content []byte, mode fs.FileMode) error {
	target, err := followLink(path)
	if err != nil {
		return err
	}
	return durable.WriteFile(target, content, mode)
}

// followLink returns the file to replace. If a link itself were replaced, later edits of what it led to would never be read.
func followLink(path string) (string, error) {
	if isLink(path) {
		return filepath.EvalSymlinks(path)
	}
	return path, nil
}

func isLink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}

// withDottedKeys leaves no table in the encoder's output but each challenge's own, since any other would take in the lines that an operator adds after it.
func withDottedKeys(encoded string) []byte {
	var text bytes.Buffer
	prefix := ""
	for line := range strings.Lines(encoded) {
		switch line := strings.TrimSpace(line); {
		case line == "":
		case line == "[[challenge]]":
			prefix = ""
			text.WriteString("\n# What follows is for this challenge alone. Settings for the whole hospital go at the top.\n" + line + "\n")
		case line[0] == '[':
			prefix = strings.TrimPrefix(strings.Trim(line, "[]"), "challenge.") + "."
		default:
			text.WriteString(prefix + line + "\n")
		}
	}
	return text.Bytes()
}
