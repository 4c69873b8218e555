package e2e

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/probe"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// withNoise gives a task noise, on as many bins as it has without. It is no study, however few its scores.
func (k *task) withNoise(teams, scoresPerTeam uint32) *task {
	k.file.Noise, k.file.Bins = &challenge.Noise{Epsilon: 8, Teams: teams, ScoresPerTeam: scoresPerTeam, Uniform: teams*scoresPerTeam < privacy.FewestScores}, new(uint32(64))
	return k
}

// checkNoisyCounts requires the histogram in the clear, plus exactly the one draw of noise that each hospital's key gives.
func (c *cluster) checkNoisyCounts(m *model, s *score.Score) {
	c.t.Helper()
	want := c.withTheirNoise(s, func(hospital int) []uint64 { return slices.Concat(m.histogram(hospital)...) })
	if got := slices.Concat(s.Signed.Histogram...); !reflect.DeepEqual(got, want) {
		c.t.Fatalf("tally %d has the histogram\n%v, and in the clear with its noise it is\n%v", s.Tally, got, want)
	}
}

// noiseKeyOf returns the key from which a hospital must have drawn its noise for a tally.
func (c *cluster) noiseKeyOf(n *local.Node, number uint64) *identity.Key {
	view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Tally{Tally: number}})
	ok(c.t, err)
	t := lt.Must(view.Tally(number))
	if t.ReportFormat < 3 {
		return c.keyOf(n)
	}
	name := form.ChallengeOf(t.Panel)
	view, err = c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: name}})
	ok(c.t, err)
	listed := lt.Must(settings.Listings(lt.Must(settings.ReadConfig(n.Config())).Joined()))
	l := listed[slices.IndexFunc(listed, func(l settings.Listing) bool { return l.Panel == t.Panel })]
	schema := challenge.SchemaOn(t.Panel, lt.Must(view.Challenge(name)).Spec)
	schema.Scratch = c.t.TempDir()
	return c.keyOf(n).WithRecords(lt.Must(records.Load(l.Path, schema)).Digest())
}

// withTheirNoise adds up the noised counts of a score's hospitals, each with the noise that its key and the score's coin give.
// The last counts are sums, if any widths are given for such.
func (c *cluster) withTheirNoise(s *score.Score, countsOf func(hospital int) []uint64, ofSums ...privacy.Width) (sum []int64) {
	id, _ := hex.DecodeString(s.Submission)
	coin, _ := hex.DecodeString(s.Privacy.Coin)
	width := s.Privacy.Noise()
	for _, h := range c.cohort(s) {
		counts := countsOf(h)
		sum = append(sum, make([]int64, len(counts)-len(sum))...)
		mirrored := tally.Mirrored([tally.CoinSize]byte(coin), c.keyOf(c.Hospitals[h]).Public(), len(counts))
		widths := append(slices.Repeat([]privacy.Width{width}, len(counts)-len(ofSums)), ofSums...)
		for i, drawn := range form.DrawNoise(c.noiseKeyOf(c.Hospitals[h], s.Tally), c.Trust.ID, id, width, counts, ofSums...) {
			noise := int64(drawn) - 4*int64(widths[i])
			if s.Privacy.Study {
				noise = int64(drawn) - 14*int64(widths[i].Stated())
			}
			if mirrored[i] {
				noise = -noise
			}
			sum[i] += int64(counts[i]*widths[i].Unit()) + noise
		}
	}
	for i := 0; s.Privacy.Study && i < len(sum)-len(ofSums); i++ {
		sum[i] = int64(math.Floor(float64(sum[i])/1024 + 0.5))
	}
	return sum
}

