package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/golden"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The golden ledger holds later code to the old rules, so remaking it is off. Run make golden once for each new version of the rules. The gain was
// not measured. See journal/2027-01-04-versions.md.
var makeGolden = flag.Bool("golden", false, "make the evidence that package golden keeps for a new version of the rules")

const goldenTargets = `targets = [
		{ label = "days", event = "died", grid = [60, 200], bins = 4 },
		{ label = "edema", classes = ["0", "1"], bins = 4 },
		{ label = "grade", classes = ["mild", "moderate", "severe"], bins = 4 },
		{ label = "stay", grid = [0, 12, 40], bins = 4 },
	]`

// A goldenRun is a consortium whose ledger and receipts are being kept for good.
type goldenRun struct {
	*cluster
	folder golden.Folder
}

// TestMakeGolden takes real nodes through as many of the rules as a small ledger can hold.
func TestMakeGolden(t *testing.T) {
	if !*makeGolden {
		t.Skip("run make golden")
	}
	folder := fmt.Sprint("../golden/testdata/v", version.Rules)
	if _, err := os.Stat(folder); err == nil {
		t.Fatalf("%s exists, and must never change", folder)
	}
	ok(t, os.MkdirAll(folder, 0o755))

	plain := small(newTask("plain", 10))
	plain.file.Silence = "3s"
	sampled := small(newTask("sampled", 5).withNoise(3, 5))
	sampled.file.Inference, sampled.file.DefaultScale = challenge.InferenceRequired, &challenge.Scale{Min: -8, Max: 8, Decimals: new(0)}
	sampled.file.ProofSample = new(challenge.ProofSample(form.MinProofSample))
	sampled.file.Noise.Leaves = 0.5
	targets := local.Challenge{File: challengeOn(t, "targets", goldenTargets), Records: func(h int, folder string) (string, error) {
		if h >= form.MinHospitals {
			return "", nil
		}
		return "targets.csv", os.WriteFile(filepath.Join(folder, "targets.csv"), csvOf("targets", h), 0o600)
	}}
	c := goldenRun{layOut(t, setup{tasks: []*task{plain, sampled}, challenges: []local.Challenge{targets}, patience: 10 * time.Minute}), golden.Folder(folder)}
	c.Hospitals[9].Wrapper = rogue.Command
	ok(t, c.Up(c.ctx, nil))

	first := c.submit(plain.linear(1))
	c.keep("not-proved", first)
	short, err := c.Client.ShortReceipt(c.ctx, first.id)
	ok(t, err)
	ok(t, c.folder.WriteReceipt(c.Trust, "short", short.Data, nil))
	c.keep("sampled-with-noise", c.submit(sampled.linear(1)))
	file := modelFor([]string{"days", "edema", "grade", "stay"}, 0).Model().Bytes()
	_, r := c.scoreOf("targets", file)
	ok(t, c.folder.WriteReceipt(c.Trust, "every-kind-of-target", r.Data, file))
	c.playReuse(sampled)
	c.playAbsenceAndLie(plain)
	entries := c.enterSealedFinal()
	c.playFinalAndTraining()
	c.keepCentredRound(entries)
	c.playEpoch()
	c.moveAllMembers()
	c.playReplacement(plain)

	c.audit()
	var blocks []*wire.Block
	c.eachBlock(func(block *wire.Block) { blocks = append(blocks, block) })
	ok(t, c.folder.WriteLedger(c.Trust, blocks))
}

// small gives a task few bins and lanes, so that its receipts take little room in the repository.
func small(k *task) *task {
	k.file.Bins, k.file.Lanes = new(uint32(4)), new(uint32(4))
	return k
}

// score waits for a receipt. The audit at the end checks it again, and other tests compare counts with the clear.
func (c goldenRun) score(s submission) *client.Receipt {
	c.t.Helper()
	r, err := c.Client.Wait(c.ctx, s.id, nil)
	ok(c.t, err)
	return r
}

func (c goldenRun) keep(name string, s submission) {
	c.t.Helper()
	r := c.score(s)
	var model []byte
	if r.Score.InferenceProved {
		model = s.file
	}
	ok(c.t, c.folder.WriteReceipt(c.Trust, name, r.Data, model))
}

