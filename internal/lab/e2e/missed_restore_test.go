package e2e

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// hideRestore has a member tell its peers of only the first so many recoveries.
func (c *cluster) hideRestore(member int, admitted int) {
	c.runAs(member, connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			if err != nil || request.Spec().IsClient {
				return response, err
			}
			switch answer := response.Any().(type) {
			case *wire.LastVotes:
				answer.Recoveries = answer.Recoveries[:min(admitted, len(answer.Recoveries))]
			case *wire.Standing:
				answer.Recoveries = answer.Recoveries[:min(admitted, len(answer.Recoveries))]
			}
			return response, nil
		}
	}))
}

func (c *cluster) requireRetired(n *local.Node) {
	c.t.Helper()
	if sets, err := c.readyFor(n); sets != "" || err == nil || !strings.Contains(err.Error(), "were retired") {
		c.t.Errorf("the hospital is ready for %q, with the error %v", sets, err)
	}
}

// Member 3 is cut off while the others give a score and go back to their backups, and it never starts again.
// Later member 0 loses its disk, and member 1 denies the restore.
func TestAMemberThatRunsOnLearnsOfAFork(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 5)
		c := start(t, setup{tasks: []*task{k}})
		wiped, others, away := c.Members[0], c.Members[:3], c.Members[3]
		each(c.Members, c.awaitReady)
		c.awaitRest() // so that it holds no block that the backups lack
		away.Pause()
		each(others, (*local.Node).Stop)
		for _, n := range others {
			ok(t, os.CopyFS(n.Data()+"-backup", os.DirFS(n.Data())))
		}
		c.restart(others...)
		c.scoreOver(5, c.submitAs(0, k.linear(0)))
		each(c.Hospitals, (*local.Node).Stop)
		each(others, (*local.Node).Kill)
		for _, n := range others {
			ok(t, errors.Join(os.RemoveAll(n.Data()), os.Rename(n.Data()+"-backup", n.Data())))
		}
		c.restart(others...)
		c.recover(away)
		each(others, c.awaitReady)
		away.Resume()
		c.awaitReady(away)

		wiped.Stop()
		ok(t, errors.Join(os.RemoveAll(wiped.Data()), os.RemoveAll(c.Hospitals[0].Data())))
		c.hideRestore(1, 0)
		c.restart(wiped)
		each(c.Members, c.awaitReady)
		c.requireRetired(c.Hospitals[0])
	})
}

// A second restore names no new challenge. While member 3 is away, member 1 tells only of the first,
// and member 0 loses its disk. Later member 2 does. The hospital is on a copy from between the two restores.
func TestASecondRestoreOfTheSameChallengesIsNotHidden(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	denier, away, n := c.Members[1], c.Members[3], c.Hospitals[0]
	c.moveAllMembers()
	c.scoreOver(5, c.submitAs(0, k.linear(0)))
	each(c.Hospitals, (*local.Node).Stop)
	c.replaceByCopy(n)
	c.moveAllMembers()

	each([]*local.Node{c.Members[0], denier, away}, (*local.Node).Stop)
	ok(t, os.RemoveAll(c.Members[0].Data()))
	c.hideRestore(1, 1)
	c.restart(c.Members[0])
	c.awaitStopped(c.Members[0])
	c.restart(away)
	each(c.Members, c.awaitReady)
	c.Members[2].Stop()
	ok(t, os.RemoveAll(c.Members[2].Data()))
	c.restart(c.Members[2])
	c.awaitReady(c.Members[2])
	c.requireRetired(n)
}
