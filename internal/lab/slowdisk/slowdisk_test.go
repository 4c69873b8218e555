package slowdisk

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

func TestAProgramsSyncsAreHeldAndNobodyElses(t *testing.T) {
	const delay = 50 * time.Millisecond
	path := filepath.Join(t.TempDir(), "file")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	disk, ended, began := New(delay), make(chan error), time.Now()
	go func() {
		runtime.LockOSThread()
		err := disk.SlowThisThread()
		if err == nil {
			err = exec.Command("sh", "-c", `sync "$0" && sync --data "$0" && sync "$0"`, path).Run()
		}
		ended <- err
	}()
	if err := <-ended; err != nil {
		t.Fatal(err)
	}
	if took := time.Since(began); took < 3*delay {
		t.Errorf("three syncs in turn took only %v", took)
	}
	if err := file.Sync(); err != nil {
		t.Fatal(err)
	}
	if got, want := disk.Usage(), (Usage{Syncs: 3, Busy: 3 * delay}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