// move has a few members' operators run one command.
func (c goldenRun) move(members int, args ...string) {
	for _, n := range c.Members[len(c.Members)-members:] {
		c.succeed("", append(append([]string{"member"}, args...), "--config", n.Config())...)
	}
}

func (c goldenRun) playReuse(first *task) {
	later := small(taskOf("reuse", first.sets).withNoise(3, 5))
	later.file.SameRecordsAs, later.file.Noise.Takes = first.file.Name, 0.5
	c.open(later, c.Teams[0])
	c.keep("on-the-same-records", c.submit(later.linear(1)))
}

// open takes a task that the consortium was not laid out with from its file to its opening.
func (c goldenRun) open(k *task, teams ...local.Team) {
	name := k.file.Name
	c.admitFile(k.file)
	for h, set := range k.sets {
		n := c.Hospitals[h]
		cfg, err := settings.ReadConfig(n.Config())
		ok(c.t, err)
		path := filepath.Join(n.Folder, name+".csv")
		ok(c.t, set.Save(path))
		cfg.Challenges = append(cfg.Challenges, hospital.Challenge{Name: name, Records: path})
		cfg.AllowExactCounts = true
		ok(c.t, cfg.Write(n.Config()))
		c.succeed(name, "hospital", "enrol", "--config", n.Config(), c.accepting(n))
	}
	for _, team := range teams {
		ok(c.t, c.Client.Invite(c.ctx, name, team.Key.TeamCard(team.Name)))
	}
	ok(c.t, c.Client.Open(c.ctx, name))
}

// enterSealedFinal enters the fewest teams that get a centred round, and returns their models by team.
func (c goldenRun) enterSealedFinal() map[string][]byte {
	k, teams := newTask("sealed", 5).withDefaults(), slices.Clone(c.Teams)
	for len(teams) < form.FewestCentred {
		teams = append(teams, local.Team{Name: fmt.Sprint("guest-", len(teams)), Key: identity.NewKey()})
	}
	seal(k.file, form.FewestCentred, time.Now().Add(time.Minute))
	k.file.CentredRound, k.file.Noise.Withdrawals = true, 2
	c.open(k, teams...)
	entries := map[string][]byte{}
	for i, team := range teams {
		entries[team.Name] = k.linear(i).file
		_, err := c.Client.SubmitWithBins(c.ctx, team.Key, "sealed", entries[team.Name], c.fixedBins("sealed"), "")
		ok(c.t, err)
	}
	return entries
}

// keepCentredRound keeps the receipts of one finalist and of every step.
func (c goldenRun) keepCentredRound(entries map[string][]byte) {
	steps := 0
	ranked, err := c.Client.WaitFinal(c.ctx, "sealed", func(string) {}, func(r *client.Receipt) error {
		if r.Score == nil {
			steps++
			return c.folder.WriteReceipt(c.Trust, fmt.Sprint("centred-step-", steps), r.Data, nil)
		}
		if r.Score.Team == c.Teams[0].Name {
			return c.folder.WriteReceipt(c.Trust, "sealed-final", r.Data, entries[r.Score.Team])
		}
		return nil
	})
	ok(c.t, err)
	if ranked.Centred == nil || ranked.Centred.RankedWith != "sums" {
		c.t.Fatalf("the centred round is %+v", ranked.Centred)
	}
}

// playEpoch has a hospital stay away until the board has moved to a base without it.
func (c goldenRun) playEpoch() {
	k := small(newTask("epochs", 10))
	k.file.Silence, k.file.Stall, k.file.Patience = "4s", "4s", "20s"
	c.open(k, c.Teams[0])
	c.score(c.submit(k.linear(1)))
	first, err := c.Client.Leaderboard(c.ctx, "epochs")
	ok(c.t, err)
	gone := c.Hospitals[3]
	gone.Kill()
	c.score(c.submit(k.linear(2)))
	c.await(func() error {
		now, err := c.Client.Leaderboard(c.ctx, "epochs")
		ok(c.t, err)
		return atLeast(int(first.Base.Epoch)+1, int(now.Base.Epoch), "is the board's epoch")
	})
	c.keep("in-a-later-epoch", c.submit(k.linear(3)))
	c.restart(gone)
}

