package identity

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAHugeFileIsNotReadToItsEnd(t *testing.T) {
	path := filepath.Join(t.TempDir(), "huge")
	if err := os.WriteFile(path, make([]byte, maxFileBytes+1), 0o600); err != nil {
		t.Fatal(err)
	}
	if data, err := readFile(path); err != nil || len(data) != maxFileBytes {
		t.Errorf("read %d bytes: %v", len(data), err)
	}
}
