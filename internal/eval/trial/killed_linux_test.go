//go:build cgo

package trial

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
)

// W513: the bins that stand in where nothing can run a model are other bins, and make another submission.
func TestAKilledProcessDoesNotPassForAMachineWithNoSandbox(t *testing.T) {
	killed, starts := errors.New("signal: killed"), 0
	_, err := startPool(func(sandbox.Options) (*sandbox.Pool, error) {
		starts++
		if starts == 1 {
			return nil, killed
		}
		return new(sandbox.Pool), nil
	})
	if err != nil {
		t.Errorf("one failed start gave %v", err)
	}
	for cause, want := range map[error]bool{killed: true, noSandbox{killed, true}: true, noSandbox{sandbox.ErrUnsupported, false}: false} {
		if MayPass(fmt.Errorf("%w: %w", ErrCannotRun, cause)) != want || MayPass(ErrNoSample) {
			t.Errorf("%#v: want that it may pass: %v", cause, want)
		}
	}
}
