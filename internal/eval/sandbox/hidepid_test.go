package sandbox

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestMemoryIsLimitedWhereProcHidesTheChildren(t *testing.T) {
	// Root's group and its right to trace would each see through hidepid.
	hidden := func(command ...string) *exec.Cmd {
		const script = `mount -t proc -o hidepid=2 proc /proc && exec setpriv --regid 65534 --clear-groups --bounding-set -sys_ptrace "$@"`
		return exec.CommandContext(t.Context(), "unshare", append([]string{"--mount", "--pid", "--kill-child", "sh", "-c", script, "sh"}, command...)...)
	}
	if said, err := hidden("true").CombinedOutput(); err != nil {
		t.Skipf("mounting /proc takes root: %v: %s", err, said)
	}
	const name = "TestShortageOfMemoryIsNeverAPrediction"
	said, err := hidden(os.Args[0], "-test.v", "-test.run", "^"+name+"$").CombinedOutput()
	if err != nil || !strings.Contains(string(said), "--- PASS: "+name) {
		t.Errorf("%v: %s", err, said)
	}
}
