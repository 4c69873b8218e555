package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
)

// These are the commits of the releases.
const version1, version2 = "821eeec4", "3cb015e8"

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
		`git -C ../../.. archive "$0" go.mod go.sum cmd internal ':!*/testdata/*' | tar -x -C "$1"; cd "$1"
		go build -buildvcs=false -trimpath -o bin/ ./cmd/tallyboard...; ln -s "$2" bin/lib`, commit, folder, filepath.Join(binFolder, "plain", "lib"))
	if said, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, said)
	}
	return filepath.Join(folder, "bin", "tallyboard")
}

// Promise 122, between two real releases. Teams keep version 2's program until the switch.
func TestVersion2UpgradesOneNodeAtATimeUnderLoad(t *testing.T) {
	takeRoom(t)
	old := buildReleased(t, version2)
	s := unpackConsortium(t, "../golden/testdata/consortium-v2")
	s.asOriginals()
	c := lt.Must(local.Load(filepath.Join(s.dir, "consortium"), old))
	defer c.Close()
	lt.Must(c.ServePages()) // other tests have the same stored addresses, so they must be claimed
	nodes := slices.Concat(c.Members[:2], c.Hospitals[3:], c.Members[2:], c.Hospitals[:3])
	for _, n := range nodes {
		ok(t, n.Start())
	}
	var sent []string
	submit := func(team int, arguments string) {
		sent = append(sent, strings.TrimSpace(s.shell(fmt.Sprintf(`PATH=%s:$PATH; %ssubmit %s --key teams/team-%d.key --json 2>../said | sed -n 's/^  "tally": \(.*\),/\1/p' || { cat ../said; false; }`,
			filepath.Dir(old), asStoredTeam, arguments, team))))
	}
	awaitScores := func() {
		for _, number := range sent {
			s.holdTo([]pinnedCommand{{"status " + number + " --wait", []byte(`{"score": {"inference_proved": true}}`)}})
		}
		sent = nil
	}
	models := []string{"models/no-age.onnx", "models/no-lactate.onnx", "models/no-pulse.onnx", "models/weak.onnx"}
	for i, n := range nodes {
		submit(1+i/4, models[i%4]+" --challenge triage")
		if i%4 == 2 { // with noise, a loss and a patient who has withdrawn
			submit(3, models[i/4]+" --challenge mortality")
			submit(4, models[i/4]+" --challenge mortality --against models/linear.onnx")
			awaitScores() // by members and hospitals of both versions
		}
		n.Stop()
		n.Binary = lt.Must(plainBinary())
		ok(t, n.Start())
	}
	awaitScores()

	// With one hospital down, every kind of work is pending at the switch, and one score is due again.
	c.Hospitals[0].Stop()
	submit(4, "models/forest.onnx --challenge triage")
	narrow := sent[0]
	awaitScores()
	submit(3, models[3]+" --challenge mortality")
	submit(4, models[3]+" --challenge mortality --against models/linear.onnx")
	s.shell(fmt.Sprintf("PATH=%s:$PATH; sed -i 's/^epsilon.*/epsilon = 2.0/' consortium/models/job.toml; %strain models/job.toml --no-wait", filepath.Dir(old), asStoredTeam))
	for _, n := range c.Members[:3] {
		s.shell(fmt.Sprintf("%smember rules %d --config %s", asStoredTeam, version.Rules, n.Config()))
	}
	for shown := (struct{ Rules int }{}); shown.Rules != version.Rules; s.pause() {
		s.ask("consortium show", &shown)
	}
	ok(t, c.Hospitals[0].Start())
	pending := sent
	awaitScores()
	s.shell(asStoredTeam + "train wait")
	for status := map[string]any{}; status["rescored_as"] == nil; s.pause() {
		s.ask("status "+narrow, &status)
	}

	for _, pin := range slices.Concat(s.Pending, s.New) {
		s.scoreNear(pin)
	}
	s.holdTo(s.Offline)
	s.holdTo(slices.DeleteFunc(s.Online, func(pin pinnedCommand) bool {
		return !strings.HasPrefix(pin.Command, "status") && !strings.HasPrefix(pin.Command, "hospital audit") // boards have new rows
	}))
	for _, number := range pending {
		s.shell(asStoredTeam + "hospital audit " + number + " --config " + c.Hospitals[1].Config())
	}
	s.holdTo([]pinnedCommand{{`audit $(find . -name '*.model' | sed 's/^/--model /')`, []byte(`{"passed": true}`)}, {"consortium show", []byte(`{"lies": []}`)}})
	if len(c.Crashes()) > 0 {
		t.Error(<-c.Crashes())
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
