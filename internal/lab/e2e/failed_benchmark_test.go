package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// One of five hospitals is gone for good, so the submission can have no score.
func TestAFailedBenchmarkHasItsErrorBesideItsResult(t *testing.T) {
	takeRoom(t)
	binary, err := plainBinary()
	ok(t, err)
	dir := t.TempDir()
	ok(t, os.WriteFile(filepath.Join(dir, "workload.json"), []byte(`{
		"name": "unfinished", "seed": 1, "members": 1, "threshold": 1,
		"hospitals": {"count": 5, "records": 500, "size_skew": 0},
		"teams": {"count": 1, "activity_skew": 0},
		"challenges": [{"name": "mortality", "share": 1, "classes": 2, "features": 4, "ciphertexts": 10, "label_skew": 0, "min_hospitals": 5}],
		"models": [{"kind": "linear", "share": 1}],
		"phases": [{"seconds": 3, "submissions": 0}, {"seconds": 1, "submissions": 1}],
		"reads_per_second": 0,
		"faults": [{"at": 0, "who": "hospital", "count": 1, "do": "kill"}],
		"drain_seconds": 1
	}`), 0o600))
	cmd := exec.CommandContext(t.Context(), binary, "bench", "faults", filepath.Join(dir, "workload.json"), "--json")
	cmd.Env = append(os.Environ(), "TMPDIR="+dir) // since a failed run keeps its folders
	out, _ := cmd.Output()
	var result struct{ Name, Error string }
	err = json.Unmarshal(out, &result) // which refuses a second value
	if err != nil || cmd.ProcessState.ExitCode() != 1 || result.Name != "unfinished" || !strings.Contains(result.Error, "did not finish") {
		t.Errorf("it ends with %v, and prints (%v):\n%s", cmd.ProcessState, err, out)
	}
}
