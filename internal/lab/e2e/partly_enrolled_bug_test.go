package e2e

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

func TestEnrollingInOnlySomeChallengesPrintsTheErrorAsJSON(t *testing.T) {
	if bugtest.StillOpen(t, "X11") {
		return
	}
	c := startWith(t, setup{tasks: []*task{newTask("sepsis", 6)}}, 5)
	path := c.Hospitals[5].Config()
	cfg, err := hospital.ReadConfig(path)
	ok(t, err)
	unknown := cfg.Challenges[0]
	unknown.Name = "unknown"
	cfg.Challenges = append(cfg.Challenges, unknown)
	ok(t, cfg.Write(path))

	if out, code := c.run("hospital", "enrol", "--config", path, "--json"); code != 1 || !strings.Contains(out, `"error":`) {
		t.Errorf("enrolling ended with %d: %s", code, out)
	}
}
