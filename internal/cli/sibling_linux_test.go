package cli

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// As under "unshare --pid", which leaves the /proc of the namespace around it, where each thread has another number.
func TestAProgramWithProcessIDsOfItsOwnDoesNotWaitForItself(t *testing.T) {
	const inside = "TALLYBOARD_TEST_INSIDE"
	if os.Getenv(inside) != "" {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		began := time.Now()
		stopHandling()
		if time.Since(began) >= handlerPatience {
			t.Error("it waited until it gave up")
		}
		return
	}
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	child := exec.Command(self, "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inside+"=1")
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	said, err := child.CombinedOutput()
	if child.Process == nil {
		t.Skipf("this system allows no such namespace: %v", err)
	}
	if err != nil {
		t.Errorf("%v: %s", err, said)
	}
}
