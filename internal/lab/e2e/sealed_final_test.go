package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
)

// seal gives a challenge default noise, no leaderboard, and a sealed final at a close that only skipToward reaches.
func seal(file *challenge.File, teams uint32, closes time.Time) {
	file.Leaderboard, file.Closes, file.Noise, file.ExpectedRecords = new(false), &challenge.Time{Time: closes}, &challenge.Noise{Epsilon: 8, Teams: teams}, 0
}

func (c *cluster) teamKey(team int) string {
	return identityfile.KeyPath(filepath.Join(c.Dir, "teams"), c.Teams[team].Name)
}

// waitFinal returns the ranking of a final whose receipts a new client has checked, with every finalist in it.
func (c *cluster) waitFinal(name string, finalists int) []board.Ranked {
	c.t.Helper()
	checked := 0
	b, err := c.newClient().WaitFinal(c.ctx, name, func(words string) { c.t.Log(words) }, func(*client.Receipt) error { checked++; return nil })
	ok(c.t, err)
	steps, leastSpent := 0, 0.99
	if b.Centred != nil {
		steps = len(b.Centred.Published)
	}
	if steps == 1 { // the spare, and no lengths
		leastSpent -= 0.05
	}
	if len(b.Groups) != 1 || len(b.Scores) != finalists || checked != finalists+steps {
		c.t.Fatalf("%s has %d scores in %d groups, and %d receipts were checked", name, len(b.Scores), len(b.Groups), checked)
	}
	for _, r := range b.Groups[0].Scores {
		if r.Rank == 0 || r.RankBound == nil || !r.Privacy.Study {
			c.t.Errorf("in %s, %s has the rank %d, because %q, with %+v", name, r.Team, r.Rank, r.NotRanked, r.Privacy)
		}
	}
	if b.Privacy.ShareSpent < leastSpent || b.Privacy.ShareSpent > 1 {
		c.t.Errorf("in %s, %s", name, b.Privacy)
	}
	return b.Groups[0].Scores
}

// The first team has a model of the target, and the second one of another, which is far worse.
func TestEveryKindOfTargetIsRankedInASealedFinal(t *testing.T) {
	kinds := []struct {
		name, lines string
		good, poor  []string
	}{
		{"label", "label = 'edema'\nclasses = ['0', '1']", []string{"edema"}, []string{"effusion"}},
		{"labels", "labels = ['edema', 'effusion']\nclasses = ['0', '1']", []string{"edema", "effusion"}, []string{"effusion", "edema"}},
		{"classes", "label = 'grade'\nclasses = ['mild', 'moderate', 'severe']", []string{"grade"}, []string{"stay", "edema", "effusion"}},
		{"survival", `targets = [{ label = "days", event = "died", grid = [56.25, 225, 506.25, 900], bins = 4 }]`, []string{"days"}, []string{"stay"}},
		{"number", `targets = [{ label = "stay", min = 0, max = 40, steps = 12, bins = 8 }]`, []string{"stay"}, []string{"days"}},
	}
	closes, masks := time.Now().Add(time.Hour), newLesions(rand.New(rand.NewPCG(1, 2)), form.MinHospitals)
	seal(masks.file, 3, closes)
	challenges := []local.Challenge{masks.plan()}
	for _, kind := range kinds {
		file := challengeOn(t, kind.name, kind.lines)
		seal(file, 3, closes)
		challenges = append(challenges, local.Challenge{File: file, Records: func(h int, folder string) (string, error) {
			return kind.name + ".csv", os.WriteFile(filepath.Join(folder, kind.name+".csv"), csvOf(kind.name, h), 0o600)
		}})
	}
	c := startRogues(t, setup{challenges: challenges, hospitals: form.MinHospitals})
	files := map[string][2][]byte{masks.file.Name: {masks.modelFile(127), masks.modelFile(250)}}
	for _, kind := range kinds {
		files[kind.name] = [2][]byte{modelFor(kind.good, 0).Model().Bytes(), modelFor(kind.poor, 0).Model().Bytes()}
	}
	for name, both := range files {
		bins := binning.Waived()
		if name != masks.file.Name {
			bins = c.fixedBins(name)
		}
		for team, file := range both {
			status, err := c.Client.SubmitWithBins(c.ctx, c.Teams[team].Key, name, file, bins, "")
			if err != nil || status.Stage != ledger.Entered {
				t.Fatalf("%s: %+v, %v", name, status, err)
			}
		}
	}
	c.skipToward(closes)
	for name := range files {
		if ranked := c.waitFinal(name, 2); ranked[0].Team != c.Teams[0].Name || !ranked[0].TiedIfFair.IsZero() {
			t.Errorf("%s is won by %s, with %v against %v, tied for %v", name, ranked[0].Team, *ranked[0].RankBound, *ranked[1].RankBound, ranked[0].TiedIfFair)
		}
	}
	c.audit()
}

