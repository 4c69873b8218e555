package datafolder

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/version"
)

func TestAFolderThatIsTooNewIsLeftUntouched(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	if err := errors.Join(Mark(dir, 2), Mark(dir, 2), Mark(dir, 3)); err != nil {
		t.Fatal(err)
	}
	if _, ok := errors.AsType[*version.TooOld](Mark(dir, 2)); !ok {
		t.Error("an older program took the folder")
	}
	entries, _ := os.ReadDir(dir)
	if text, _ := os.ReadFile(filepath.Join(dir, "VERSION")); len(entries) != 1 || string(text) != "3\n" {
		t.Errorf("the folder holds %v, with the version %q", entries, text)
	}
}

// X200: a hospital's folder holds what nobody else can give back, such as which challenges it has retired.
func TestADamagedMarkIsMendedAndNotDeleted(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, markFile), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Mark(dir, 2); err == nil || !strings.Contains(err.Error(), "write 2 in it") {
		t.Errorf("got %v", err)
	}
}
