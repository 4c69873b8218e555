package config

import (
	"os"
	"path/filepath"
	"strings"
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

func TestAMistakeInAProxyDoesNotShowItsPassword(t *testing.T) {
	err := Decode("node.toml", "[routes]\n"+`proxy = "http://svc:Winter\user@proxy"`, new(struct{ Routes struct{ Proxy string } }))
	if err == nil || strings.Contains(err.Error(), "Winter") || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("got %v", err)
	}
}