// One team uses the command line, and one the Go package.
func TestATeamIsToldWhichModelCountsInASealedFinal(t *testing.T) {
	closes, k := time.Now().Add(time.Hour), newTask("sepsis", 5).withDefaults()
	seal(k.file, 3, closes)
	c := startRogues(t, setup{tasks: []*task{k}})
	sample := filepath.Join(c.Hospitals[0].Folder, "sepsis.csv")
	submit := func(words string, number int) {
		t.Helper()
		c.expect(words, "submit", c.write(fmt.Sprint(number, ".onnx"), k.linear(number).file), "--challenge", "sepsis", "--key", c.teamKey(0), "--sample", sample, "--wait", "--force")
	}
	submit("it counts in the final, as the team's latest single model, and is scored there at the close, on "+closes.UTC().Format("2006-01-02 15:04"), 1)
	submit("it counts in the final", 2)
	submit("it does not count in the final: submission 2 does, as the team's latest single model", 1)
	c.expect("sends submission 1", "final", "choose", "1", "--key", c.teamKey(0))
	submit("submission 1 is the team's entry for the final, and this is submission 3", 3)
	c.expect("has no score yet", "receipt", "1")
	c.expect("Nothing is scored before the close", "leaderboard", "--challenge", "sepsis")
	c.expect("sealed: submissions are only saved", "challenge", "show", "sepsis")
	c.expect("scores nothing before its final", "submit", "1.onnx", "--against", "2.onnx", "--challenge", "sepsis", "--key", c.teamKey(0), "--sample", sample)

	ok(t, os.Setenv(client.StateVariable, filepath.Join(c.Dir, "state"))) // a parallel test may not call t.Setenv, and no other here reads it
	team := lt.Must(tallyboard.NewTeam(lt.Must(tallyboard.ReadTrust(c.TrustFile())), c.teamKey(1)))
	defer team.Close()
	var saved []*tallyboard.Submission
	for number := range 2 {
		s, err := team.Submit(c.ctx, tallyboard.Entry{Challenge: "sepsis", Model: k.linear(4 + number).file, Sample: sample, Force: true})
		if err != nil || !s.OnlyForFinal || !s.Counts || s.Closes.Sub(closes).Abs() > time.Second {
			t.Fatalf("%+v, %v", s, err)
		}
		saved = append(saved, s)
	}
	ok(t, team.Choose(c.ctx, saved[0].ID))

	// Those that are sent together take turns, and each is saved once.
	var together errgroup.Group
	for number := range 6 {
		together.Go(func() error {
			_, err := c.Client.SubmitWithBins(c.ctx, c.Teams[2].Key, "sepsis", k.linear(10+number).file, c.fixedBins("sepsis"), "")
			return err
		})
	}
	ok(t, together.Wait())
	if c.quotaLeft(2) != ledger.DailyQuota-6 {
		t.Errorf("after six submissions, %d are left", c.quotaLeft(2))
	}

	c.skipToward(closes)
	own, err := team.Wait(c.ctx, saved[0].ID)
	if err != nil || !own.Final || !own.InferenceChecked {
		t.Fatalf("the wait for the chosen model ends with %+v, %v", own, err)
	}
	if _, err := team.Wait(c.ctx, saved[1].ID); err == nil || !strings.Contains(err.Error(), "submission 4 was the team's choice") {
		t.Errorf("the wait for the other ends with %v", err)
	}
	ranking, err := team.WaitFinal(c.ctx, "sepsis", nil)
	if err != nil || len(ranking) != 3 || ranking[0].Rank != 1 || ranking[2].Rank == 0 {
		t.Errorf("the ranking is %+v, %v", ranking, err)
	}
	c.expect("this is submission 1, on the test sets of the final", "status", "1", "--wait")
	c.expect("all 3 finalists have one cohort", "verify", lt.Must(filepath.Glob(filepath.Join(c.Dir, "sepsis-*.receipt")))[0])
	c.expect("TIED FOR IF FAIR", "final", "wait", "--challenge", "sepsis", "--receipts", "all")
	if kept, _ := os.ReadDir(filepath.Join(c.Dir, "all")); len(kept) != 3 {
		t.Errorf("the receipts are %v", kept)
	}
}

