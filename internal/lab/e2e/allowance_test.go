package e2e

import "testing"

func TestCommandsSayWhatATeamCanStillSubmit(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(4, 2)
	c := start(t, setup{tasks: []*task{k}})
	c.scoreOver(5, c.submitAs(0, k.linear(0)), c.submitAs(0, k.linear(1)), c.submitAs(1, k.linear(2)))
	c.expect("0 of 2 submissions left, with no reset", "status", "--key", c.Teams[0].KeyFile)
	c.expect(`"submissions_left": 1`, "status", "3", "--json")

	c.expect("revoked", "renounce", "--key", c.Teams[1].KeyFile)
	c.expect("has been revoked", "status", "--key", c.Teams[1].KeyFile)
	c.expect(`"quota_left": 0`, "status", "3", "--json")

	c.Hospitals[0].Stop()
	c.expect("revoked", "renounce", "--key", c.Hospitals[0].Key())
	c.expect("suspended", "challenge", "list")
	c.expect(`"open": false`, "challenge", "show", "sepsis", "--json")
	c.expect("no score can come", "status", "--key", c.Teams[2].KeyFile)
}