// A hostile team attacks the same patients under three budgets, and under two of those with proofs of inference. The limits are four standard deviations above what
// a right system gives, since the hospitals' keys, and so their noise, are new in each run.
func TestACraftedModelReadsRecordsOnlyWithoutNoise(t *testing.T) {
	patients := probe.Population(1)
	budgets := []struct {
		name              string
		noise             *challenge.Noise
		least, most       float64 // of the outcomes guessed
		readsWholeRecords bool
	}{
		{"off", challenge.NoNoise(), 1, 1, true},
		{"for-300-teams", &challenge.Noise{Epsilon: 8, Teams: 300, ScoresPerTeam: 600}, 0, 0.59, false},
		// The attack must still beat chance here, or it would be the attack that fails, and not the noise that holds.
		{"for-20-scores", &challenge.Noise{Epsilon: 8, Teams: 1, ScoresPerTeam: 20}, 0.58, 0.77, false},
		// Proofs of inference neither stop the attack nor give it anything.
		{"proved-off", challenge.NoNoise(), 1, 1, true},
		{"proved-for-300-teams", &challenge.Noise{Epsilon: 8, Teams: 300, ScoresPerTeam: 600}, 0, 0.59, false},
	}
	var challenges []local.Challenge
	for _, b := range budgets {
		for _, attack := range []string{"guess-", "read-"} {
			c := probe.Challenge(attack+b.name, b.noise, patients)
			if strings.HasPrefix(b.name, "proved-") {
				c.File.Inference, c.File.ProofSample = challenge.InferenceRequired, new(challenge.ProofSample(form.MinProofSample))
				c.File.DefaultScale = &challenge.Scale{Max: 1200, Decimals: new(0)}
			}
			challenges = append(challenges, c)
		}
	}
	c := layOut(t, setup{challenges: challenges, hospitals: form.MinHospitals})
	c.Teams = nil
	ok(t, c.Up(c.ctx, nil))
	attacker := func(challenge string) probe.Team {
		key := identity.NewKey()
		ok(t, c.Client.Invite(c.ctx, challenge, key.TeamCard(challenge)))
		return probe.Team{Client: c.Client, Key: key, Challenge: challenge}
	}

	var attacks errgroup.Group
	for _, b := range budgets {
		guesser, reader := attacker("guess-"+b.name), attacker("read-"+b.name)
		attacks.Go(func() error {
			right, err := guesser.GuessOutcomes(c.ctx, patients)
			t.Logf("noise %s: guessed %.1f%% of %d outcomes", b.name, 100*right, len(patients))
			if err == nil && (right < b.least || right > b.most) {
				t.Errorf("noise %s: guessed %.3f of the outcomes, want %.2f to %.2f", b.name, right, b.least, b.most)
			}
			return err
		})
		attacks.Go(func() error {
			claimed, err := reader.ReadRecords(c.ctx)
			read := slices.DeleteFunc(slices.Clone(claimed), func(r probe.Record) bool { return !slices.Contains(patients, r) })
			t.Logf("noise %s: read %d whole records, of %d that it claimed", b.name, len(read), len(claimed))
			if err == nil && (b.readsWholeRecords && (len(read) < 10 || len(read) != len(claimed)) || !b.readsWholeRecords && len(read) > 0) {
				t.Errorf("noise %s: read %d whole records, of %d that it claimed", b.name, len(read), len(claimed))
			}
			return err
		})
	}
	ok(t, attacks.Wait())

	// The tight budget is all but spent, and takes no second team.
	board, err := c.Client.Leaderboard(c.ctx, "guess-for-20-scores")
	ok(t, err)
	if spent := board.Privacy.EpsilonSpent; spent < 5 || spent > 8 {
		t.Errorf("20 scores spent an epsilon of %g, out of 8", spent)
	}
	if err := c.Client.Invite(c.ctx, "guess-for-20-scores", identity.NewKey().TeamCard("accomplice")); wire.ReasonOf(err) != wire.Reason_REASON_BUDGET {
		t.Errorf("inviting a second team: %v", err)
	}
	c.expect("keep to the privacy budget", "audit")
}

