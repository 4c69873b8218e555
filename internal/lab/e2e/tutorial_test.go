package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestTutorial types the commands of docs/tutorial.md, and looks for what it says that they print.
func TestTutorial(t *testing.T) {
	takeRoom(t)
	g := readGuides(t, "tutorial.md")
	first := g.parties("newcomer")[0]
	ok(t, first.start(strings.TrimSpace(g.blocks["tutorial#Start a consortium"])+" >up.json"))
	for printed := []byte(nil); !strings.HasSuffix(string(printed), "}\n"); g.pause() {
		printed, _ = os.ReadFile(filepath.Join(first.dir, "up.json"))
	}
	g.expect("tutorial#Become a team", first, `6 with 12000 records`, `ranked by auroc`)

	// The second terminal stays in the folder that it has changed to.
	expect := func(heading string, patterns ...string) {
		t.Helper()
		block := "tutorial#" + heading
		g.blocks[block] = "cd tallyboard-local\n" + g.blocks[block]
		g.expect(block, first, patterns...)
	}
	expect("Try a model at home", `admission +passed`, `will be proved`)
	text, err := os.ReadFile("../../../docs/tutorial.md")
	ok(t, err)
	figure := regexp.MustCompile(`(?m)^AUROC .*$`).FindAll(text, -1)[0]
	expect("Submit it", `saved as submission 1; 19 of 20`, `published`, `AUROC +0\.87`, regexp.QuoteMeta(string(figure)))
	expect("Check the receipt", `ok +inference`, `does not prove`)
	expect("Forge it", `fails at the step`, `caught`)
	expect("Get a score with noise", `inference +proved exactly`, `privacy +noise`)
	expect("Audit everything", `is in order`)
	g.checkAllRan("tutorial#Start a consortium")
}
