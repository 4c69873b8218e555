package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// buildNextVersion builds the programs as they would be with one more version of the rules, under which a submission
// takes two units of quota, and a tally names a new version of each format. So old and new would part at the first score
// after the switch, or before it if an upgraded program used its newest format.
func buildNextVersion(t *testing.T) string {
	replaced := map[string]string{}
	for path, edit := range map[string][2]string{
		"../../protocol/version/version.go": {fmt.Sprintf("Rules = %d\n", version.Rules), fmt.Sprintf("Rules = %d\n", version.Rules+1)},
		"../../protocol/version/format.go":  {"// Under returns", "func init() { for _, f := range []*Format{&Reports, &IntegerModels, &Figures} { f.versions = append(f.versions, Rules) } }\n// Under returns"},
		"../../ledger/submit.go":            {"team.Used++\n", fmt.Sprintf("team.Used++\nif s.at.Rules > %d { team.Used++ }\n", version.Rules)},
	} {
		source, err := os.ReadFile(path)
		ok(t, err)
		if strings.Count(string(source), edit[0]) != 1 {
			t.Fatalf("%s does not hold %q once", path, edit[0])
		}
		absolute, _ := filepath.Abs(path)
		replaced[absolute] = filepath.Join(t.TempDir(), filepath.Base(path))
		ok(t, os.WriteFile(replaced[absolute], []byte(strings.Replace(string(source), edit[0], edit[1], 1)), 0o600))
	}
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": replaced})
	ok(t, os.WriteFile(overlay, text, 0o600))
	program, err := build("next", "-overlay", overlay)
	ok(t, err)
	return program
}

func TestAConsortiumUpgradesOneNodeAtATimeAndThenSwitchesItsRules(t *testing.T) {
	k := newTask("sepsis", 6).withDefaults()
	c := start(t, setup{members: 12, tasks: []*task{k}, mayStop: true, patience: 4 * patience})
	next := buildNextVersion(t)
	c.write("old.receipt", c.score(c.submit(k.linear(0))).Data)

	// Each node is upgraded while three submissions are on their way. One member and one hospital are forgotten.
	lateMember, lateHospital := c.Members[11], c.Hospitals[5]
	var load []submission
	upgrade := func(n *local.Node) {
		n.Stop()
		n.Binary = next
		c.restart(n)
	}
	for i, n := range slices.Concat(c.Members[:11], c.Hospitals[:5]) {
		if i%4 == 0 {
			c.Teams = []local.Team{c.inviteTeam(i)}
		}
		load = append(load, c.submitAll(k.linears(1+len(load), 3)...)...)
		upgrade(n)
		if i < 11 {
			c.awaitReady(n)
		}
	}
	for _, s := range load {
		c.score(s)
	}
	c.checkAgreement(k, 1+len(load))

	newRules := fmt.Sprint(version.Rules + 1)
	if out, code := c.run("member", "rules", newRules, "--config", lateMember.Config()); code != 1 || !strings.Contains(out, "too old") {
		t.Errorf("an old program approved rules that it does not know: %s", out)
	}
	c.program = next
	for _, n := range c.Members[:8] {
		c.succeed("approvals", "member", "rules", newRules, "--config", n.Config())
	}
	c.succeed(fmt.Sprint("version ", version.Rules), "consortium", "show", "--trust", "trust.json")
	c.run("member", "rules", newRules, "--config", c.Members[8].Config())
	c.succeed("version "+newRules, "consortium", "show", "--trust", "trust.json")

	// The first score under the new rules waits for the forgotten hospital, which stops and says why, as the member does.
	model, team := c.write("last.onnx", k.linear(1000).file), filepath.Join("teams", "team-2.key")
	submit := []string{"submit", model, "--force", "--challenge", "sepsis", "--key", team, "--trust", "trust.json", "--json"}
	c.succeed(fmt.Sprintf(`"quota_left": %d`, ledger.DailyQuota-2), submit...)
	for range 2 {
		select {
		case stop := <-c.Crashes():
			if !strings.Contains(stop.Error(), "upgrade Tallyboard") {
				t.Fatalf("a node stopped for another reason: %v", stop)
			}
		case <-c.ctx.Done():
			t.Fatalf("an old node runs on: member %d, hospital %d", lateMember.PID(), lateHospital.PID())
		}
	}
	upgrade(lateMember)
	upgrade(lateHospital)
	for _, n := range c.Members[:3] {
		n.Kill() // so that the score needs the member that came late
	}
	c.succeed(`"score"`, append(submit, "--wait", "--receipt", "new.receipt")...)
	c.succeed("receipt is valid", "verify", "old.receipt", "--trust", "trust.json")
	c.succeed(`"passed": true`, "audit", "--trust", "trust.json", "--json")

	c.program = ""
	for _, command := range [][]string{{"verify", "new.receipt"}, {"leaderboard", "--challenge", "sepsis"}} {
		out, code := c.run(append(command, "--trust", "trust.json", "--json")...)
		if code != 1 || !strings.Contains(out, `"too_old"`) || !strings.Contains(out, "upgrade Tallyboard") || strings.Contains(out, "valid") {
			t.Errorf("an old program's %s gave status %d and:\n%s", command[0], code, out)
		}
	}
}

// awaitReady waits until a member answers a read, which is what its /health/ready reports.
func (c *cluster) awaitReady(n *local.Node) {
	door := c.doors(nil)[slices.Index(c.Members, n)]
	c.await(func() error {
		_, err := door.Read(c.ctx, &wire.ReadRequest{Query: &wire.Query{About: &wire.Query_Consortium{Consortium: new(wire.Empty)}}})
		return err
	})
}
