package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// One challenge lives its whole life: sample data, subgroups, a close on a quiet ledger, and a final
// across a restart of every member, with one hospital gone for good. Inference is proved throughout.
func TestAChallengeRunsFromItsSampleToItsFinal(t *testing.T) {
	public, blind := newTask("sepsis", 6), newTask("sepsis-final", 6)
	c := layOut(t, setup{hospitals: 6})
	each(c.Members, func(n *local.Node) { n.Wrapper = rogue.Command })
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.giveFinalRecords(public, blind)

	closes := time.Now().Add(patience)
	sample := []byte("a,b,c,d,outcome\n" + strings.Repeat("1,2,3,4,ill\n", 12_000))
	file := public.file
	file.Sample, file.Closes, file.Final = c.write("public.csv", sample), &challenge.Time{Time: closes}, new(true)
	file.Silence, file.Stall, file.FinalPatience = "2s", "2s", "4s"
	file.Inference, file.DefaultScale = challenge.InferenceRequired, &challenge.Scale{Min: -8, Max: 8, Decimals: new(0)}
	file.Subgroups = []challenge.Grouping{{Column: "b", Cuts: []float32{0}}}
	c.admitFile(file)
	next := newTask("next", 1).file
	next.Opens = file.Closes
	c.admitFile(next)

	ok(t, c.Enrol(c.ctx, c.Hospitals...))
	c.awaitFinal(func(f *client.Final) bool { return len(f.Panel.Seats) == 6 })
	for _, team := range c.Teams {
		ok(t, c.Client.Invite(c.ctx, "sepsis", team.Key.TeamCard(team.Name)))
	}
	ok(t, c.Client.Open(c.ctx, "sepsis"))
	// The first team chooses the earlier of its two, the second leaves it to its latest, and the third sends nothing.
	first, second := c.submitAll(public.linears(1, 2)...), c.submitAll(public.linears(3, 2)...)
	teamKey := identityfile.KeyPath(filepath.Join(c.Dir, "teams"), c.Teams[0].Name)
	for _, s := range []submission{second[0], first[0]} {
		c.expect("sends submission", "final", "choose", fmt.Sprint(s.tally), "--key", teamKey)
	}
	c.scoreOver(6, slices.Concat(first, second)...)
	c.checkSubgroups(first[0].model, c.score(first[0]).Score)
	each(c.Hospitals[4:], (*local.Node).Kill)
	c.expect("sample.csv", "challenge", "download", "sepsis")
	if got, err := os.ReadFile(filepath.Join(c.Dir, "sepsis", "sample.csv")); !bytes.Equal(got, sample) {
		t.Errorf("the sample came back as %d other bytes: %v", len(got), err)
	}

	// Nothing is sent at the close. With four hospitals the final cannot be sealed.
	due := c.skipToward(closes)
	final := c.awaitFinal(func(f *client.Final) bool { return f.Challenge.Closed })
	if opened, _, err := c.Client.Challenge(c.ctx, "next"); time.Now().Before(due) || !opened.GetOpen() || len(final.Tallies) != 2 {
		t.Fatalf("at the close, the final is %v, and the next challenge %v, %v", final.Final, opened, err)
	}
	if _, err := c.Client.Submit(c.ctx, c.Teams[2].Key, "sepsis", public.linear(9).file, ""); wire.ReasonOf(err) != wire.Reason_REASON_CLOSED || c.quotaLeft(2) != ledger.DailyQuota {
		t.Errorf("a late submission got %v", err)
	}
	c.expect("closed at", "final", "choose", fmt.Sprint(second[0].tally), "--key", teamKey)
	finalists := make([]submission, 2)
	for i, sent := range []struct {
		submission
		linear int
	}{{first[0], 1}, {second[1], 4}} {
		finalists[i] = submission{blind.linear(sent.linear), state.FinalistID(sent.id), final.Tallies[slices.Index(final.Teams, c.Teams[i].Name)]}
		c.held(finalists[i], "4 of 6 hospitals")
	}
	c.expect("has no scores yet", "leaderboard", "--final", "--challenge", "sepsis")

	each(append(c.Members, c.Hospitals[0]), (*local.Node).Kill)
	c.restart(append(c.Members, c.Hospitals[0], c.Hospitals[4])...)
	c.scoreOver(5, finalists...)
	c.checkSubgroups(finalists[1].model, c.score(finalists[1]).Score)
	ranking, err := c.newClient().FinalBoard(c.ctx, "sepsis")
	if err != nil || len(ranking.Groups) != 1 || len(ranking.Scores) != 2 || !ranking.Scores[0].InferenceProved {
		t.Fatalf("the final's board is %+v, %v", ranking, err)
	}
	c.expect("sealed over 5 hospitals; 2 of 2 scores", "final", "show", "--challenge", "sepsis")
	c.expect("auroc where b is under 0", "leaderboard", "--final", "--csv", "--challenge", "sepsis")
	c.expect("b: 0 and over", "receipt", fmt.Sprint(finalists[0].tally), "--out", "final.receipt")
	c.expect("all 2 finalists have one cohort", "verify", "final.receipt")
	if out, code := c.run("hospital", "audit", fmt.Sprint(finalists[0].tally), "--config", c.Hospitals[1].Config()); code != 0 {
		t.Errorf("a hospital's audit of the final: %s", out)
	}
	c.checkAgreement(public, 4)
}

