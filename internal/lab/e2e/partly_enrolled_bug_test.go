package e2e

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
)

func TestEnrollingInOnlySomeChallengesPrintsTheErrorAsJSON(t *testing.T) {
	c := startWith(t, setup{tasks: []*task{newTask("sepsis", 6)}}, 5)
	path := c.Hospitals[5].Config()
	cfg, err := settings.ReadConfig(path)
	ok(t, err)
	unknown := cfg.Challenges[0]
	unknown.Name = "unknown"
	cfg.Challenges = append(cfg.Challenges, unknown)
	ok(t, cfg.Write(path))

	for _, command := range []string{"enrol", "check"} {
		out, code := c.run("hospital", command, "--config", path, "--json")
		if code != 1 || !strings.Contains(out, `"error":`) {
			t.Errorf("hospital %s ended with %d: %s", command, code, out)
		}
	}
}
