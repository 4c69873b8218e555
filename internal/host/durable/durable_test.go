package durable

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestReadersSeeOnlyWholeFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	const size = 1 << 16
	var writers sync.WaitGroup
	for fill := range byte(4) {
		writers.Go(func() {
			for range 10 {
				if err := WriteFile(path, bytes.Repeat([]byte{fill}, size), 0o640); err != nil {
					t.Error(err)
				}
				if got, err := os.ReadFile(path); err != nil || len(got) != size || bytes.Count(got, got[:1]) != size {
					t.Errorf("read a mixture of %d bytes: %v", len(got), err)
				}
			}
		})
	}
	writers.Wait()
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o640 {
		t.Errorf("got %v, %v", info, err)
	}
}

func TestFailedWriteLeavesNothing(t *testing.T) {
	dir := t.TempDir()
	taken := filepath.Join(dir, "taken")
	if err := MkdirAll(filepath.Join(taken, "a", "b"), 0o700); err != nil {
		t.Fatal(err)
	}
	if WriteFile(taken, []byte("secret"), 0o600) == nil {
		t.Error("a file replaced a folder")
	}
	if left, _ := os.ReadDir(dir); len(left) != 1 {
		t.Errorf("left behind: %v", left)
	}
}

func TestMkdirAllRefusesAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if MkdirAll(path, 0o700) == nil {
		t.Error("a file passed for a folder")
	}
}

func TestLockWaitsForAHolderThatIsEnding(t *testing.T) {
	dir := t.TempDir()
	dying, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(100*time.Millisecond, func() { dying.Close() })
	lock, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	lock.Close()
}

func TestLockHasOneHolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	for range 2 {
		lock, err := Lock(dir)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Lock(dir); err == nil || !strings.Contains(err.Error(), "another process") {
			t.Errorf("second holder: %v", err)
		}
		lock.Close()
	}
}
