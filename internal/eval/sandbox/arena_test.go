package sandbox

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// P803. A test cannot call C, so the checks are a program of their own.
func TestAnArenasBlocksAreWipedAndApart(t *testing.T) {
	program := filepath.Join(t.TempDir(), "check")
	for _, command := range [][]string{
		{"cc", "-O2", "-fno-builtin", "-fno-strict-aliasing", "-pthread", "-o", program, "testdata/arena_check.c", "arena.c"},
		{program},
	} {
		if output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", command[0], err, output)
		}
	}
}