func (c goldenRun) playAbsenceAndLie(k *task) {
	liar := c.Hospitals[9]
	c.tell(workload.Cheat, liar)
	narrow := c.submit(k.linear(2))
	c.keep("without-a-liar", narrow)
	liar.Kill()
	c.tell("", liar)
	c.score(c.submit(k.linear(3)))

	// With one hospital gone from each cell, no cohort is left.
	gone := c.Hospitals[c.cohort(c.score(narrow).Score)[0]]
	gone.Kill()
	c.move(2, "set-aside", fmt.Sprint(c.submit(k.linear(4)).tally), "--reason", "hostile")
	c.restart(liar, gone)
	again := submission{model: narrow.model, id: state.RescoreID(narrow.id)}
	c.await(func() error {
		status, err := c.Client.Status(c.ctx, narrow.id)
		ok(c.t, err)
		again.tally = status.RescoredAs
		return atLeast(1, int(again.tally), "is the second tally")
	})
	c.keep("scored-again", again)
}

func (c goldenRun) playFinalAndTraining() {
	public, blind, training := small(newTask("sepsis", 5)), newTask("sepsis-final", 5), newTask("sepsis-training", 5)
	for h, n := range c.Hospitals[:5] {
		cfg, err := settings.ReadConfig(n.Config())
		ok(c.t, err)
		save := func(k *task) string {
			path := filepath.Join(n.Folder, k.file.Name+".csv")
			ok(c.t, k.sets[h].Save(path))
			return path
		}
		cfg.Challenges = append(cfg.Challenges, hospital.Challenge{Name: "sepsis", Records: save(public), FinalRecords: save(blind)})
		cfg.AllowExactCounts = true
		cfg.AddTraining("sepsis", hospital.Training{Records: save(training), Teams: []string{settings.AnyTeam}, Epsilon: 8, Delta: 1e-6})
		ok(c.t, cfg.Write(n.Config()))
	}
	file := public.file
	file.Closes, file.Final = &challenge.Time{Time: time.Now().Add(time.Minute)}, new(true)
	file.Inference, file.DefaultScale = challenge.InferenceRequired, &challenge.Scale{Min: -8, Max: 8, Decimals: new(0)}
	file.Subgroups = []challenge.Grouping{{Column: "b", Cuts: []float32{0}}}
	c.admitFile(file)
	team := c.Teams[0]
	ok(c.t, c.Client.Invite(c.ctx, "sepsis", team.Key.TeamCard(team.Name)))
	for _, n := range c.Hospitals[:5] {
		c.succeed("", "hospital", "enrol", "--config", n.Config(), c.accepting(n))
	}
	ok(c.t, c.Client.Open(c.ctx, "sepsis"))
	c.move(2, "amend", "sepsis", "--title", "Sepsis within a day")
	entry := c.submit(public.linear(1))
	c.keep("exact-with-subgroups", entry)

	job := &jobfile.File{Challenge: "sepsis", Model: "logistic", Rounds: 2, Epsilon: 4, Delta: 1e-6}
	job.Scaling = map[string][2]float32{"a": {0, 8}, "b": {0, 8}, "c": {0, 8}, "d": {0, 8}}
	if out, code := (&trial{cluster: c.cluster}).train(job, "--out", "trained.onnx"); code != 0 {
		c.t.Fatal(out)
	}
	trained, err := os.ReadFile(filepath.Join(c.Dir, "trained.receipt"))
	ok(c.t, err)
	ok(c.t, c.folder.WriteReceipt(c.Trust, "training", trained, nil))

	final := c.awaitFinal(func(f *client.Final) bool { return f.Challenge.Closed })
	c.keep("final", submission{blind.linear(1), state.FinalistID(entry.id), final.Tallies[0]})
}

func (c goldenRun) playReplacement(k *task) {
	c.move(2, "revoke", "team", c.Teams[2].Name)
	leaver := c.Members[0]
	leaver.Dismiss()
	newcomer, _, err := c.Newcomer("newcomer")
	ok(c.t, err)
	c.restart(newcomer)
	for _, n := range []*local.Node{c.Members[1], c.Members[2], c.Members[3]} {
		c.succeed("", "member", "replace", leaver.Name, identityfile.CardPath(newcomer.Folder, newcomer.Name), "--config", n.Config())
	}
	c.awaitRoster(1)
	c.keep("after-a-handover", c.submit(k.linear(5)))
}
