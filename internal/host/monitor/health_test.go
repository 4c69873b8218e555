package monitor

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAWitnessThatRefusesWritesFailsTheProbeAndAMissingOneDoesNot(t *testing.T) {
	h := &Health{Folder: t.TempDir(), Witness: filepath.Join(t.TempDir(), "witness")}
	if err := os.WriteFile(filepath.Join(h.Folder, "lock"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := h.checkDisk(t.Context()); err != nil {
		t.Errorf("with no witness yet: %v", err)
	}
	if err := os.Mkdir(h.Witness, 0o700); err != nil { // which not even root can open for writing
		t.Fatal(err)
	}
	if err := h.checkDisk(t.Context()); err == nil || !strings.Contains(err.Error(), "its disk fails") {
		t.Errorf("with one that cannot be written: %v", err)
	}
}
