package ort

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// TestLoadFromACopiedDirectory builds a program, since a test binary looks for
// the library in a place of its own.
func TestLoadFromACopiedDirectory(t *testing.T) {
	library, err := Find()
	if err != nil {
		t.Fatal(err)
	}
	bin := t.TempDir()
	program := filepath.Join(bin, "load")
	if out, err := exec.Command("go", "build", "-o", program, "./testdata/load").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	// The working directory stays inside the module, whose library must not be used.
	expect := func(want, variable string) {
		t.Helper()
		cmd := exec.Command(program)
		cmd.Env = []string{PathVariable + "=" + variable}
		if out, _ := cmd.CombinedOutput(); !strings.Contains(string(out), want) {
			t.Errorf("with %s=%q: got %q, want %q", PathVariable, variable, out, want)
		}
	}
	expect("make runtime", "")
	expect("loaded", library)

	beside := filepath.Join(bin, libraryPath)
	if err := os.Mkdir(filepath.Dir(beside), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink(library, beside); err != nil {
		t.Fatal(err)
	}
	expect("loaded", "")
	expect("cannot find", filepath.Join(bin, "absent.so"))
	expect("cannot load", "ort.go")
}

func TestLoadTwice(t *testing.T) {
	for range 2 {
		if err := Load(); err != nil {
			t.Fatal(err)
		}
	}
}
