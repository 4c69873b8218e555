package settings

import (
	"bytes"
	"io/fs"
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
	return durable.WriteFile(path, withDottedKeys(string(encoded)), mode)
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
