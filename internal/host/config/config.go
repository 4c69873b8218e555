// Package config reads and writes the TOML files in which operators keep settings.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/BurntSushi/toml"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/textfile"
)

// Read fills settings from a file, and refuses a key that settings has no place for.
func Read(path string, settings any) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	return Decode(path, string(text), settings)
}

// Decode is [Read] for text that has been read from the file already.
func Decode(path, text string, settings any) error {
	meta, err := toml.Decode(text, settings)
	// The parser's message can quote the value, which here may hold a password.
	if mistake, ok := errors.AsType[toml.ParseError](err); ok && strings.HasSuffix(mistake.LastKey, "proxy") {
		return fmt.Errorf("%s: line %d: write the proxy once, as a URL between single quotes", path, mistake.Position.Line)
	}
	if err != nil {
		return fmt.Errorf("%s: %w; mend that line", path, err)
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return fmt.Errorf("%s: there is no setting %q; check its spelling, and that this is the right file", path, unknown[0].String())
	}
	return nil
}

// Resolve makes each of the paths, which came from the file at path, relative to that file's folder.
// One that was left out stays empty.
func Resolve(path string, paths ...*string) {
	for _, p := range paths {
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(filepath.Dir(path), *p)
		}
	}
}

// Write saves settings, with their paths as they stand.
func Write(path string, settings any) error { return write(path, settings, 0o644) }

// WritePrivate is [Write] to a file that only its owner can read.
func WritePrivate(path string, settings any) error { return write(path, settings, 0o600) }

func write(path string, settings any, mode fs.FileMode) error {
	var text bytes.Buffer
	encoder := toml.NewEncoder(&text)
	encoder.Indent = ""
	if err := encoder.Encode(settings); err != nil {
		return err
	}
	return durable.WriteFile(path, text.Bytes(), mode)
}
