package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// One organiser's teams send a model each, until they are turned away.
func TestOneOrganisersTeamsLeaveRoomOnTheDisksForAnotherChallenge(t *testing.T) {
	if bugtest.StillOpen(t, "K24") {
		return
	}
	k, other := newTask("sepsis", 5), newTask("stroke", 5)
	c := layOut(t, setup{tasks: []*task{k, other}})
	for _, n := range c.Members {
		c.smallDisk(n)
	}
	if err := c.Up(c.ctx, nil); err != nil {
		bugtest.SetUpFailed(t, err)
	}
	isTurnedAway := func(team *identity.Key, m *model, bytes int) bool {
		const docString = 6
		padding := make([]byte, bytes)
		for i := range padding {
			padding[i] = 'A' + byte(rand.N(58))
		}
		m.file = protowire.AppendBytes(protowire.AppendTag(m.file, docString, protowire.BytesType), padding)
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		defer cancel()
		_, err := c.doors(team)[0].Submit(ctx, c.request(team, m))
		return link.RetryAfter(err) > 0 && strings.Contains(err.Error(), "disk is nearly full")
	}
	const bytes = 1 << 20
	if isTurnedAway(c.Teams[0].Key, other.linear(0), bytes) {
		bugtest.SetUpFailed(t, "the disks are full from the start")
	}
	for i := range 2 * ledger.DailyQuota {
		team := identity.NewKey()
		if err := c.Client.Invite(c.ctx, k.file.Name, team.TeamCard(fmt.Sprint("made-up-", i))); err != nil {
			bugtest.SetUpFailed(t, err)
		}
		if isTurnedAway(team, k.linear(i), bytes) {
			break
		}
	}
	if isTurnedAway(c.Teams[0].Key, other.linear(1), bytes) {
		t.Error("a team of the other challenge is turned away, since the disks are nearly full")
	}
}