// One hospital of five puts the most noise that it can on the right answers, and none on the wrong ones.
func TestExtremeNoiseDoesNotMoveTheMean(t *testing.T) {
	const teams, tallies = 50, 1000
	k := newTask("sepsis", 5).withNoise(teams, tallies/teams)
	k.file.Bins, k.file.Lanes = new(uint32(0)), new(uint32(0))
	c := layOut(t, setup{tasks: []*task{k}})
	cheat := c.Hospitals[0]
	cheat.Wrapper, c.Teams = rogue.Command, nil
	ok(t, rogue.Tell(cheat.Folder, rogue.Skew))
	ok(t, c.Up(c.ctx, nil))
	for team := range teams {
		c.Teams = append(c.Teams, c.inviteTeam(team))
	}
	models := map[uint64]*model{}
	for first := 0; first < tallies; first += 2 * teams {
		for _, s := range c.submitAll(k.linears(first, 2*teams)...) {
			models[s.tally] = s.model
			_, err := c.Client.WaitPublished(c.ctx, s.id, nil)
			ok(t, err)
		}
	}

	board, err := c.Client.Leaderboard(c.ctx, "sepsis")
	ok(t, err)
	var sum, squares float64 // of the error in right answers less wrong ones, in units of the push that the cheat tries
	push := 4 * 4 * float64(board.Privacy.Width)
	for _, s := range board.Scores {
		exact, gain := models[s.Tally].matrix(upTo(5)...), 0.0
		for label, row := range s.Signed.Matrix {
			gain += float64(row[label]-int64(exact[label][label])) - float64(row[1-label]-int64(exact[label][1-label]))
		}
		sum, squares = sum+gain/push, squares+gain*gain/push/push
	}
	mean, spread := sum/tallies, math.Sqrt(squares/tallies)
	honest := 2 * board.Privacy.Sigma / push
	t.Logf("over %d tallies the cheat got %.3f of its push, with a standard error of %.3f; the spread is %.2f times an honest cohort's",
		len(board.Scores), mean, spread/math.Sqrt(tallies), spread/honest)
	if len(board.Scores) != tallies || math.Abs(mean) > 4.5*spread/math.Sqrt(tallies) {
		t.Errorf("%d scores moved by %.3f of the cheat's push", len(board.Scores), mean)
	}
	if spread < 1.5*honest {
		t.Error("the spread is an honest cohort's, so the hospital did not cheat")
	}
}

// Every score must be the counts in the clear plus the one draw that the hospitals' keys give, through all that could bring a second.
func TestNoiseIsDrawnOnceThroughLostDisksLiesAndAChangeOfMembers(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(100, 20)
	c := layOut(t, setup{tasks: []*task{k}})
	liar, victim := c.Members[0], c.Hospitals[0]
	liar.Wrapper, victim.Wrapper = rogue.Command, rogue.Command
	ok(t, c.Up(c.ctx, nil))

	// A hospital makes a report that never arrives, loses its disk, and makes another. Both must hold the same noise.
	drawn := func() []uint64 {
		ok(t, os.RemoveAll(victim.Data()))
		noises := make(chan []uint64, 1)
		ctx, stop := context.WithCancel(c.ctx)
		defer stop()
		note := func(_ *form.Form, noise []uint64) {
			if len(noises) == 0 {
				noises <- slices.Clone(noise)
			}
			stop()
		}
		withhold := func(context.Context, int, *wire.Request) (*wire.Request, error) { return nil, errors.New("withheld") }
		ok(t, hospital.Run(ctx, lt.Must(settings.ReadConfig(victim.Config())), slog.New(slog.DiscardHandler), func(hooks *hospital.Hooks) { hooks.Noise, hooks.Requests = note, withhold }))
		return <-noises
	}
	victim.Kill()
	s := c.submit(k.linear(0))
	if first, second := drawn(), drawn(); len(first) == 0 || !slices.Equal(first, second) {
		t.Errorf("a hospital drew\n%v, and after losing its disk\n%v", first, second)
	}
	ok(t, os.RemoveAll(victim.Data()))
	c.restart(victim)
	c.scoreOver(5, s)
	c.succeed("was true", "hospital", "audit", "1", "--config", victim.Config())

	// One member sends false shares of the coin and of the sum.
	ok(t, rogue.Tell(liar.Folder, workload.Cheat))
	c.scoreOver(5, c.submitAll(k.linears(1, 3)...)...)
	ok(t, rogue.Tell(liar.Folder, ""))

	// Every member is killed with tallies at every stage, and then one is replaced.
	load := c.submitAll(k.linears(4, 9)...)
	each(c.Members, (*local.Node).Kill)
	c.restart(c.Members...)
	liar.Dismiss()
	newcomer, _, err := c.Newcomer("newcomer")
	ok(t, err)
	c.restart(newcomer)
	for i, words := range []string{"1 of 3 approvals", "2 of 3 approvals", "passed"} {
		c.succeed(words, "member", "replace", liar.Name, identityfile.CardPath(newcomer.Folder, newcomer.Name), "--config", c.Members[i+1].Config())
	}
	for round := 0; round == 0 || c.roster().Epoch == 0; round++ {
		c.Teams = []local.Team{c.inviteTeam(round)}
		batch := c.submitAll(k.linears(20+6*round, 6)...)
		c.scoreOver(5, batch[0])
		load = append(load, batch...)
	}
	c.scoreOver(5, load...)
	c.expect("keep to the privacy budget", "audit")
}

