package checker

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/BurntSushi/toml"
)

var planted = flag.Bool("planted", false, "build the product with each bug in testdata, and run it")

type bug struct {
	Promise Promise
	Name    string
	With    string // keys that replace the workload's
	Edits   [][3]string
}

func TestEachPlantedBugIsCaught(t *testing.T) {
	if !*planted {
		t.Skip("run make test-planted")
	}
	var file struct{ Bug []bug }
	must(toml.DecodeFile("testdata/bugs.toml", &file))
	guarded := []Promise{NoiseAsSaid, FreshCoin, BudgetHolds, FreshNoise, SampleAsSaid, OneCoin, RescoredOnce, OwnBins, RescoredSoon}
	for p := range JobsGoOn + 1 {
		guarded = append(guarded, p)
	}
	for _, p := range guarded {
		if !slices.ContainsFunc(file.Bug, func(b bug) bool { return b.Promise == p }) {
			t.Errorf("no bug is planted against promise %d", p)
		}
	}
	for _, b := range file.Bug {
		t.Run(fmt.Sprint(b.Promise), func(t *testing.T) {
			t.Parallel()
			broken := b.run(t, b.build(t))
			caught := slices.IndexFunc(broken, func(f string) bool { return strings.HasPrefix(f, fmt.Sprintf("promise %d: ", b.Promise)) })
			if caught >= 0 {
				t.Logf("%s\n%s", b.Name, broken[caught])
			} else if b.Promise > 0 || len(broken) > 0 {
				t.Errorf("%s, and the findings are: %q", b.Name, broken)
			}
		})
	}
}

// build returns a binary with the bug in it, and changes no source file.
func (b bug) build(t *testing.T) string {
	root, dir, overlay := must(filepath.Abs("../../..")), t.TempDir(), map[string]string{}
	for i, edit := range b.Edits {
		path := filepath.Join(root, "internal", edit[0])
		if overlay[path] == "" {
			overlay[path] = path
		}
		source := string(must(os.ReadFile(overlay[path])))
		if n := strings.Count(source, edit[1]); n != 1 {
			t.Fatalf("%s holds %q %d times; plant this bug anew", edit[0], edit[1], n)
		}
		overlay[path] = write(dir, fmt.Sprint(i, ".go"), []byte(strings.Replace(source, edit[1], edit[2], 1)))
	}
	binary, replacements := filepath.Join(dir, "tallyboard"), write(dir, "overlay.json", must(json.Marshal(map[string]any{"Replace": overlay})))
	if out, err := exec.Command("go", "build", "-C", root, "-trimpath", "-overlay", replacements, "-o", dir, "./cmd/tallyboard...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	must(0, os.Symlink(filepath.Join(root, "bin", "lib"), filepath.Join(dir, "lib")))
	return binary
}

// run returns the promises that the binary breaks.
func (b bug) run(t *testing.T, binary string) []string {
	var keys map[string]json.RawMessage
	must(0, json.Unmarshal(must(os.ReadFile("testdata/workload.json")), &keys))
	if b.With != "" {
		must(0, json.Unmarshal([]byte(b.With), &keys))
	}
	var progress bytes.Buffer
	bench := exec.CommandContext(t.Context(), binary, "bench", "--tap", write(t.TempDir(), "workload.json", must(json.Marshal(keys))))
	bench.Env, bench.Stderr = append(os.Environ(), "TMPDIR="+t.TempDir()), &progress
	out, _ := bench.Output() // a run that breaks a promise fails
	var report struct {
		Broken []string `json:"promises_broken"`
	}
	if err := json.Unmarshal(out, &report); err != nil {
		t.Fatalf("the run gave no report:\n%s", &progress)
	}
	t.Log(string(out))
	return report.Broken
}

func write(dir, name string, data []byte) string {
	path := filepath.Join(dir, name)
	must(0, os.WriteFile(path, data, 0o600))
	return path
}
