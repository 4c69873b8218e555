// Package bugtest marks a test as expected to fail, because it shows a bug that is still open.
//
// The mark is the test's first statement, and names the bug's file in journal/bugs by its id:
//
//	if bugtest.StillOpen(t, "P9") {
//		return
//	}
//
// The test still runs, in a process of its own, so that a panic in it hides no other test. Whoever fixes
// the bug deletes the mark. With KNOWN_BUGS=fail in the environment, marks are ignored.
package bugtest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const (
	// With modeVariable set to "fail", an open bug's test fails like any other. The gain was not measured. It is off so that CI passes while bugs are
	// open. Set it to see such a bug, or to try a fix. See journal/2027-01-05-pass-1.md.
	modeVariable = "KNOWN_BUGS"
	// logVariable names a file that gets a line for each marked test, since go test prints nothing of a test that passes.
	logVariable = "KNOWN_BUGS_LOG"
	// setUpFailed is how a test's own process tells that it never came to its bug.
	setUpFailed = "the set-up failed, which shows no bug:"
	// patience ends a marked test whose bug is a hang.
	patience = 10 * time.Minute
)

// StillOpen runs the calling test in another process, reports how it ended, and returns true. The caller must
// then return. In that other process it returns false, and the test goes on.
//
// A marked test that passes does not fail, since some bugs are races. One that could not be run does.
func StillOpen(t *testing.T, bug string) bool {
	t.Helper()
	if os.Getenv(modeVariable) == "fail" {
		return false
	}
	if testing.Short() {
		t.Skip("the test of an open bug may pass or fail, so a short run gains nothing by it")
	}
	t.Parallel()
	output, err := runAlone(t)
	var exit *exec.ExitError
	switch {
	case !strings.Contains(output, "=== RUN   "+t.Name()):
		t.Fatalf("the test of %s did not start: %v\n%s", bug, err, output)
	case strings.Contains(output, setUpFailed):
		t.Fatalf("the test of %s failed for another reason:\n%s", bug, output)
	case errors.As(err, &exit):
		report(t, bug, "failed, as expected")
	case strings.Contains(output, "--- SKIP: "+t.Name()+" "):
		report(t, bug, "CANNOT RUN on this machine")
	default:
		report(t, bug, "PASSED, although it is marked as expected to fail")
	}
	t.Log(output)
	return true
}

// SetUpFailed fails a test, even if it is marked as expected to fail.
func SetUpFailed(t *testing.T, reason any) {
	t.Helper()
	t.Fatal(setUpFailed, reason)
}

func runAlone(t *testing.T) (string, error) {
	// A test that fails keeps its folders, so the process gets one that is removed. Its path is short, to leave room for sockets' names.
	folder, err := os.MkdirTemp("", "bug")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(folder)
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+regexp.QuoteMeta(t.Name())+"$", "-test.timeout="+patience.String())
	cmd.Env = append(os.Environ(), modeVariable+"=fail", "TMPDIR="+folder)
	cmd.WaitDelay = 10 * time.Second
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func report(t *testing.T, bug, outcome string) {
	line := fmt.Sprintf("%-4s %s %s\n", bug, t.Name(), outcome)
	t.Log(line)
	path := os.Getenv(logVariable)
	if path == "" {
		return
	}
	file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.WriteString(line)
	if err := errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
}
