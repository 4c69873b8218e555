package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Other seeds reach other moments of an upgrade. It is off so that the usual run is short. Set it after a change to what a node stores.
// See journal/2027-01-08-changes-among-faults.md.
var upgradeSeeds = flag.Int("upgrade-seeds", 1, "for how many seeds an upgrade from version 1 meets drawn faults")

// Nodes are killed and paused while they convert their folders, switch their rules, take in three members and score what was pending.
func TestAnUpgradeFromVersion1SurvivesDrawnFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a whole consortium")
	}
	t.Parallel()
	for seed := range uint64(*upgradeSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			takeRoom(t)
			s, random := unpackConsortium(t, "../golden/testdata/consortium-v1"), rand.New(rand.NewPCG(seed, 49))
			s.asOriginals()
			c, err := local.Load(filepath.Join(s.dir, "consortium"), ledgertest.Must(plainBinary()))
			ok(t, err)
			defer c.Close()
			_, err = c.ServePages()
			ok(t, err)
			worker, err := c.Hospitals[0].StartWorker(s.ctx, "annex", 2)
			ok(t, err)
			defer worker.Stop()
			ok(t, worker.Join(s.ctx))

			nodes := slices.Concat(c.Members, c.Hospitals[:3], []*local.Node{worker.Node})
			var upgrade errgroup.Group
			upgrade.Go(func() error { return upgradeAndGrow(s.ctx, c) })
			for round := range 24 {
				time.Sleep(time.Duration(random.IntN(30*(round+1))) * time.Millisecond) // a conversion is over soon
				random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
				hit := nodes[:[]int{1, 2, 4, len(nodes)}[random.IntN(4)]]
				if random.IntN(4) == 0 {
					each(hit, (*local.Node).Pause)
					time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
					each(hit, (*local.Node).Resume)
					continue
				}
				each(hit, (*local.Node).Kill)
				for _, n := range hit {
					ok(t, n.Start())
				}
			}
			ok(t, upgrade.Wait())
			wiped := c.Members[random.IntN(len(c.Members))]
			wiped.Kill()
			ok(t, os.RemoveAll(wiped.Data()))
			ok(t, wiped.Start())

			for _, pin := range s.Pending {
				s.scoreNear(pin)
			}
			s.holdTo(slices.DeleteFunc(s.Online, func(pin pinnedCommand) bool { return !strings.HasPrefix(pin.Command, "leaderboard") }))
			for _, pin := range s.New {
				s.scoreNear(pin)
			}
			s.holdTo([]pinnedCommand{{`audit $(printf -- '--model %s ' models/*.onnx)`, []byte(`{"passed": true}`)}})
			select {
			case crash := <-c.Crashes():
				t.Error(crash)
			default:
			}
		})
	}
}

// O7750. Its trust file names earlier rules, and no other member that is still in office.
func TestTheLastFounderOfVersion1ComesBackOnAnEmptyDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a whole consortium")
	}
	takeRoom(t)
	s := unpackConsortium(t, "../golden/testdata/consortium-v1")
	s.asOriginals()
	c, err := local.Load(filepath.Join(s.dir, "consortium"), ledgertest.Must(plainBinary()))
	ok(t, err)
	defer c.Close()
	last, leavers := c.Members[0], slices.Clone(c.Members[1:])
	ok(t, upgradeAndGrow(s.ctx, c))
	removal := &wire.Change{Roster: c.Client.Trust().Epoch(), Threshold: uint32(identity.Quorum(4))}
	for _, n := range leavers {
		removal.Remove = append(removal.Remove, n.Name)
	}
	slices.Sort(removal.Remove)
	ok(t, c.Change(s.ctx, removal))
	for slices.ContainsFunc(leavers, func(n *local.Node) bool { return n.PID() != 0 }) {
		s.pause()
	}

	last.Kill()
	ok(t, errors.Join(os.RemoveAll(last.Data()), os.Remove(last.Log()), last.Start()))
	for timesInLog(last, "has joined the ledger") == 0 {
		if timesInLog(last, "the upgrade waits") > 5 {
			t.Fatal("it still waits for the founders that have left")
		}
		s.pause()
	}
	// From here on, every block needs it.
	c.Members[len(c.Members)-1].Kill()
	ok(t, c.Client.Invite(s.ctx, c.Challenges[0].Name, identity.NewKey().TeamCard("latecomer")))
}

func upgradeAndGrow(ctx context.Context, c *local.Consortium) error {
	if err := c.UpOnce(ctx, func(string) {}); err != nil {
		return err
	}
	change := &wire.Change{Roster: c.Client.Trust().Epoch(), Threshold: uint32(identity.Quorum(len(c.Members) + 3))}
	for _, name := range local.Names("newcomer", 3) {
		n, card, err := c.Newcomer(name)
		if err == nil {
			err = n.Start()
		}
		if err != nil {
			return err
		}
		change.Add = append(change.Add, card)
	}
	return c.Change(ctx, change)
}
