package e2e

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

func TestALateListDoesNotApproveAChosenName(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	codes, err := c.Client.IssueCodes(c.ctx, "sepsis", 1, time.Now().Add(time.Hour))
	ok(t, err)
	owls := local.Team{Name: "owls", Key: identity.NewKey()}
	joining, err := client.New(c.Trust, owls.Key, link.Routes{})
	ok(t, err)
	defer joining.Close()
	_, err = joining.Redeem(c.ctx, codes[0], owls.Name)
	ok(t, err)
	c.Teams = append(c.Teams, owls)

	strict, handle := c.Hospitals[4], "owls@"+identity.Fingerprint(owls.Key.Public())
	strict.Kill()
	c.approveOnly(strict, owls)
	s := c.submitAs(len(c.Teams)-1, k.linear(0))
	c.restart(strict)
	c.fail("not on this hospital's list: "+handle+";", "hospital", "enrol", "--config", strict.Config(), c.accepting(strict))

	c.approveOnly(strict, local.Team{Name: handle})
	ok(t, c.Enrol(c.ctx, strict))
	c.scoreOver(5, s)
}