// Two hospitals of seven never come back, so the others must report again with wider noise. At each stage, all nodes are killed.
func TestKillsChangeNoRankInASealedFinalAndGiveNoSecondDraw(t *testing.T) {
	const finalists = 9
	closes, k := time.Now().Add(time.Hour), newTask("sepsis", 7).withDefaults()
	seal(k.file, finalists, closes)
	k.file.Silence, k.file.Stall, k.file.FinalPatience = "2s", "4s", "8s"
	c := startRogues(t, setup{tasks: []*task{k}})
	teams := slices.Clone(c.Teams)
	for len(teams) < finalists {
		teams = append(teams, c.inviteTeam(len(teams)))
	}
	for i, team := range teams {
		lt.Must(c.Client.SubmitWithBins(c.ctx, team.Key, "sepsis", k.linear(i).file, c.fixedBins("sepsis"), ""))
	}
	staying := slices.Concat(c.Members, c.Hospitals[:5])
	killAll := func(wiped *local.Node) {
		each(staying, (*local.Node).Kill)
		ok(t, os.RemoveAll(wiped.Data()))
		c.restart(staying...)
	}
	tallyOf := func(number uint64) *wire.Tally {
		return lt.Must(lt.Must(c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Tally{Tally: number}})).Tally(number))
	}
	each(c.Hospitals[5:], (*local.Node).Kill)
	killAll(c.Members[0]) // whose entries are saved all the same

	c.skipToward(closes)
	final := c.awaitFinal(func(f *client.Final) bool { return len(f.Tallies) == finalists })
	killAll(c.Hospitals[0])
	c.await(func() error {
		if tallyOf(final.Tallies[0]).Widenings == 0 {
			return fmt.Errorf("the noise is still for seven")
		}
		return nil
	})
	killAll(c.Hospitals[1])
	c.awaitFinal(func(f *client.Final) bool { return f.Sealed != nil })
	var seals []*wire.Seal
	for _, number := range final.Tallies {
		seals = append(seals, tallyOf(number).Seal)
	}
	killAll(c.Hospitals[2])

	places := func() (rows []string) {
		for _, r := range c.waitFinal("sepsis", finalists) {
			rows = append(rows, fmt.Sprint(r.Rank, r.Team, r.Tied, r.TiedIfFair, r.Hospitals, r.Signed))
		}
		return rows
	}
	first := places()
	killAll(c.Members[1])
	c.restart(c.Hospitals[5:]...) // too late to be summed
	if again := places(); !slices.Equal(first, again) {
		t.Errorf("the ranking was %q, and is now %q", first, again)
	}
	for i, number := range final.Tallies {
		if seal := tallyOf(number).Seal; !reflect.DeepEqual(wire.Encode(seal), wire.Encode(seals[i])) || len(seal.Cohort) != 5 {
			t.Errorf("finalist %d was sealed as %v, and is now %v", number, seals[i], seal)
		}
	}
	// Each has lost its disk since some of its reports. It still draws exactly the noise that was summed.
	for _, n := range c.Hospitals[:3] {
		for _, number := range []uint64{final.Tallies[0], final.Tallies[finalists-1]} {
			c.succeed("", "hospital", "audit", fmt.Sprint(number), "--config", n.Config())
		}
	}
	c.audit()
}

// The board has uniform noise and few bins, and the final Gaussian noise and more.
func TestASealedFinalFollowsABoardOfFewScores(t *testing.T) {
	closes, public, blind := time.Now().Add(time.Hour), newTask("sepsis", 5).withDefaults(), newTask("sepsis-final", 5)
	file := public.file
	file.Closes, file.SealedFinal, file.Bins, file.FinalBins = &challenge.Time{Time: closes}, new(true), new(uint32(8)), 16
	file.Noise, file.Subgroups = &challenge.Noise{Epsilon: 8, Teams: 20, ScoresPerTeam: 1, Withdrawals: 10}, []challenge.Grouping{{Column: "b", Cuts: []float32{0}}}
	plan := public.plan()
	plan.FinalRecords = blind.plan().Records
	c := startRogues(t, setup{challenges: []local.Challenge{plan}, hospitals: 5})
	c.succeed("The final spends all of its budget at once", "hospital", "check", "sepsis", "--config", c.Hospitals[0].Config())
	submit := func(team, number int) *client.Status {
		return lt.Must(c.Client.SubmitWithBins(c.ctx, c.Teams[team].Key, "sepsis", public.linear(number).file, c.fixedBins("sepsis"), ""))
	}
	if r := lt.Must(c.Client.Wait(c.ctx, submit(0, 1).ID, nil)); r.Score.Privacy.Study || r.Score.Final {
		t.Errorf("on the board, a score has %+v", r.Score.Privacy)
	}
	entered := submit(0, 2)
	submit(1, 3)
	c.expect("each is saved for the final, and gets no score before that", "status", "--key", c.teamKey(0))
	c.expect("it does not count in the final: submission 2 does", "status", "1")

	c.skipToward(closes)
	ranked := c.waitFinal("sepsis", 2)
	if !slices.ContainsFunc(ranked, func(r board.Ranked) bool { return r.Entered == entered.Tally && r.Bins.Len() == 16 }) {
		t.Errorf("the finalists are submissions %d and %d", ranked[0].Entered, ranked[1].Entered)
	}
	// One that the board has scored names its finalist, and keeps its own receipt.
	c.expect("it is in the final, as number 5", "status", "3")
	c.expect("submission 3 (", "receipt", "3")
	c.expect("submission 1 (", "status", "1", "--wait")
	c.audit()
}
