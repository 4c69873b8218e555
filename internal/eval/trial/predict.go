package trial

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

// PythonVariable is the environment variable that can name the Python to try models with, where there is no sandbox.
const PythonVariable = "TALLYBOARD_PYTHON"

//go:embed predict.py
var predictScript string

// A Machine is where models are tried.
type Machine struct {
	// Sandbox is Predict of package confined. It is nil in someone else's program.
	Sandbox func(ctx context.Context, m *model.Model, set *records.Set, judge func(patient int, masks [][]byte) error) ([]model.Prediction, error)
}

func (on Machine) predictInSandbox(ctx context.Context, m *model.Model, set *records.Set, judge func(patient int, masks [][]byte) error) ([]model.Prediction, error) {
	if on.Sandbox == nil {
		return nil, notLinked{}
	}
	return on.Sandbox(ctx, m, set, judge)
}

// predict runs a model in the sandbox that hospitals use. Where that cannot start, as on macOS and Windows,
// it uses the onnxruntime of the team's own Python. The model is the team's own, and so needs no confining.
func (on Machine) predict(ctx context.Context, m *model.Model, set *records.Set) ([]model.Prediction, error) {
	predictions, err := on.predictInSandbox(ctx, m, set, nil)
	if _, absent := err.(noSandbox); !absent {
		return predictions, err
	}
	if m.Bundle != nil {
		return nil, fmt.Errorf("%w: %w, and only the sandbox runs a model on named inputs", ErrNoRuntime, err)
	}
	pythons := []string{"python3", "python"}
	if named := os.Getenv(PythonVariable); named != "" {
		pythons = []string{named}
	}
	for _, python := range pythons {
		if predictions, err := predictInPython(ctx, python, m, set); err == nil {
			return predictions, nil
		}
	}
	return nil, fmt.Errorf("%w: %w, and %s could not run it (\"pip install onnxruntime\" lets it)", ErrNoRuntime, err, pythons[0])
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

// predictInPython sends predict.py the model and the records, and reads back any labels and then any scores.
func predictInPython(ctx context.Context, python string, m *model.Model, set *records.Set) ([]model.Prediction, error) {
	input := bytes.NewBuffer(bytes.Clone(m.Runnable()))
	features, err := set.Values()
	if err != nil {
		return nil, err
	}
	if err := binary.Write(input, binary.LittleEndian, features); err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, python, "-c", predictScript,
		strconv.Itoa(len(m.Runnable())), strconv.Itoa(m.Batch), strings.Trim(fmt.Sprint(m.Shape), "[]"),
		strconv.FormatBool(m.IsUnguarded()), strconv.Itoa(m.Outputs.Width), m.Outputs.Label, m.Outputs.Scores)
	cmd.Stdin = input
	output, err := cmd.Output()
	if err != nil {
		return nil, err
	}
	var labels []int64
	if m.Outputs.Label != "" {
		labels = make([]int64, set.Len())
	}
	scores, predictions := make([]float64, set.Len()*m.Outputs.Width), make([]model.Prediction, set.Len()*len(m.Outputs.Tables()))
	answers := bytes.NewReader(output)
	if err := binary.Read(answers, binary.LittleEndian, labels); err != nil {
		return nil, err
	}
	if err := binary.Read(answers, binary.LittleEndian, scores); err != nil {
		return nil, err
	}
	return predictions, m.Outputs.Predict(predictions, labels, scores)
}
