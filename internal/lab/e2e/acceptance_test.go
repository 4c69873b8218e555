package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var pageFingerprint = regexp.MustCompile(`(?m)^Fingerprint: ([0-9a-f]{32})$`)

func TestNoSetIsEnrolledUntilItsPageIsAccepted(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(3, 20)
	c := layOut(t, setup{tasks: []*task{k}})
	ok(t, errors.Join(c.StartMembers(c.ctx), c.Admit(c.ctx)))
	n := c.Hospitals[0]
	page := func(flags ...string) (fingerprint string) {
		t.Helper()
		out, code := c.run(append([]string{"hospital", "check", "--config", n.Config()}, flags...)...)
		if code != 0 || !strings.Contains(out, "Signature") {
			t.Fatalf("the check gave %d:\n%s", code, out)
		}
		return pageFingerprint.FindStringSubmatch(out)[1]
	}
	refused := func(sets int, why, flag string) {
		t.Helper()
		c.fail(why, "hospital", "enrol", "--config", n.Config(), flag)
		if got := c.enrolledSets(n); got != sets {
			t.Fatalf("%d sets are enrolled", got)
		}
	}
	const missing, stale = "takes your acceptance", "no fingerprint that was given"

	signed := page()
	refused(0, missing, "--timeout=20s")
	refused(0, stale, c.accepting(c.Hospitals[1]))
	c.editSettings(n, func(cfg *hospital.Config) { cfg.AllowOtherSubgroups = true })
	refused(0, stale, "--accept="+signed)
	cfg := c.editSettings(n, func(cfg *hospital.Config) { cfg.AllowOtherSubgroups = false })
	ok(t, c.Pass(c.ctx, &wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: &wire.Amendment{Challenge: "sepsis", Revision: 1, Contact: new("someone else")}}}))
	refused(0, stale, "--accept="+signed)

	// A page can be signed before any record has been exported, and holds for a correction.
	path, fewer := cfg.Challenges[0].Records, *k.sets[0]
	ok(t, os.Remove(path))
	signed = page("--no-records")
	ok(t, k.sets[0].Save(path))
	out, _ := c.run("hospital", "check", "--config", n.Config(), "--json")
	var found []enrolment.Exposure
	if err := json.Unmarshal([]byte(out), &found); err != nil || len(found) != 1 || found[0].Fingerprint != signed {
		t.Fatalf("with the records, it gives %v:\n%s", err, out)
	}
	c.succeed("sepsis", "hospital", "enrol", "--config", n.Config(), "--accept", signed)
	c.succeed("sepsis", "hospital", "enrol", "--config", n.Config())
	fewer.Features, fewer.Labels, fewer.IDs = fewer.Features[features:], fewer.Labels[1:], fewer.IDs[1:]
	ok(t, fewer.Save(path))
	refused(1, missing, "--timeout=20s")
	c.succeed("sepsis", "hospital", "enrol", "--config", n.Config(), "--accept", signed)

	// Training needs a page that mentions it, and another for each policy that could show more of a patient.
	training := hospital.Training{Records: filepath.Join(n.Folder, "training.csv"), Teams: []string{c.Teams[0].Name}, Epsilon: 2, Delta: 1e-6}
	ok(t, newTask("other", 30).sets[29].Save(training.Records))
	posts := func(edit func(), flag string, takes bool) {
		t.Helper()
		edit()
		c.editSettings(n, func(cfg *hospital.Config) { cfg.Challenges[0].Training = training })
		out, code := c.run("hospital", "enrol", "--config", n.Config(), flag)
		view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: n.Name}})
		ok(t, err)
		consent, _ := view.Consent(form.TrainingPanel("sepsis"), n.Name)
		policy, err := training.Policy()
		ok(t, err)
		if isPosted := string(wire.Encode(consent.GetPolicy())) == string(wire.Encode(policy)); isPosted != takes || (code == 0) != takes || (!takes && !strings.Contains(out, missing)) {
			t.Fatalf("for %+v the ledger has %v, and the command gave %d:\n%s", training, consent, code, out)
		}
	}
	posts(func() {}, "--accept="+signed, false)
	signed = page()
	posts(func() {}, "--accept="+signed, true)
	posts(func() { training.Teams, training.Epsilon = []string{settings.AnyTeam}, 1 }, "--timeout=20s", true)
	posts(func() { training.AllowExactSums = true }, "--accept="+signed, false)
	posts(func() { training.AllowExactSums, training.Epsilon = false, 4 }, "--accept="+signed, false)
	posts(func() {}, "--accept="+page(), true)
}
