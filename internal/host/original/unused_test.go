package original

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyANewFileInItsOwnPlaceHasAFirstUse(t *testing.T) {
	home, backup := t.TempDir(), t.TempDir()
	key, old, yesterday := filepath.Join(home, "key"), filepath.Join(home, "old"), time.Now().Add(-unusedFor)
	if err := errors.Join(MarkUnused(key), MarkUnused(old), os.CopyFS(backup, os.DirFS(home)), os.Chtimes(unusedMark(old), yesterday, yesterday)); err != nil {
		t.Fatal(err)
	}
	if !Use(key) {
		t.Error("the first use did not count")
	}
	for _, file := range []string{key, old, filepath.Join(backup, "key"), filepath.Join(home, "unmarked")} {
		if Use(file) {
			t.Errorf("%s passed for unused", file)
		}
	}
}
