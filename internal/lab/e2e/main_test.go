package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/ort"
)

var (
	binFolder string
	// Each binary is built once, by the first test that needs it.
	plainBinary = sync.OnceValues(func() (string, error) { return build("plain") })
	raceBinary  = sync.OnceValues(func() (string, error) { return build("race", "-race") })
)

func TestMain(m *testing.M) {
	if err := setUpSuite(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.RemoveAll(binFolder)
		os.Exit(1)
	}
	defer os.RemoveAll(binFolder)
	m.Run()
}

// prepare lays a folder out as "make build" does, with the runtime beside the binary.
func setUpSuite() error {
	library, err := ort.Find()
	if err != nil {
		return err
	}
	binFolder, err = os.MkdirTemp("", "tallyboard-bin-")
	if err != nil {
		return err
	}
	for _, kind := range []string{"plain", "race"} {
		folder := filepath.Join(binFolder, kind)
		if err := errors.Join(os.Mkdir(folder, 0o700), os.Symlink(filepath.Dir(library), filepath.Join(folder, "lib"))); err != nil {
			return err
		}
	}
	_, err = plainBinary()
	return err
}

// build puts all four programs in a folder, and returns the path of the one that people type.
func build(name string, flags ...string) (string, error) {
	folder := filepath.Join(binFolder, name)
	cmd := exec.Command("go", "build", "-buildvcs=false", "-o", folder)
	cmd.Args = append(append(cmd.Args, flags...), "github.com/tallyboard/tallyboard/cmd/tallyboard...")
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", name, err, out)
	}
	return filepath.Join(folder, "tallyboard"), nil
}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// upTo returns 0 to n-1.
func upTo(n int) (all []int) {
	for i := range n {
		all = append(all, i)
	}
	return all
}
