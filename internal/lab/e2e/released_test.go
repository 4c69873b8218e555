package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// These are the commits of the releases.
const version1, version2, version3 = "821eeec4", "3cb015e8", "d62c38d0"

// buildReleased builds a release's own programs from the repository's history, and returns the one that people type.
func buildReleased(t *testing.T, commit string) string {
	if testing.Short() {
		t.Skip("it builds the programs")
	}
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("this checkout lacks commit %s; fetch the whole history", commit)
	}
	folder := t.TempDir()
	build := exec.Command("bash", "-euo", "pipefail", "-c",
		`git -C ../../.. archive "$0" go.mod go.sum ':(glob)*.go' cmd internal ':!*/testdata/*' | tar -x -C "$1"; cd "$1"
		go build -buildvcs=false -trimpath -o bin/ ./cmd/tallyboard...; ln -s "$2" bin/lib`, commit, folder, filepath.Join(binFolder, "plain", "lib"))
	if said, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, said)
	}
	return filepath.Join(folder, "bin", "tallyboard")
}

// released is a stored consortium that starts on the programs of its own release.
type released struct {
	*storedConsortium
	*local.Consortium
	programs string // the folder of those
}

func startReleased(t *testing.T, commit string) *released {
	old := buildReleased(t, commit)
	s := unpackConsortium(t, "../golden/testdata/consortium-"+map[string]string{version1: "v1", version2: "v2", version3: "v3"}[commit])
	s.asOriginals()
	c := lt.Must(local.Load(filepath.Join(s.dir, "consortium"), old))
	t.Cleanup(func() { c.Close() })
	lt.Must(c.ServePages()) // other tests have the same stored addresses, so they must be claimed
	for _, n := range slices.Concat(c.Members, c.Hospitals) {
		ok(t, n.Start())
	}
	return &released{s, c, filepath.Dir(old)}
}

func (r *released) asOld(command string) {
	r.t.Helper()
	r.shell("PATH=" + r.programs + ":$PATH; " + asStoredTeam + command)
}

func (r *released) askAsOld(command string, into any) {
	r.t.Helper()
	r.asOld(command + " --json >../printed.json || { cat ../printed.json; false; }")
	ok(r.t, json.Unmarshal(lt.Must(os.ReadFile(filepath.Join(r.dir, "printed.json"))), into))
}

// submit sends a model by the release's program, and returns its number.
func (r *released) submit(team int, arguments string) string {
	r.t.Helper()
	var saved struct{ Tally json.Number }
	r.askAsOld(fmt.Sprintf("submit %s --key teams/team-%d.key", arguments, team), &saved)
	return saved.Tally.String()
}

func (r *released) train() {
	r.shell("sed -i 's/^epsilon.*/epsilon = 2.0/' consortium/models/job.toml")
	r.asOld("train models/job.toml --no-wait")
}

// startOn starts stopped nodes on the programs beside this one.
func (r *released) startOn(program string, nodes ...*local.Node) {
	for _, n := range nodes {
		n.Binary = program
		ok(r.t, n.Start())
	}
}

// finish requires that all pending work ends, with a second score of narrow and the training job,
// that old receipts and scores stand, and that both kinds of audit pass.
func (r *released) finish(narrow string, pending []string) {
	for _, number := range pending {
		var status struct{ Score struct{ Hospitals []string } }
		r.ask("status "+number+" --wait", &status)
		// One of these two was absent, and the other reported before the upgrade.
		for _, name := range []string{slices.Min(status.Score.Hospitals), slices.Max(status.Score.Hospitals)} {
			r.shell(asStoredTeam + "hospital audit " + number + " --config hospitals/" + name + "/hospital.toml")
		}
	}
	r.shell(asStoredTeam + "train wait")
	for status := map[string]any{}; status["rescored_as"] == nil; r.pause() {
		r.ask("status "+narrow, &status)
	}
	for _, pin := range slices.Concat(r.Pending, r.New) {
		r.scoreNear(pin)
	}
	r.holdTo(r.Offline)
	r.holdTo(slices.DeleteFunc(r.Online, func(pin pinnedCommand) bool {
		return !strings.HasPrefix(pin.Command, "status") && !strings.HasPrefix(pin.Command, "hospital audit") // boards have new rows
	}))
	r.holdTo([]pinnedCommand{{`audit --progress ../audited $(find . -name '*.model' | sed 's/^/--model /')`, []byte(`{"passed": true}`)}, {"consortium show", []byte(`{"lies": []}`)}})
	if len(r.Crashes()) > 0 {
		r.t.Error(<-r.Crashes())
	}
}

// O8
func TestUpFinishesWhatVersion1HadBegun(t *testing.T) {
	takeRoom(t)
	old := buildReleased(t, version1)
	for _, step := range []string{"admitting", "inviting"} {
		t.Run(step, func(t *testing.T) {
			s := &storedConsortium{party: readGuides(t).parties("user")[0]}
			s.shell(fmt.Sprintf(`mkfifo steps; %s up --dir consortium --records 100 &>steps & exec 3<steps
				grep -q -m 1 %s <&3; kill $!; wait $! || true; rm -f consortium/set-up`, old, step))
			s.up()
			s.shell("cd consortium; tallyboard submit samples/mortality/linear.onnx --challenge mortality --trust trust.json --key teams/team-1.key --wait")
		})
	}
}
