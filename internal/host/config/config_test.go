package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSettingsAreReadAsWindowsSavesThem(t *testing.T) {
	for _, content := range []string{"a='é'\r\n", "\uFEFFa='é'", "\xff\xfea\x00=\x00'\x00\xe9\x00'\x00", "\xfe\xff\x00a\x00=\x00'\x00\xe9\x00'"} {
		path := filepath.Join(t.TempDir(), "settings.toml")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		var settings struct{ A string }
		if err := Read(path, &settings); err != nil || settings.A != "é" {
			t.Errorf("%q: got %q, %v", content, settings.A, err)
		}
	}
}
