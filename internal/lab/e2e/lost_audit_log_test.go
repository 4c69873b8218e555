package e2e

import (
	"fmt"
	"testing"
)

// Q8. A hospital is promised that it need back up only its key and records, and that it can show that a report was true.
func TestAHospitalCanAuditAReportFromBeforeItLostItsFolder(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	s, n := c.submitAs(0, k.linear(1)), c.Hospitals[0]
	c.scoreOver(5, s)
	audit := func() (string, int) { return c.run("hospital", "audit", fmt.Sprint(s.tally), "--config", n.Config()) }
	if out, code := audit(); code != 0 {
		t.Fatal(out)
	}
	c.wipe(n)
	if out, code := audit(); code != 0 {
		t.Errorf("the audit says: %s", out)
	}
}
