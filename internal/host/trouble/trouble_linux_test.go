package trouble

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// roleVariable makes the test's program one that is short of threads, or the one that lifts its parent's limit.
const roleVariable = "TROUBLE_ROLE"

func inRole(role string) *exec.Cmd {
	cmd := exec.Command("/proc/self/exe")
	cmd.Env = []string{roleVariable + "=" + role}
	return cmd
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func TestMain(m *testing.M) {
	var usual unix.Rlimit
	must(unix.Getrlimit(unix.RLIMIT_NPROC, &usual))
	switch role := os.Getenv(roleVariable); role {
	case "":
		m.Run()
	case "lifter":
		time.Sleep(time.Second) // five times what Go's runtime waits
		must(unix.Prlimit(os.Getppid(), unix.RLIMIT_NPROC, &usual, nil))
	default:
		const nobody = 65534
		if os.Getuid() == 0 && syscall.Setuid(nobody) != nil {
			fmt.Print("unlimited")
			return
		}
		WaitForThreads(100 * time.Millisecond)
		if role == "passing" {
			WaitForThreads(NodesPatience)
			must(inRole("lifter").Start())
		}
		must(unix.Setrlimit(unix.RLIMIT_NPROC, &unix.Rlimit{Cur: 1, Max: usual.Max}))
		var started sync.WaitGroup
		for range 64 {
			started.Add(1)
			go func() {
				runtime.LockOSThread()
				started.Done()
				select {}
			}()
		}
		started.Wait()
		var now unix.Rlimit
		must(unix.Getrlimit(unix.RLIMIT_NPROC, &now))
		if now != usual {
			fmt.Print("unlimited")
		}
	}
}

// K19.
func TestAShortageOfThreadsIsWaitedOutOrStopsTheProcessInPlainWords(t *testing.T) {
	for role, status := range map[string]int{"passing": 0, "lasting": 1} {
		cmd := inRole(role)
		output, err := cmd.CombinedOutput()
		if string(output) == "unlimited" {
			t.Skip("this system does not hold the test to a limit on threads")
		}
		if cmd.ProcessState.ExitCode() != status || strings.Contains(string(output), "no more threads") != (status == 1) {
			t.Errorf("a %s shortage gave %v:\n%.200s", role, err, output)
		}
	}
}
