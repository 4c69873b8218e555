// Package sklearntest gives tests models that real scikit-learn has trained and
// real skl2onnx has exported, with their predictions in the clear. It needs the
// Python environment that `make venv` builds.
package sklearntest

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

// The script is embedded so that a change to it makes `go test` run again.
//
//go:embed export.py
var script []byte

// A Task is a labelled test set and models that were trained for it.
type Task struct {
	Name   string
	Path   string // of a CSV file
	Schema records.Schema
	Set    *records.Set `json:"-"` // the file's content
	Models []Model
}

// A Model is an ONNX file, and what Python predicts for its task's records.
type Model struct {
	Name        string // such as "binary-forest-zipmap"
	Path        string
	Sklearn     Predictions // by the estimator itself
	ONNXRuntime Predictions // by the file
}

// Predictions has one entry for each record.
type Predictions struct {
	Classes []int
	Risks   []float64 // the probability of class 1
}

// Export returns a task with two classes and a task with four. Each has a
// logistic regression, a random forest and an MLP, exported both in the default
// ZipMap form and as plain tensors. The files last as long as the test.
func Export(t testing.TB) []Task {
	t.Helper()
	var tasks []Task
	Python(t, script, &tasks, t.TempDir())
	for i, task := range tasks {
		var err error
		tasks[i].Set, err = records.Load(task.Path, task.Schema)
		if err != nil {
			t.Fatal(err)
		}
	}
	return tasks
}

// Python runs a script in that environment, and decodes the JSON that it prints into result.
func Python(t testing.TB, script []byte, result any, args ...string) {
	t.Helper()
	root, err := ort.ModuleRoot()
	if err != nil {
		t.Fatal(err)
	}
	var stderr bytes.Buffer
	cmd := exec.CommandContext(t.Context(), filepath.Join(root, ".cache/venv/bin/python"), append([]string{"-"}, args...)...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(script), &stderr
	cmd.Env = append(os.Environ(), "ORT_DISABLE_TELEMETRY=1", "OMP_NUM_THREADS=1", "OPENBLAS_NUM_THREADS=1")
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("running Python (has `make venv` been run?): %v\n%s", err, &stderr)
	}
	if err := json.Unmarshal(out, result); err != nil {
		t.Fatal(err)
	}
}