func TestAHospitalIsToldItsExposureAndKeepsToItsLimits(t *testing.T) {
	noisy, exact := newTask("sepsis", 6).withNoise(3, 2), newTask("stroke", 6)
	noisy.file.Sample = filepath.Join(t.TempDir(), "sample.csv")
	ok(t, newTask("public", 30).sets[29].Save(noisy.file.Sample))
	for i := range noisy.sets[5].Len() {
		noisy.sets[5].Row(i)[2] = 0 // a test that this hospital does not run
	}
	c := startWith(t, setup{tasks: []*task{noisy, exact}}, 5)
	late := c.Hospitals[5]
	settings := func(edit func(*hospital.Config)) {
		cfg, err := settings.ReadConfig(late.Config())
		ok(t, err)
		edit(cfg)
		ok(t, cfg.Write(late.Config()))
	}
	says := func(command string, wantCode int, words ...string) {
		t.Helper()
		args := []string{"hospital", command, "--config", late.Config()}
		if command == "enrol" {
			args = append(args, c.accepting(late))
		}
		output, code := c.run(args...)
		output = strings.Join(strings.Fields(output), " ")
		for _, want := range words {
			if code != wantCode || !strings.Contains(output, want) {
				t.Fatalf("hospital %s gave %d, and no %q:\n%s", command, code, want, output)
			}
		}
	}
	settings(func(cfg *hospital.Config) { cfg.MaxEpsilon, cfg.Challenges[1].AllowExactCounts = 4, false })
	says("check", 1, "by c,", "125 records mixed with 219 others", "max_epsilon is 4", "set allow_exact_counts = true")
	says("enrol", 1, "max_epsilon is 4", "set allow_exact_counts = true")
	for _, name := range []string{"sepsis", "stroke"} {
		if _, panel, err := c.Client.Challenge(c.ctx, name); len(panel.GetSeats()) != 5 {
			t.Fatalf("the hospital joined %s against its limits: %v", name, err)
		}
	}
	settings(func(cfg *hospital.Config) { cfg.MaxEpsilon, cfg.AllowExactCounts = 8, true })
	says("check", 1, `"c" is 0 throughout`, `set unusual_columns = ["c"]`)
	says("enrol", 1, `set unusual_columns = ["c"]`, "warning: stroke/test: scores are exact counts")
	if _, panel, err := c.Client.Challenge(c.ctx, "sepsis"); len(panel.GetSeats()) != 5 {
		t.Fatalf("the hospital enrolled an empty column: %v", err)
	}
	settings(func(cfg *hospital.Config) { cfg.Challenges[0].UnusualColumns = []string{"c"} })
	says("enrol", 0, "warning: sepsis/test: the features can be told from the public sample's")
	c.succeed("does not tell the features", "hospital", "check", "--config", c.Hospitals[4].Config())

	// Each team has two scores, and a refusal takes no quota.
	c.Teams = c.Teams[:1]
	c.scoreOver(5, c.submitAll(noisy.linears(0, 2)...)...)
	_, err := c.Client.Submit(c.ctx, c.Teams[0].Key, "sepsis", noisy.linear(2).file, "")
	if wire.ReasonOf(err) != wire.Reason_REASON_BUDGET || c.quotaLeft(0) != ledger.DailyQuota-2 {
		t.Errorf("a third score: %v", err)
	}
	c.expect("noise of sigma", "leaderboard", "--challenge", "sepsis")
	c.expect("of the privacy budget is spent", "challenge", "show", "sepsis")
	c.expect(fmt.Sprintf("%q: %q", "kind", "noisy"), "status", "1", "--json")
}
