//go:build unix

package challenge

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var oneFeature = &wire.ChallengeSpec{Features: []string{"x"}, Targets: []*wire.Target{{Label: "y", Classes: []string{"no", "yes"}}}}

// To open a pipe that has no writer takes for ever.
func TestTheWaitForASampleEndsWithItsContext(t *testing.T) {
	t.Parallel() // it leaves a reader behind, so it must come after the test that counts children
	path := filepath.Join(t.TempDir(), "sample.csv")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	go cancel()
	if _, err := LoadPublicSample(ctx, path, oneFeature, false); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	if writer, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
		os.Remove(path)
		writer.Close()
	}
}

// It is not parallel, since it counts the page faults of all children.
func TestASampleThatIsReadInProcessStartsNoProgram(t *testing.T) {
	path, saved := filepath.Join(t.TempDir(), "sample.parquet"), &records.Set{Schema: Schema(oneFeature), Features: []float32{1, 2}, Labels: []int{0, 1}}
	if err := saved.Save(path); err != nil {
		t.Fatal(err)
	}
	for _, inProcess := range []bool{false, true} {
		var before, after syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_CHILDREN, &before)
		set, err := LoadPublicSample(t.Context(), path, oneFeature, inProcess)
		syscall.Getrusage(syscall.RUSAGE_CHILDREN, &after)
		if started := after.Minflt > before.Minflt; err != nil || started == inProcess || !slices.Equal(set.Features, saved.Features) {
			t.Errorf("in process: %v; a program was started: %v; the error: %v", inProcess, started, err)
		}
	}
}