// The close comes when the test moves every member's clock past it.
func TestAFinalCountsTheFinalistsThatWereSetAside(t *testing.T) {
	public, blind := newTask("sepsis", 5), newTask("sepsis-final", 5)
	c := layOut(t, setup{hospitals: 5})
	each(c.Members, func(n *local.Node) { n.Wrapper = rogue.Command })
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.giveFinalRecords(public, blind)
	file := public.file
	file.Closes, file.Final, file.Silence, file.Stall = &challenge.Time{Time: time.Now().Add(time.Hour)}, new(true), "5m", "5m"
	c.admitFile(file)
	ok(t, c.Enrol(c.ctx, c.Hospitals...))
	c.awaitFinal(func(f *client.Final) bool { return len(f.Panel.Seats) == 5 })
	for _, team := range c.Teams {
		ok(t, c.Client.Invite(c.ctx, "sepsis", team.Key.TeamCard(team.Name)))
	}
	ok(t, c.Client.Open(c.ctx, "sepsis"))
	c.scoreOver(5, c.submitAs(0, public.linear(1)), c.submitAs(1, public.linear(2)))

	c.Hospitals[0].Pause() // with four, the final cannot be sealed
	c.tell(rogue.ClockAhead, c.Members...)
	final := c.awaitFinal(func(f *client.Final) bool { return f.Challenge.Closed })
	for _, n := range c.Members[:2] {
		c.succeed("", "member", "set-aside", fmt.Sprint(final.Tallies[0]), "--reason", "overrun", "--config", n.Config())
	}
	c.expect("scoring the finalists; 1 set aside", "final", "show", "--challenge", "sepsis")
	c.Hospitals[0].Resume()
	c.awaitFinal(func(f *client.Final) bool { return f.Published == 1 })
	c.expect("1 of 1 scores are published; 1 set aside", "final", "show", "--challenge", "sepsis")
}

// skipToward moves the clocks of all members, which must be rogues, to a few seconds before a time, and returns when they will reach it.
// So a test can set a close that it is too short to meet, and see it come once it is ready, however slow the machine is.
func (c *cluster) skipToward(then time.Time) (due time.Time) {
	ahead := max(time.Until(then)-2*watchFor, 0)
	c.tell(rogue.ClockOffBy(ahead), c.Members...)
	return then.Add(-ahead)
}

// giveFinalRecords gives each hospital its two sets of records for the challenge.
func (c *cluster) giveFinalRecords(public, blind *task) {
	for h, n := range c.Hospitals {
		cfg, err := settings.ReadConfig(n.Config())
		ok(c.t, err)
		cfg.AllowExactCounts = true
		cfg.Challenges = []hospital.Challenge{{Name: "sepsis", Records: filepath.Join(n.Folder, "test.csv"), FinalRecords: filepath.Join(n.Folder, "final.parquet")}}
		ok(c.t, public.sets[h].Save(cfg.Challenges[0].Records))
		ok(c.t, blind.sets[h].Save(cfg.Challenges[0].FinalRecords))
		ok(c.t, cfg.Write(n.Config()))
	}
}

// admitFile has two members admit a challenge, as their operators would.
func (c *cluster) admitFile(file *challenge.File) {
	c.t.Helper()
	file.Organiser = identityfile.CardPath(filepath.Dir(c.OrganiserKey()), "organiser")
	path := c.write(file.Name+".toml", file.Encode())
	for _, n := range c.Members[:2] {
		if out, code := c.run("member", "admit", "challenge", path, "--config", n.Config()); code != 0 {
			c.t.Fatal(out)
		}
	}
}

// expect runs a client's command, and looks for some words in what it prints, however its lines are broken.
func (c *cluster) expect(words string, args ...string) {
	c.t.Helper()
	if out, _ := c.run(append(args, "--trust", c.TrustFile())...); !strings.Contains(strings.Join(strings.Fields(out), " "), words) {
		c.t.Fatalf("%q printed no %q:\n%s", args, words, out)
	}
}

func (c *cluster) awaitFinal(reached func(*client.Final) bool) (final *client.Final) {
	c.t.Helper()
	c.await(func() (err error) {
		final, err = c.Client.Final(c.ctx, "sepsis")
		if err == nil && !reached(final) {
			err = fmt.Errorf("the final is %v on %v", final.Final, final.Panel)
		}
		return err
	})
	return final
}

// checkSubgroups counts again in the clear, for a cut of the second feature at 0.
func (c *cluster) checkSubgroups(m *model, s *score.Score) {
	c.t.Helper()
	want := [][][]uint64{{{0, 0}, {0, 0}}, {{0, 0}, {0, 0}}}
	for _, h := range c.cohort(s) {
		for i, label := range m.task.sets[h].Labels {
			if class, _ := m.predict(h, i); m.task.sets[h].Row(i)[1] < 0 {
				want[0][label][class]++
			} else {
				want[1][label][class]++
			}
		}
	}
	if got := [][][]uint64{s.Subgroups[0].Matrix, s.Subgroups[1].Matrix}; !reflect.DeepEqual(got, want) {
		c.t.Errorf("the subgroups of tally %d have %v, and in the clear %v", s.Tally, got, want)
	}
}
