package tallyboard

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/trial"
)

// python has onnxruntime. Its path is found before the tests move to a consortium's folder.
var python = must(filepath.Abs(".cache/venv/bin/python"))

// survivalModel passes a multiple of the first feature through an operator. Events come sooner as that feature rises.
func survivalModel(weight float32, operator string) Entry {
	b := onnx.NewBuilder()
	sum := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, 2), b.Constant(onnx.NewTensor([]float32{weight, 0}, 2, 1))})
	b.Output(b.Op(operator, []string{sum}), onnx.DataType_FLOAT, 1)
	e, random := Entry{Model: b.Model().Bytes()}, rand.New(rand.NewPCG(1, 2))
	for range 200 {
		e.Risks = append(e.Risks, weight*float32(random.NormFloat64()))
	}
	return e
}

func TestAReversedSurvivalModelIsRefusedWithNoRuntime(t *testing.T) {
	t.Setenv(trial.PythonVariable, os.DevNull)
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	for _, name := range []string{"survival", "survival-unproved"} {
		right, reversed := survivalModel(1, "Identity"), survivalModel(-1, "Identity")
		right.Challenge, reversed.Challenge = name, name
		if _, bins, err := team.prepare(t.Context(), right); err != nil || bins == nil {
			t.Errorf("%s: the right model got %v", name, err)
		}
		_, err := team.Submit(t.Context(), reversed)
		if r, ok := err.(*Refusal); !ok || r.Reason != "bad_model" || !strings.Contains(r.Message, "worse than chance") {
			t.Errorf("%s: the reversed model got %v", name, err)
		}
		reversed.Force = true
		if _, bins, err := team.prepare(t.Context(), reversed); err != nil || bins == nil {
			t.Errorf("%s: with Force, it got %v", name, err)
		}
	}
}

func TestAReversedModelWithNoIntegerFormIsRefusedByPythonsRuntime(t *testing.T) {
	t.Setenv(trial.PythonVariable, python)
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	for _, weight := range []float32{1, -1} {
		e := survivalModel(weight, "Max")
		e.Challenge, e.Risks = "survival", nil
		m, bins, err := team.prepare(t.Context(), e)
		if m.Integer != nil || (bins != nil) != (weight > 0) || strings.Contains(fmt.Sprint(err), "worse than chance") != (weight < 0) {
			t.Errorf("a weight of %v got %v", weight, err)
		}
	}
}

// F512.
func TestAReversedModelOnNamedInputsIsRefusedByPythonsRuntime(t *testing.T) {
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	for _, c := range []struct {
		python    string
		weight    float32
		isRefused bool
	}{{python, 1, false}, {python, -1, true}, {os.DevNull, 1, false}} {
		t.Setenv(trial.PythonVariable, c.python)
		e := survivalModel(c.weight, "Identity")
		e.Challenge = "survival-named"
		_, bins, err := team.prepare(t.Context(), e)
		if (bins == nil) != c.isRefused || strings.Contains(fmt.Sprint(err), "worse than chance") != c.isRefused {
			t.Errorf("%+v got %v", c, err)
		}
	}
}

// withRuntime returns a shell command that runs a Python whose onnxruntime is this source.
func withRuntime(t *testing.T, source string) string {
	folder := t.TempDir()
	must(0, os.WriteFile(filepath.Join(folder, "onnxruntime.py"), []byte(source), 0o600))
	return fmt.Sprintf(`PYTHONPATH='%s' '%s' "$@"`, folder, python)
}

// runtimeOfOneThread runs out of memory if it is asked for one thread, and otherwise fails in a way that stops nothing.
const runtimeOfOneThread = `
from unittest.mock import Mock
SessionOptions, GraphOptimizationLevel = Mock(), Mock()
def InferenceSession(file, options, providers):
    raise MemoryError if options.intra_op_num_threads == options.inter_op_num_threads == 1 else ValueError
`

// F650, F755, F772. The Pythons that stop nothing have no onnxruntime, and so are F461's.
func TestAModelIsNotSentUntriedBecausePythonWasKilled(t *testing.T) {
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	for script, isKilled := range map[string]bool{
		"kill -KILL $$": true,
		"exit 137":      true,
		"exit 139":      true,
		`printf 'predict.py is ready\n\1'; head -c 1 >/dev/null; kill -KILL $$`: true,
		"exit 1": false,

		withRuntime(t, "raise MemoryError"):                               true,
		withRuntime(t, "raise RuntimeError('std::bad_alloc')"):            true,
		withRuntime(t, "raise RuntimeError('Failed to allocate memory')"): true,
		withRuntime(t, "raise ImportError('failed to map segment')"):      true,
		withRuntime(t, runtimeOfOneThread):                                true,
		withRuntime(t, "raise ImportError"):                               false,
	} {
		wrapper := filepath.Join(t.TempDir(), "python")
		must(0, os.WriteFile(wrapper, []byte("#!/bin/sh\n"+script), 0o700))
		t.Setenv(trial.PythonVariable, wrapper)
		e := survivalModel(-1, "Identity")
		e.Challenge = "survival-named"
		for _, e.Force = range []bool{false, true} {
			_, bins, err := team.prepare(t.Context(), e)
			if isStopped := isKilled && !e.Force; (bins == nil) != isStopped || strings.Contains(fmt.Sprint(err), "try again. To send it untried, set Force") != isStopped {
				t.Errorf("%s, forced %v: got %v", script, e.Force, err)
			}
		}
	}
}
