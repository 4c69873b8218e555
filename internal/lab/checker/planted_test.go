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

// This shows that the checker can fail, and once found a check that had gone blind. It is off because each bug takes a build and a run. Run make
// test-planted after a change to the checker. See journal/2027-01-04-closing-check.md.
var planted = flag.Bool("planted", false, "build the product with each bug in testdata, and run it")

type bug struct {
	Promise Promise
	Or      Promise // another that it may break first, if that depends on timing
	Name    string
	With    string // keys that replace the workload's
	Edits   [][3]string
	Wrong   bool // it shows as a wrong score, and in no finding
}

func TestEachPlantedBugIsCaught(t *testing.T) {
	if !*planted {
		t.Skip("run make test-planted")
	}
	guarded := []Promise{NoiseAsSaid, FreshCoin, BudgetHolds, FreshNoise, SampleAsSaid, OneCoin, RescoredOnce, RankedTogether, NarrowIsLastResort, OwnBins, RescoredSoon, OneHistory, OwnFile, MembersChange}
	for p := range JobsGoOn + 1 {
		guarded = append(guarded, p)
	}
	for _, p := range guarded {
		if !slices.ContainsFunc(bugs(), func(b bug) bool { return b.Promise == p }) {
			t.Errorf("no bug is planted against promise %d", p)
		}
	}
	for _, b := range bugs() {
		t.Run(fmt.Sprint(b.Promise), func(t *testing.T) {
			t.Parallel()
			broken, wrong := b.run(t, b.build(t))
			caught := slices.IndexFunc(broken, func(f string) bool {
				return strings.HasPrefix(f, fmt.Sprintf("promise %d: ", b.Promise)) || strings.HasPrefix(f, fmt.Sprintf("promise %d: ", b.Or))
			})
			if b.Wrong && wrong > 0 {
				t.Logf("%s\n%d scores are wrong", b.Name, wrong)
			} else if caught >= 0 {
				t.Logf("%s\n%s", b.Name, broken[caught])
			} else if b.Promise > 0 || len(broken)+wrong > 0 {
				t.Errorf("%s, and the findings are: %q", b.Name, broken)
			}
		})
	}
}

// A bug quotes the code, which moves on. This says so long before anyone runs them all.
func TestEachBugCanStillBePlanted(t *testing.T) {
	for _, b := range bugs() {
		b.sources(t)
	}
}

func bugs() []bug {
	var file struct{ Bug []bug }
	must(toml.DecodeFile("testdata/bugs.toml", &file))
	return file.Bug
}

// sources returns the files that the bug changes, by their paths.
func (b bug) sources(t *testing.T) map[string]string {
	sources := map[string]string{}
	for _, edit := range b.Edits {
		path := must(filepath.Abs(filepath.Join("../..", edit[0])))
		if sources[path] == "" {
			sources[path] = string(must(os.ReadFile(path)))
		}
		if n := strings.Count(sources[path], edit[1]); n != 1 {
			t.Errorf("%s holds %q %d times; plant that bug anew in testdata/bugs.toml", edit[0], edit[1], n)
		}
		sources[path] = strings.Replace(sources[path], edit[1], edit[2], 1)
	}
	return sources
}

// build returns a binary with the bug in it, and changes no source file.
func (b bug) build(t *testing.T) string {
	root, dir, overlay := must(filepath.Abs("../../..")), t.TempDir(), map[string]string{}
	for path, source := range b.sources(t) {
		overlay[path] = write(dir, fmt.Sprint(len(overlay), ".go"), []byte(source))
	}
	binary, replacements := filepath.Join(dir, "tallyboard"), write(dir, "overlay.json", must(json.Marshal(map[string]any{"Replace": overlay})))
	if out, err := exec.Command("go", "build", "-C", root, "-trimpath", "-ldflags=-s -w", "-overlay", replacements, "-o", dir, "./cmd/tallyboard...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	must(0, os.Symlink(filepath.Join(root, "bin", "lib"), filepath.Join(dir, "lib")))
	return binary
}

// run returns the promises that the binary breaks, and how many scores are wrong.
func (b bug) run(t *testing.T, binary string) (broken []string, wrong int) {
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
		Wrong  int      `json:"wrong"`
	}
	if err := json.Unmarshal(out, &report); err != nil {
		t.Fatalf("the run gave no report:\n%s", &progress)
	}
	t.Log(string(out))
	return report.Broken, report.Wrong
}

func write(dir, name string, data []byte) string {
	path := filepath.Join(dir, name)
	must(0, os.WriteFile(path, data, 0o600))
	return path
}
