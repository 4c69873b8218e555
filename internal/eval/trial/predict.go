package trial

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

// PythonVariable is the environment variable that can name the Python to try models with, where there is no sandbox.
const PythonVariable = "TALLYBOARD_PYTHON"

// A Machine is where models are tried.
type Machine struct {
	// Sandbox is Predict of package confined. It is nil in someone else's program.
	Sandbox func(ctx context.Context, m *model.Model, set *records.Set, judge func(patient int, masks [][]byte) error) ([]readout.Prediction, error)

	keepsDenormals *bool // is set, unless it is nil, by a Python that cannot take them as 0 as hospitals do
}

func (on Machine) predictInSandbox(ctx context.Context, m *model.Model, set *records.Set, judge func(patient int, masks [][]byte) error) ([]readout.Prediction, error) {
	if on.Sandbox == nil {
		return nil, notLinked{}
	}
	return on.Sandbox(ctx, m, set, judge)
}

// predict is [Machine.predictJudged] where no masks are wanted.
func (on Machine) predict(ctx context.Context, m *model.Model, set *records.Set) ([]readout.Prediction, error) {
	return on.predictJudged(ctx, m, set, nil)
}

// predictJudged runs a model in the sandbox that hospitals use. Where that cannot start, as on macOS and Windows,
// it uses the onnxruntime of the team's own Python. The model is the team's own, and so needs no confining.
func (on Machine) predictJudged(ctx context.Context, m *model.Model, set *records.Set, judge func(patient int, masks [][]byte) error) ([]readout.Prediction, error) {
	predictions, err := on.predictInSandbox(ctx, m, set, judge)
	if _, absent := err.(noSandbox); !absent {
		return predictions, err
	}
	programs := []string{"python3", "python"}
	if named := os.Getenv(PythonVariable); named != "" {
		programs = []string{named}
	}
	for _, program := range programs {
		p, errPython := startPython(ctx, program, m)
		if errors.Is(errPython, errNoPython) {
			continue
		}
		if errPython != nil {
			return nil, errPython
		}
		if on.keepsDenormals != nil && p.keepsDenormals && !m.IsUnguarded() {
			*on.keepsDenormals = true
		}
		predictions, errPython = p.predict(set, judge)
		return predictions, p.end(errPython)
	}
	return nil, fmt.Errorf("%w: %w, and %s has no onnxruntime. Run \"pip install onnxruntime\", or name a Python that has it in %s", ErrNoRuntime, err, programs[0], PythonVariable)
}

// MayPass reports whether a trial's error is a trouble that another trial on this machine may not have, such as a process that was killed.
func MayPass(err error) bool {
	if absent, ok := errors.AsType[noSandbox](err); ok {
		return absent.MayPass()
	}
	return errors.Is(err, ErrCannotRun)
}

// noSandbox is the reason why the sandbox could not start.
type noSandbox interface {
	error
	MayPass() bool // the machine has one
}

// notLinked is that reason in someone else's program.
type notLinked struct{}

func (notLinked) Error() string { return "this program has no sandbox" }
func (notLinked) MayPass() bool { return false }
