package e2e

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// openWithFinal opens a challenge on five hospitals. Its close comes when the test calls [cluster.skipToward].
func openWithFinal(t *testing.T, patience time.Duration, terms func(*challenge.File)) (c *cluster, public, blind *task, closes time.Time) {
	public, blind = newTask("sepsis", 5), newTask("sepsis-final", 5)
	c = layOut(t, setup{hospitals: 5, patience: patience})
	each(c.Members, func(n *local.Node) { n.Wrapper = rogue.Command })
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.giveFinalRecords(public, blind)
	file, closes := public.file, time.Now().Add(patience)
	file.Closes = &challenge.Time{Time: closes}
	terms(file)
	c.admitFile(file)
	ok(t, c.Enrol(c.ctx, c.Hospitals...))
	c.awaitFinal(func(f *client.Final) bool { return len(f.Panel.Seats) == 5 })
	for _, team := range c.Teams {
		ok(t, c.Client.Invite(c.ctx, "sepsis", team.Key.TeamCard(team.Name)))
	}
	ok(t, c.Client.Open(c.ctx, "sepsis"))
	return c, public, blind, closes
}

func withShortlist(teams uint32) func(*challenge.File) {
	return func(file *challenge.File) { file.FinalShortlist, file.RankBy = teams, "accuracy" }
}

func TestAFinalForAShortlist(t *testing.T) {
	c, public, blind, closes := openWithFinal(t, patience, withShortlist(2))
	sent := []submission{c.submitAs(0, public.linear(1)), c.submitAs(1, public.linear(2))}
	c.scoreOver(5, sent...)
	c.Hospitals[0].Kill()
	sent = append(sent, c.submitAs(2, public.linear(3)))
	shortlist := []string{"final", "shortlist", "--challenge", "sepsis", "--key", c.OrganiserKey()}
	c.expect("name its shortlist after that", append(shortlist, c.Teams[0].Name)...)
	c.skipToward(closes)
	c.awaitFinal(func(f *client.Final) bool { return f.Challenge.Closed })
	c.expect("waits for the organiser to name at most 2 teams", "final", "show", "--challenge", "sepsis")
	c.expect("1 scores are still on their way, and may change the order; wait for them", shortlist...)
	c.restart(c.Hospitals[0])
	c.scoreOver(5, sent[2])

	ranked := lt.Must(c.Client.Leaderboard(c.ctx, "sepsis")).Groups[0].Scores
	leaders := []string{ranked[0].Team, ranked[1].Team}
	c.expect(fmt.Sprintf("--challenge sepsis %s %s", leaders[0], leaders[1]), shortlist...)
	c.expect("no team named", append(shortlist, leaders[0], "nobody")...)
	for range 2 { // the second is a retry
		c.expect("has begun, for 2 teams", append(shortlist, leaders...)...)
	}
	c.expect("cannot change", append(shortlist, ranked[2].Team)...)

	final := c.awaitFinal(func(f *client.Final) bool { return f.Published == 2 })
	for i, team := range c.Teams[:3] {
		if place := slices.Index(final.Teams, team.Name); place >= 0 {
			c.scoreOver(5, submission{blind.linear(i + 1), state.FinalistID(sent[i].id), final.Tallies[place]})
		} else {
			c.expect("not on the final's shortlist", "final", "show", "--challenge", "sepsis", "--key", identityfile.KeyPath(c.Dir+"/teams", team.Name))
		}
	}
	if len(final.Tallies) != 2 || slices.Contains(final.Teams, ranked[2].Team) {
		t.Errorf("the final is %v", final.Final)
	}
	for _, words := range []string{"is in order", "the evidence for 5 scores"} {
		c.expect(words, "audit", "--progress", "audited")
	}
}

// This is off because it scores each team twice, on real nodes. Run make test-finalists after a change to what a node keeps for a pending tally.
// See journal/2027-01-08-scale.md.
var finalists = flag.Int("finalists", 0, "run a final with this many teams")

func TestALargeFinal(t *testing.T) {
	if *finalists == 0 {
		t.Skip("run make test-finalists")
	}
	const models = 7
	c, public, blind, closes := openWithFinal(t, 2*time.Hour, withShortlist(0))
	keys, cards, ids := make([]*identity.Key, *finalists-len(c.Teams)), []*wire.Card(nil), make([][]byte, *finalists)
	for i := range keys {
		keys[i] = identity.NewKey()
		cards = append(cards, keys[i].TeamCard(fmt.Sprint("finalist-", i)))
	}
	ok(t, c.Client.Invite(c.ctx, "sepsis", cards...))
	for _, team := range c.Teams {
		keys, cards = append(keys, team.Key), append(cards, team.Key.TeamCard(team.Name))
	}
	began := time.Now()
	var teams errgroup.Group
	teams.SetLimit(128)
	for i, key := range keys {
		teams.Go(func() error {
			status, err := c.Client.Submit(c.ctx, key, "sepsis", public.linear(i%models).file, "")
			if err == nil {
				ids[i] = status.ID
				_, err = c.Client.Wait(c.ctx, status.ID, nil)
			}
			return err
		})
	}
	ok(t, teams.Wait())
	t.Logf("%d submissions were scored in %.0f s; %s", len(keys), time.Since(began).Seconds(), c.peakMemory())

	began = c.skipToward(closes)
	var final *client.Final
	for sealed := false; final == nil || final.Published < len(keys); time.Sleep(time.Second) {
		final = lt.Must(c.Client.Final(c.ctx, "sepsis"))
		if final.Sealed != nil && !sealed {
			sealed = true
			t.Logf("the final was sealed after %.0f s; %s", time.Since(began).Seconds(), c.peakMemory())
		}
	}
	t.Logf("it was published after %.0f s; %s", time.Since(began).Seconds(), c.peakMemory())
	for i, card := range cards {
		teams.Go(func() error {
			c.scoreOver(5, submission{blind.linear(i % models), state.FinalistID(ids[i]), final.Tallies[slices.Index(final.Teams, card.Name)]})
			return nil
		})
	}
	ok(t, teams.Wait())
}

func (c *cluster) peakMemory() string {
	return fmt.Sprintf("a member has peaked at %s, and a hospital at %s", peakMemoryOf(c.Members[0]), peakMemoryOf(c.Hospitals[0]))
}

func peakMemoryOf(n *local.Node) []byte {
	return regexp.MustCompile(`VmHWM:\s*(.*)`).FindSubmatch(lt.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))))[1]
}
