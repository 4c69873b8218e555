package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// TestGuides founds a consortium and runs a challenge by the commands in docs/guides, each party
// in a folder of its own. It fails if a guide has commands that it did not run.
func TestGuides(t *testing.T) {
	takeRoom(t)
	g := readGuides(t, "guides/*.md", "reference/api.md")
	members, hospitals := g.parties("st-marys", "north", "south", "west"), g.parties("riverside", "h2", "h3", "h4", "h5")
	organiser, team, newcomer := g.parties("organiser")[0], g.parties("owls")[0], g.parties("east")[0]
	first, riverside := members[0], hospitals[0]

	g.run("member#Make a key", members...)
	g.run("member#Found the consortium", first)
	g.send(filepath.Join(first.dir, "trust.json"))
	g.run("member#Start", first)
	first.awaitHealth("live", http.StatusOK)
	first.awaitHealth("ready", http.StatusServiceUnavailable)
	g.run("member#Start", members[1:]...)
	for _, m := range members {
		m.awaitHealth("ready", http.StatusOK)
	}
	g.expect("member#Start 2", first, `ok +clock`, `ok +reachability +all 4`, `ok +ledger`)
	g.expect("operations#Health, metrics and logs", first, `live\nready\n`, `tallyboard_member_`)
	g.run("api#A member's API", first)

	g.run("organiser#Describe the challenge", organiser.saying("2030-", "2100-"))
	organiser.write("sample.csv", readmissions(0))
	organiser.shell(`sed -i '1i sample = "sample.csv"' challenge.toml`)
	g.expect("organiser#Describe the challenge 2", organiser, `These terms suit 7000 records`)
	// Two hundred records are too few for noise, and the test expects exact figures, on a leaderboard.
	organiser.shell(`sed -i -e 's/^noise = .*/noise = "off"/' -e '/^leaderboard = /d' -e '/^centred_round = /d' -e '/^rank_by = /d' challenge.toml`)
	// So few are proved exactly in any case.
	organiser.shell(`sed -i 's/^# proof_sample = .*/proof_sample = "all"/' challenge.toml`)
	g.run("organiser#Describe the challenge 2", organiser)
	g.run("member#Admit hospitals and challenges", first)
	codes := strings.Fields(first.shell("cat invitations.txt"))
	overruling := func(h *party) *party {
		return h.saying("--join", "--one-row-per-patient --allow-exact-counts --join")
	}
	for i, h := range hospitals {
		h.write("test.csv", readmissions(i+1))
		h.write("final.csv", readmissions(i+11))
	}
	told := fingerprintLine.FindStringSubmatch(g.run("organiser#Propose it", organiser.saying("CODE", codes[0]))[0])[1] + " " +
		fingerprintLine.FindStringSubmatch(g.run("hospital#Ask to join", overruling(riverside).saying("CODE", codes[1]))[0])[1]
	g.expect("member#Admit hospitals and challenges 2", first, `challenge +readmission +0 of 2`, `hospital +riverside`)
	g.run("member#Admit hospitals and challenges 3", first.saying("FINGERPRINT", told))
	// A request and a file give the same motion, so the second member approves from files.
	g.send(filepath.Join(organiser.dir, "challenge.toml"))
	g.send(filepath.Join(organiser.dir, "sample.csv"))
	g.expect("member#Admit from files", members[1], `riverside .* admitted`, `readmission .* admitted`)
	for _, h := range hospitals[1:] {
		g.run("hospital#Without a code", overruling(h))
		for _, m := range members[:2] {
			g.run("member#Admit from files", m.saying("riverside", h.name))
		}
	}
	for i, page := range g.run("hospital#Enrol your records", hospitals...) {
		g.run("hospital#Enrol your records 2", hospitals[i].saying("FINGERPRINT", pageFingerprint.FindStringSubmatch(page)[1]))
	}
	g.run("hospital#Start", hospitals...)
	riverside.awaitHealth("ready", http.StatusOK)

	// A hospital is not ready while its records are wrong, and does not say how they are.
	riverside.stop()
	riverside.write("test.csv", []byte("age,secret\n"))
	g.run("hospital#Start", riverside)
	if why := riverside.awaitHealth("ready", http.StatusServiceUnavailable); strings.Contains(why, "test.csv") {
		t.Errorf("the probe was told %q", why)
	}
	riverside.write("test.csv", readmissions(1))
	riverside.awaitHealth("ready", http.StatusOK)

	g.run("team#Make a key", team)
	g.run("organiser#Invite teams", organiser)
	larks := g.parties("larks")[0]
	g.expect("team#Join", larks.saying("CODE", strings.TrimSpace(organiser.shell("head -1 codes.txt"))).saying("owls", "larks"), `team +larks`)
	g.expect("organiser#Invite teams 2", organiser, `used +larks`, `is withdrawn`)
	g.run("organiser#Invite teams 3", organiser)
	g.expect("organiser#Open it", organiser, `is open, with 5 hospitals and 200 records`)
	team.write("model.onnx", byAge())
	g.expect("team#Submit a file", team, `accuracy +1.0000`)
	g.expect("team#Submit a file 2", team, `19 of 20`, `The receipt is valid`)
	g.expect("hospital#Show that a report was true", riverside, `was true`)

	g.expect("member#Back up the data", first, `tallies +1`, `The backup is sound`)
	riverside.stop()
	g.run("hospital#Backup and recovery", riverside)
	first.stop()
	g.expect("member#Start 2", members[1], `warn +reachability +3 of 4`, `st-marys: `)
	g.run("member#Backup and recovery", first)
	first.awaitHealth("ready", http.StatusOK)
	first.awaitHealth("whole", http.StatusOK)
	riverside.awaitHealth("ready", http.StatusOK)
	g.expect("team#Submit from Python", team, `a forest`)
	g.expect("team#Enter the final", team, `submission 1: it counts in the final, as the team's choice`)
	g.expect("organiser#Publish the results", organiser, `is in order`)
	g.run("organiser#Backup and recovery", organiser)
	g.run("operations#Profiles and variables", organiser)
	g.run("operations#Completion", team)
	if got := team.shell(completeInBash); !strings.Contains(got, "readmission") {
		t.Errorf("Tab gave %q", got)
	}

	g.run("member#Deal fresh shares", first, members[2], members[3])
	for !strings.Contains(first.shell("tallyboard consortium show --trust trust.json --json"), `"roster": 1`) {
		g.pause()
	}
	g.run("member#Add, remove or replace members", newcomer)
	g.run("member#Add, remove or replace members 2", first, members[2], members[3])
	for !strings.Contains(first.shell("tallyboard consortium show --trust trust.json --json"), `"roster": 2`) {
		g.pause()
	}
	g.run("member#Add, remove or replace members 3", members...)
	<-members[1].node.done
	g.expect("member#Add, remove or replace members 4", first, `east`)

	g.expect("team#Backup and recovery", team, `quorum`)
	g.run("team#Backup and recovery 2", team)
	g.send(filepath.Join(team.dir, "new", "owls.card"))
	g.run("member#Revoke a key", first.saying("riverside", "h2"), members[2].saying("riverside", "h2"))
	g.expect("team#Submit a file 2", team, `team +owls`)
	g.run("hospital#Backup and recovery 2", riverside)
	riverside.awaitHealth("ready", http.StatusServiceUnavailable)

	// Without a quorum, nobody is ready, and everybody is live.
	members[2].stop()
	members[3].stop()
	for _, p := range []*party{first, hospitals[2]} {
		p.awaitHealth("ready", http.StatusServiceUnavailable)
		p.awaitHealth("live", http.StatusOK)
	}

	for _, p := range slices.Concat(members, hospitals) {
		p.stop()
		log, err := os.ReadFile(p.logFile())
		ok(t, err)
		for line := range strings.Lines(string(log)) {
			var event struct{ Time, Level, Msg string }
			if json.Unmarshal([]byte(line), &event) != nil || event.Time == "" || event.Level == "" {
				t.Errorf("%s logged %q", p.name, line)
			}
		}
	}
	// tools/systemd/run.sh runs these, in a machine of their own.
	g.checkAllRan("operations#As a service", "operations#As a service 2", "validation#Rehearse", "validation#Get the score and the report") // the last two have a test of their own
}

// completeInBash presses Tab, with the script that the guide has installed and none of bash-completion's helpers.
const completeInBash = `source ~/.local/share/bash-completion/completions/tallyboard
_get_comp_words_by_ref() { cur=re prev=show words=(tallyboard challenge show re) cword=3; }
compopt() { :; }
set +eu; __start_tallyboard; echo "${COMPREPLY[@]}"`

// readmissions returns records for the template's challenge, in which those over 60 come back.
func readmissions(stay int) []byte {
	table := []byte("age,length_of_stay,prior_admissions,readmitted\n")
	for age := 41; age <= 80; age++ {
		table = fmt.Appendf(table, "%d,%d,0,%s\n", age, stay, []string{"no", "yes"}[age/61])
	}
	return table
}

func byAge() []byte {
	b := onnx.NewBuilder()
	age := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, 3), b.Constant(onnx.NewTensor([]float32{1, 0, 0}, 3, 1))})
	over := b.Op("Sub", []string{age, b.Constant(onnx.NewTensor([]float32{60.5}, 1))})
	b.Output(b.Op("Sigmoid", []string{over}), onnx.DataType_FLOAT, 1)
	return b.Model().Bytes()
}
