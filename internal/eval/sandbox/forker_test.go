package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// A copy of a process with other threads would inherit their locks, and never see them released.
func TestTheForkerHasOneThreadAndKeepsNoSocket(t *testing.T) {
	pool, m, features := testPool(t, Options{}, Probe()), network(t, 3, 4), testFeatures(t, normals(3), 3)
	for range 5 {
		mustRun(t, pool, m, features, 1)
	}
	// The forker leads the children's process group.
	pid, err := unix.Getpgid(nextChild(pool).os.Pid)
	if err != nil {
		t.Fatal(err)
	}
	if threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)); len(threads) != 1 {
		t.Errorf("the forker has %d threads", len(threads))
	}
	// A child that inherited another's socket could read that one's model. The newest may not be closed yet.
	open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	sockets := slices.DeleteFunc(open, func(path string) bool {
		target, _ := os.Readlink(path)
		return !strings.HasPrefix(target, "socket:")
	})
	if len(sockets) < 1 || len(sockets) > 2 {
		t.Errorf("the forker has %d sockets", len(sockets))
	}
}

func TestAKilledForkerIsReplaced(t *testing.T) {
	pool, m, features := testPool(t, Options{}, Probe()), network(t, 3, 4), testFeatures(t, normals(3), 3)
	first := pool.forker
	first.kill()
	eventually(func() bool {
		mustRun(t, pool, m, features, 1)
		return pool.forker != first
	})
	mustRun(t, pool, m, features, 1)
	mustRun(t, pool, m, features, 1)
}

// Each of these is initialised after much of the rest of the program, which every child would then pay for.
func TestChildImportsNothingLate(t *testing.T) {
	imports, err := exec.Command("go", "list", "-deps").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, late := range []string{"net", "os/exec", "path/filepath", "regexp", "runtime/debug", "testing"} {
		if slices.Contains(strings.Fields(string(imports)), late) {
			t.Errorf("the package depends on %s", late)
		}
	}
}
