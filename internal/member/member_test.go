package member_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A consortium is four members in this process, with real links and consensus, and no hospitals.
type consortium struct {
	*local.Consortium
	t       *testing.T
	ctx     context.Context
	running map[*local.Node]*run
}

type run struct {
	stop  context.CancelFunc
	ended chan struct{}

	mu  sync.Mutex
	log bytes.Buffer
}

func (r *run) Write(line []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.Write(line)
}

func (r *run) logged() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.String()
}

func found(t *testing.T) *consortium {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // which only ends a test that hangs
	t.Cleanup(cancel)
	c := &consortium{lt.Must(local.LayOut(t.TempDir(), "", local.Plan{Members: 4})), t, ctx, map[*local.Node]*run{}}
	t.Cleanup(c.Close)
	for _, n := range c.Members {
		c.start(n)
	}
	for _, n := range c.Members {
		c.awaitLog(n, "member is fully replicated")
	}
	for lt.Must(lt.Must(c.Client.Consortium(ctx)).Roster()).KeyEpoch == 0 {
		time.Sleep(20 * time.Millisecond)
	}
	return c
}

func (c *consortium) start(n *local.Node) {
	ctx, stop := context.WithCancel(c.ctx)
	r := &run{stop: stop, ended: make(chan struct{})}
	config := lt.Must(member.ReadConfig(n.Config()))
	config.Monitor = ""
	go func() {
		defer close(r.ended)
		if err := member.Run(ctx, config, slog.New(slog.NewTextHandler(r, nil))); err != nil {
			c.t.Errorf("%s: %v", n.Name, err)
		}
	}()
	c.running[n] = r
	c.t.Cleanup(r.end)
}

func (r *run) end() {
	r.stop()
	<-r.ended
}

func (c *consortium) awaitLog(n *local.Node, texts ...string) {
	c.t.Helper()
	for _, text := range texts {
		for !strings.Contains(c.running[n].logged(), text) {
			if !wait.For(c.ctx, 20*time.Millisecond) {
				c.t.Fatalf("%s never says %q:\n%s", n.Name, text, c.running[n].logged())
			}
		}
	}
}

// growTo admits hospitals, one after another, until the ledger has so many blocks.
func (c *consortium) growTo(height uint64) {
	for c.Client.Height() < height {
		key := identity.NewKey()
		lt.Must(0, c.Pass(c.ctx, &wire.Motion{To: &wire.Motion_AdmitHospital{AdmitHospital: key.Card(fmt.Sprintf("h%x", key.Public()[:8]))}}))
	}
}

func TestAMemberOnAnEmptyDiskRestoresASnapshotAndVotesAgain(t *testing.T) {
	c := found(t)
	victim := c.Members[3]
	c.growTo(140)
	c.running[victim].end()
	lt.Must(0, os.RemoveAll(victim.Data()))
	c.start(victim)
	c.awaitLog(victim, "old or empty", "the snapshot is restored", "the recent blobs are back", "member is fully replicated")

	c.running[c.Members[2]].end() // so the ledger needs the victim
	c.growTo(c.Client.Height() + 3)
}

func TestAReplacedMemberStopsAndTheNewcomerTakesItsPlace(t *testing.T) {
	c := found(t)
	leaver := c.Members[3]
	newcomer, card, err := c.Newcomer("newcomer")
	c.start(lt.Must(newcomer, err))
	lt.Must(0, c.Change(c.ctx, &wire.Change{Retire: leaver.Name, Admit: card, Threshold: 3}))
	c.awaitLog(newcomer, "member is up")
	c.awaitLog(leaver, "has been replaced")
	<-c.running[leaver].ended

	c.running[c.Members[2]].end() // so the ledger needs the newcomer
	c.growTo(c.Client.Height() + 3)
}
