package e2e

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Promise 122. A release with the same rules has the same links and folders, so to the others its node has only been started again.
func TestUnderTheSameRulesNodesAreReplacedOneAtATimeUnderLoad(t *testing.T) {
	k := newTask("sepsis", 6).withDefaults()
	c := start(t, setup{members: 12, tasks: []*task{k}, patience: 4 * patience})
	var load []submission
	for i, n := range slices.Concat(c.Members, c.Hospitals) {
		if i%4 == 0 {
			c.Teams = []local.Team{c.inviteTeam(i)}
		}
		load = append(load, c.submitAll(k.linears(len(load), 3)...)...)
		n.Stop()
		c.restart(n)
		if i < len(c.Members) {
			c.awaitReady(n)
		}
	}
	for _, s := range load {
		c.score(s)
	}
	c.checkAgreement(k, len(load))
	c.audit()
}

// awaitReady waits until a member answers a read, which is what its /health/ready reports.
func (c *cluster) awaitReady(n *local.Node) {
	door := c.doors(nil)[slices.Index(c.Members, n)]
	c.await(func() error {
		_, err := door.Read(c.ctx, &wire.ReadRequest{Query: &wire.Query{About: &wire.Query_Consortium{Consortium: new(wire.Empty)}}})
		return err
	})
}
