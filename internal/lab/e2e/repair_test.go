package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/member/blobs/packs"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
)

func TestSharesThatEveryMemberHasLostAreMadeAgain(t *testing.T) {
	loseEveryShare(t, newTask("sepsis", 5))
}

func TestSharesOfAScoreWithNoiseAreMadeAgainWithItsCoin(t *testing.T) {
	loseEveryShare(t, newTask("sepsis", 5).withNoise(3, 20))
}

func loseEveryShare(t *testing.T, k *task) {
	c := start(t, setup{tasks: []*task{k}, configure: withMonitor})
	s := c.submit(k.linear(0))
	c.scoreOver(5, s)
	c.awaitReports(c.Members, s, 5)
	each(c.Members, (*local.Node).Kill)
	for _, n := range c.Members {
		c.keepOnlyReports(n, s)
	}

	c.restart(c.Members[:3]...) // exactly t
	for i, d := range c.doors(nil)[:3] {
		c.receiptFrom(d, s)
		c.await(func() error { return c.fullyReplicated(c.Members[i]) })
	}
}

func TestAMemberWithDamagedBlocksSaysSoAndNamesTheCure(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}, configure: withMonitor})
	c.scoreOver(5, c.submit(k.linear(0)))
	victim := c.Members[3]
	victim.Stop()
	c.restart(victim) // which moves the blocks from the database's log into a table
	c.await(func() error { return c.fullyReplicated(victim) })
	victim.Stop()

	tables, _ := filepath.Glob(filepath.Join(victim.Data(), "ledger", "state", "*.sst"))
	ok(t, atLeast(1, len(tables), "tables were found"))
	table, err := os.ReadFile(tables[0])
	ok(t, err)
	table[100] ^= 1 // blocks sort first, and a start reads none of the oldest
	ok(t, os.WriteFile(tables[0], table, 0o600))

	c.restart(victim)
	c.await(func() error {
		err := c.fullyReplicated(victim)
		if err == nil {
			t.Fatal("it says that it is fully replicated")
		}
		if strings.Contains(err.Error(), "is damaged") && strings.Contains(err.Error(), "delete") {
			return nil
		}
		return err
	})

	victim.Stop()
	ok(t, os.RemoveAll(filepath.Join(victim.Data(), "ledger")))
	c.restart(victim)
	c.await(func() error { return c.fullyReplicated(victim) })
}

func withMonitor(c *local.Consortium, _ int, cfg *member.Config) (err error) {
	cfg.Monitor, err = c.ClaimAddress()
	return err
}

// fullyReplicated returns what /health/whole says of a member that was set up withMonitor.
func (c *cluster) fullyReplicated(n *local.Node) error {
	cfg, err := member.ReadConfig(n.Config())
	ok(c.t, err)
	response, err := (&http.Client{Timeout: 10 * time.Second}).Get("http://" + cfg.Monitor + "/health/whole")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if said, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s is %s", n.Name, said)
	}
	return nil
}

// keepOnlyReports takes the shares of a submission off the disk of a member that is stopped.
func (c *cluster) keepOnlyReports(n *local.Node, s submission) {
	store, err := packs.Open(filepath.Join(n.Data(), "evidence"))
	ok(c.t, err)
	defer store.Close()
	pack := packs.Hash(s.id)
	hashes, err := store.Index(pack)
	ok(c.t, err)
	var reports [][]byte
	for _, hash := range hashes {
		blob, err := store.Get(pack, hash)
		ok(c.t, err)
		if _, _, err := form.ParseReport(c.Trust.ID, blob); err == nil {
			reports = append(reports, blob)
		}
	}
	ok(c.t, store.Remove(pack))
	ok(c.t, store.Put(pack, reports...))
}

// A member may start despite the damage, or stop. It must not panic, and if it stops it must say what to do.
func TestADamagedFolderGivesAnErrorThatNamesTheCure(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}, configure: withMonitor, mayStop: true})
	c.scoreOver(5, c.submit(k.linear(0)))
	victim, intact := c.Members[3], filepath.Join(t.TempDir(), "intact")
	victim.Stop()
	c.restart(victim) // which makes a table
	c.await(func() error { return c.fullyReplicated(victim) })
	victim.Stop()
	ok(t, identityfile.WriteTrust(c.Trust, filepath.Join(victim.Data(), "trust.json")))
	ok(t, os.CopyFS(intact, os.DirFS(victim.Data())))

	scramble := func(path string) error {
		data, err := os.ReadFile(path)
		for i := len(data) / 3; i < len(data); i += 50 {
			data[i] ^= 0x55
		}
		return errors.Join(err, os.WriteFile(path, data, 0o600))
	}
	for _, pattern := range []string{"ledger/state/*.sst", "ledger/state/MANIFEST-*", "ledger/state/OPTIONS-*", "ledger/state/marker.*", "ledger/state/*.log", "ledger/consensus/*/*", "trust.json", "evidence/*"} {
		for how, damage := range map[string]func(string) error{"scrambled": scramble, "deleted": os.Remove} {
			ok(t, errors.Join(os.RemoveAll(victim.Data()), os.CopyFS(victim.Data(), os.DirFS(intact))))
			files, _ := filepath.Glob(filepath.Join(victim.Data(), pattern))
			for _, file := range files {
				ok(t, damage(file))
			}
			earlier, err := os.ReadFile(victim.Log())
			ok(t, errors.Join(err, victim.Start()))
			stopped := false
			c.await(func() error {
				select {
				case <-c.Crashes():
					stopped = true
					return nil
				default:
				}
				if err := c.fullyReplicated(victim); err != nil && !strings.Contains(err.Error(), "delete") {
					return fmt.Errorf("with %s %s: %w", pattern, how, err)
				}
				return nil
			})
			victim.Stop()
			log, _ := os.ReadFile(victim.Log())
			if said := string(log[len(earlier):]); stopped && !strings.Contains(said, "delete") {
				t.Errorf("with %s %s, it stops and names no cure:\n%.1000s", pattern, how, said)
			}
		}
	}
}
