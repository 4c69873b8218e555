package original

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyTheStampedFolderIsTheOriginal(t *testing.T) {
	home := t.TempDir()
	dir, moved, backup := filepath.Join(home, "data"), filepath.Join(home, "moved"), filepath.Join(home, "backup")
	expect := func(what string, err error, dir string, want bool) {
		t.Helper()
		if err != nil || Is(dir) != want {
			t.Fatalf("%s: original is %v, with the error %v", what, Is(dir), err)
		}
		time.Sleep(20 * time.Millisecond) // a file system's clock is coarse
	}
	expect("an empty folder", os.Mkdir(dir, 0o700), dir, false)
	expect("a stamped one", Stamp(dir), dir, true)
	expect("a copy", os.CopyFS(backup, os.DirFS(dir)), backup, false)
	expect("a new stamp", Stamp(dir), dir, true)
	expect("a new name", os.Rename(dir, moved), moved, true)
	old, _ := os.ReadFile(filepath.Join(backup, stampFile))
	expect("a backup that was written over it", os.WriteFile(filepath.Join(moved, stampFile), old, 0o600), moved, false)
}
