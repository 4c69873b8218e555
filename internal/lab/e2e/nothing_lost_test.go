package e2e

import (
	"os"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// K14. The operators' word that nothing was lost counts beside intact folders, or beside the hospital's own later report.
func TestAHospitalThatLosesItsFolderAfterARecoveryThatLostNothingStartsAgain(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(3, 16)
	c := start(t, setup{tasks: []*task{k}})
	c.scoreOver(5, c.submitAs(0, k.linear(0)))
	c.awaitRest()
	each(c.Members[:2], (*local.Node).Kill)
	each(c.Members[:2], c.wipe)
	c.recoverAll()
	c.Hospitals[0].Kill()
	c.wipe(c.Hospitals[0])
	c.scoreOver(5, c.submitAs(0, k.linear(1)))

	c.awaitRest()
	each(c.Members, (*local.Node).Stop)
	each(c.Members, c.replaceByCopy)
	c.restart(c.Members...)
	c.recoverAll()
	n := c.Hospitals[1]
	n.Stop()
	ok(t, os.Rename(n.Data(), n.Data()+"-own"))
	if sets, _ := c.readyFor(n); sets != "" {
		t.Errorf("on the operators' word alone, a hospital with no memory is ready for %s", sets)
	}
	ok(t, os.RemoveAll(n.Data()))
	ok(t, os.Rename(n.Data()+"-own", n.Data()))
	c.restart(n)
	c.scoreOver(5, c.submitAs(0, k.linear(2)))
	n.Kill()
	c.wipe(n)
	c.scoreOver(5, c.submitAs(0, k.linear(3)))
}
