package tallyboard

import (
	"fmt"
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
	return Entry{Model: b.Model().Bytes()}
}

// F461.
func TestWithNoRuntimeAReversedModelIsRefusedAndSoIsOneThatIsNotProved(t *testing.T) {
	t.Setenv(trial.PythonVariable, os.DevNull)
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	for _, c := range []struct {
		challenge string
		weight    float32
		reason    string
	}{{"survival", 1, ""}, {"survival", -1, "worse than chance"}, {"survival-unproved", 1, "pip install onnxruntime"}, {"survival-named", 1, "pip install onnxruntime"}} {
		e := survivalModel(c.weight, "Identity")
		e.Challenge = c.challenge
		_, err := team.Submit(t.Context(), e)
		if r, ok := err.(*Refusal); (err == nil) != (c.reason == "") || (err != nil && (!ok || r.Reason != "bad_model" || !strings.Contains(r.Message, c.reason))) {
			t.Errorf("%+v got %v", c, err)
		}
		e.Force = true
		if saved, err := team.Submit(t.Context(), e); err != nil || !strings.Contains(fmt.Sprint(saved.Warnings), c.reason) {
			t.Errorf("%+v, with Force, got %v and %v", c, saved, err)
		}
	}
}

func TestAReversedModelWithNoIntegerFormIsRefusedByPythonsRuntime(t *testing.T) {
	t.Setenv(trial.PythonVariable, python)
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	for _, weight := range []float32{1, -1} {
		e := survivalModel(weight, "Max")
		e.Challenge = "survival"
		m, tried, err := team.prepare(t.Context(), e)
		if m.Integer != nil || (tried.bins != nil) != (weight > 0) || strings.Contains(fmt.Sprint(err), "worse than chance") != (weight < 0) {
			t.Errorf("a weight of %v got %v", weight, err)
		}
	}
}

// F512.
func TestAReversedModelOnNamedInputsIsRefusedByPythonsRuntime(t *testing.T) {
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	t.Setenv(trial.PythonVariable, python)
	for _, weight := range []float32{1, -1} {
		e := survivalModel(weight, "Identity")
		e.Challenge = "survival-named"
		_, tried, err := team.prepare(t.Context(), e)
		if (tried.bins != nil) != (weight > 0) || strings.Contains(fmt.Sprint(err), "worse than chance") != (weight < 0) {
			t.Errorf("a weight of %v got %v", weight, err)
		}
	}
}

// withRuntime returns a shell command that runs a Python whose onnxruntime is this source.
func withRuntime(t *testing.T, source string) string {
	folder := t.TempDir()
	must(0, os.WriteFile(filepath.Join(folder, "onnxruntime.py"), []byte(source), 0o600))
	return fmt.Sprintf(`PYTHONPATH='%s' '%s' "$@"`, folder, python)
}

// F650, F755, F772. The model is proved, and so would be sent from a machine that has no such Python. A crash on Windows has any exit status.
func TestATrialThatPythonBeganAndBrokeOffStopsAModel(t *testing.T) {
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	for script, cause := range map[string]string{
		withRuntime(t, "import os; os.kill(os.getpid(), 9)"): "broke off",
		withRuntime(t, "import os; os._exit(5)"):             "exit status 5",
		withRuntime(t, "import os; os._exit(0)"):             "exit status 0",
		withRuntime(t, "raise MemoryError"):                  "MemoryError",
		withRuntime(t, "raise ImportError('wrong numpy')"):   "wrong numpy",

		`printf 'predict.py is ready\n\1\0'; head -c 1 >/dev/null; kill -KILL $$`: "signal: killed",

		"exit 9":                            "", // as the stub does that stands in for Python on Windows
		fmt.Sprintf(`'%s' -S "$@"`, python): "", // it has no packages
	} {
		wrapper := filepath.Join(t.TempDir(), "python")
		must(0, os.WriteFile(wrapper, []byte("#!/bin/sh\n"+script), 0o700))
		t.Setenv(trial.PythonVariable, wrapper)
		e := survivalModel(1, "Identity")
		e.Challenge = "survival"
		for _, e.Force = range []bool{false, true} {
			_, tried, err := team.prepare(t.Context(), e)
			isStopped := cause != "" && !e.Force
			if (tried.bins == nil) != isStopped || strings.Contains(fmt.Sprint(err), "try again. To send it all the same, set Force") != isStopped || !strings.Contains(fmt.Sprint(err, tried.warnings), cause) {
				t.Errorf("%s, forced %v: got %v", script, e.Force, err)
			}
		}
	}
}
