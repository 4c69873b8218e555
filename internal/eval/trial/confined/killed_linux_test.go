//go:build cgo

package confined

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/eval/trial"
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
	for cause, want := range map[error]bool{killed: true, absent{killed, true}: true, absent{sandbox.ErrUnsupported, false}: false} {
		if trial.MayPass(fmt.Errorf("%w: %w", trial.ErrCannotRun, cause)) != want || trial.MayPass(trial.ErrNoSample) {
			t.Errorf("%#v: want that it may pass: %v", cause, want)
		}
	}
}
