package version

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderThatIsTooNewIsLeftUntouched(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	if err := errors.Join(MarkFolder(dir, 2), MarkFolder(dir, 2), MarkFolder(dir, 3)); err != nil {
		t.Fatal(err)
	}
	if _, ok := errors.AsType[*TooOld](MarkFolder(dir, 1)); !ok {
		t.Error("an older program took the folder")
	}
	entries, _ := os.ReadDir(dir)
	if text, _ := os.ReadFile(filepath.Join(dir, "VERSION")); len(entries) != 1 || string(text) != "2\n" {
		t.Errorf("the folder holds %v, with the version %q", entries, text)
	}
}
