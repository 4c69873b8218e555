package e2e

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAWipedMemberNeitherVotesNorAnswersUntilItHasTheBlobs(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 5)
		c := start(t, setup{tasks: []*task{k}})
		scored := c.submitAll(k.linears(0, 3)...)
		c.scoreOver(5, scored...)
		c.Hospitals[4].Kill()
		open := c.submit(k.linear(3))
		c.awaitReports(c.Members, open, 4)
		time.Sleep(watchFor) // for those to count

		// The ledger needs the victim, and the only member that still has the evidence is paused.
		victim, keeper, d := c.Members[3], c.Members[0], c.doors(nil)[3]
		c.wipeAndJoinWithoutEvidence(victim)
		keeper.Pause()
		for _, n := range c.Members[1:3] {
			c.loseEvidence(n)
		}
		invited := make(chan error, 1)
		go func() { invited <- c.Client.Invite(c.ctx, k.file.Name, identity.NewKey().TeamCard("guest")) }()
		ok(t, victim.Start())
		c.awaitLog(victim, "neither votes nor answers")

		// A restart must not take the half-filled disk for an intact one.
		time.Sleep(watchFor)
		victim.Kill()
		ok(t, victim.Start())
		c.await(func() error {
			return atLeast(2, timesInLog(victim, "neither votes nor answers"), "rebuilds have begun")
		})
		time.Sleep(2 * watchFor)
		if _, err := d.Read(c.ctx, &wire.ReadRequest{Query: about(open)}); err == nil || len(invited) > 0 {
			t.Fatalf("it answered or voted without the blobs: %v", err)
		}

		keeper.Resume()
		c.await(func() error {
			_, err := d.Read(c.ctx, &wire.ReadRequest{Query: about(open)})
			return err
		})
		victim.Pause()
		for _, s := range append(scored, open) {
			if reports, shareSets := c.onDisk(victim, s); s.tally == open.tally && reports != 4 || s.tally != open.tally && reports+shareSets != 6 {
				t.Errorf("at its first answer it had %d reports and %d sets of shares of tally %d", reports, shareSets, s.tally)
			}
		}
		victim.Resume()
		ok(t, <-invited)
		c.await(func() error {
			return atLeast(2, timesInLog(victim, "member is fully replicated"), "starts have found it whole")
		})
	})
}

// Peers hold a member's votes only in memory, so after a loss of power they cannot show that its disk is an old copy.
func TestAnOldDiskIsRebuiltThoughEveryPeerHasRestarted(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	victim, backup := c.Members[3], t.TempDir()
	victim.Kill()
	ok(t, os.CopyFS(backup, os.DirFS(victim.Data())))
	c.restart(victim)
	scored := c.submit(k.linear(0))
	c.scoreOver(5, scored)

	each(c.Members, (*local.Node).Kill)
	ok(t, os.RemoveAll(victim.Data()))
	ok(t, os.CopyFS(victim.Data(), os.DirFS(backup)))
	c.restart(c.Members[:3]...)
	c.scoreOver(5, c.submit(k.linear(1)))
	rebuilds := timesInLog(victim, "the recent blobs are back")
	c.restart(victim)
	d := c.doors(nil)[3]
	c.await(func() error {
		_, err := d.Read(c.ctx, &wire.ReadRequest{Query: about(scored)})
		return err
	})
	victim.Pause()
	if reports, _ := c.onDisk(victim, scored); reports != 5 || timesInLog(victim, "the recent blobs are back") == rebuilds {
		t.Errorf("it answered with no rebuild, or with only %d reports", reports)
	}
	victim.Resume()
}

// The ledger needs every vote that is withheld here.
func TestMembersThatRebuildTogetherGoOnWithoutBlobsThatNobodyHas(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.scoreOver(5, c.submit(k.linear(0)))
	time.Sleep(watchFor)
	each(c.Members, (*local.Node).Kill)
	for _, n := range c.Members {
		c.loseEvidence(n)
		ok(t, os.WriteFile(filepath.Join(n.Data(), "rebuilding"), nil, 0o600))
	}
	wasWhole := timesInLog(c.Members[0], "member is fully replicated")
	c.restart(c.Members[:3]...)
	c.scoreOver(5, c.submit(k.linear(1)))
	c.expectInLog(c.Members[0], "no member gave some recent blobs")
	c.awaitLog(c.Members[0], "some blobs are missing here")
	if timesInLog(c.Members[0], "member is fully replicated") > wasWhole {
		t.Error("it says that it is whole")
	}
}

// loseEvidence deletes every report and share on a member's disk.
func (c *cluster) loseEvidence(n *local.Node) {
	packs, _ := filepath.Glob(filepath.Join(n.Data(), "evidence", "*"))
	for _, pack := range packs {
		ok(c.t, os.Remove(pack))
	}
}

// wipeAndJoinWithoutEvidence empties a member's folder, and runs it until it has joined, while each of its calls for evidence hangs.
func (c *cluster) wipeAndJoinWithoutEvidence(n *local.Node) {
	n.Kill()
	ok(c.t, os.RemoveAll(n.Data()))
	cfg, err := member.ReadConfig(n.Config())
	ok(c.t, err)
	hang := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if _, forEvidence := request.Any().(*wire.EvidenceRequest); forEvidence && request.Spec().IsClient {
				<-ctx.Done()
			}
			return next(ctx, request)
		}
	})
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	stopped := make(chan error, 1)
	go func() { stopped <- member.Run(ctx, cfg, slog.New(slog.DiscardHandler), intercepted(hang)) }()
	c.await(func() error {
		if !original.Is(n.Data()) {
			return errors.New("it has not joined")
		}
		return nil
	})
	stop()
	ok(c.t, <-stopped)
}
