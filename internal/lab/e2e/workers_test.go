package e2e

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// addWorker returns once the worker has so many of the hospital's sets.
func (c *cluster) addWorker(n *local.Node, name string, cores, sets int) *local.Worker {
	c.t.Helper()
	w, err := n.StartWorker(c.ctx, name, cores)
	ok(c.t, err)
	c.t.Cleanup(func() {
		w.Stop()
		if log, _ := os.ReadFile(w.Log()); disaster.Match(log) || c.t.Failed() {
			c.t.Errorf("%s ends:\n%s", w.Log(), w.LogTail())
		}
	})
	ok(c.t, w.Join(c.ctx))
	c.awaitSets(n, w, sets)
	return w
}

// awaitSets waits until the worker has been sent so many sets in all.
func (c *cluster) awaitSets(n *local.Node, w *local.Worker, sets int) {
	c.t.Helper()
	c.await(func() error {
		return atLeast(sets, c.countInLogs(`a worker has a test set" worker=`+w.Address, []*local.Node{n}), "sets have been sent")
	})
}

func (c *cluster) jobsOf(w *local.Worker) int {
	return c.countInLogs("computed a job", []*local.Node{w.Node})
}

// scoreUntilItHelps scores models over all hospitals until the worker has computed one more of them. It returns that one.
func (c *cluster) scoreUntilItHelps(w *local.Worker, next func() *model) submission {
	c.t.Helper()
	for before := c.jobsOf(w); ; {
		s := c.submitAll(next(), next(), next())
		c.scoreOver(len(c.Hospitals), s...)
		for _, one := range s {
			if c.jobsOf(w) > before && c.countInLogs(fmt.Sprintf(`computed a job" tally=%d`+"\n", one.tally), []*local.Node{w.Node}) > 0 {
				return one
			}
		}
	}
}

// withOneCore has a hospital send its workers all that they can take.
func withOneCore(t *testing.T, s setup) *cluster {
	c := layOut(t, s)
	c.editSettings(c.Hospitals[0], func(cfg *hospital.Config) { cfg.Cores = 1 })
	ok(t, c.Up(c.ctx, nil))
	return c
}

// The ledger would wait an hour for the hospital, which is longer than the test does. So only the hospital can have found each fault.
func TestAWorkerOrAProverThatDiesOrHangsCostsOnlyTime(t *testing.T) {
	k, given := sampledTask(5)
	k.withNoise(300, 600)
	given.withNoise(300, 600).file.Stall, given.file.Silence = "1h", "1h"
	given.file.Inference = challenge.InferenceRequired
	c := withOneCore(t, setup{tasks: []*task{given}})
	n, number := c.Hospitals[0], 0
	next := func() *model {
		number++
		return k.linear(number)
	}
	during := func(fault string, do func()) {
		t.Helper()
		do()
		began := time.Now()
		for _, s := range c.submitAll(next(), next(), next()) {
			c.scoreOnASample(s, "")
		}
		t.Logf("%s: three scores took %v", fault, time.Since(began).Round(time.Millisecond))
	}
	provers := func(of *local.Node, signal syscall.Signal) func() {
		return func() { c.await(func() error { return atLeast(1, of.SignalProvers(signal), "provers run") }) }
	}
	during("no fault", func() {})
	during("the node's prover hangs", provers(n, syscall.SIGSTOP))
	during("it dies", provers(n, syscall.SIGKILL))

	w := c.addWorker(n, "worker", 8, 1)
	c.succeed("was true", "hospital", "audit", fmt.Sprint(c.scoreUntilItHelps(w, next).tally), "--config", n.Config())
	during("the worker's prover hangs", provers(w.Node, syscall.SIGSTOP))
	c.await(func() error {
		return atLeast(1, c.countInLogs("did none for", []*local.Node{w.Node}), "hangs were found")
	})
	time.Sleep(6 * time.Second) // which the node lets it rest
	during("the worker hangs", w.Pause)
	w.Resume()
	c.await(func() error { return atLeast(2, c.countInLogs("a worker has joined", []*local.Node{n}), "sessions") })
	c.scoreUntilItHelps(w, next)

	pending := c.submitAll(next(), next(), next())
	w.Kill()
	c.scoreOver(5, pending...)
	ok(t, w.Start())
	c.awaitSets(n, w, 2)
	n.Kill()
	c.restart(n)
	c.awaitSets(n, w, 3)
	c.scoreUntilItHelps(w, next)
	c.expectLiars()
}

func TestAWorkerRunsUnprovedModelsOnTablesAndImages(t *testing.T) {
	table, pictures := newTask("sepsis", 5), newTask("pictures", 5)
	plan := pictures.inFolders([]uint32{3, side, side}, writePictures(pictures))
	c := withOneCore(t, setup{tasks: []*task{table}, challenges: []local.Challenge{plan}})
	n, number := c.Hospitals[0], 0
	w := c.addWorker(n, "worker", 2, 2)
	for _, build := range []func(int) *model{table.linear, func(number int) *model { return pictures.onLastValues(number, 8) }} {
		s := c.scoreUntilItHelps(w, func() *model {
			number++
			return build(number)
		})
		c.succeed("was true", "hospital", "audit", fmt.Sprint(s.tally), "--config", n.Config())
	}

	c.succeed("cores: 2", "hospital", "worker", "list", "--config", n.Config())
	c.succeed("Removed", "hospital", "worker", "remove", w.Address, "--config", n.Config())
	c.awaitLog(w.Node, "the node has gone")
	jobs := c.jobsOf(w)
	c.scoreOver(5, c.submit(table.linear(number+1)))
	if c.jobsOf(w) != jobs {
		t.Error("a worker that was removed got a job")
	}

	other, add := c.Hospitals[1], []string{"hospital", "worker", "add", w.Address}
	c.fail("this hospital's card", append(add, w.PublicKey, "--config", other.Config())...)
	c.fail("another key", append(add, fmt.Sprintf("%x", identity.NewKey().Public()), "--config", n.Config())...)
	c.fail("64 characters", append(add, w.PublicKey[1:], "--config", n.Config())...)
	c.fail("no worker is listed", "hospital", "worker", "remove", w.Address, "--config", n.Config())
	w.Stop()
	c.fail("no worker answers", append(add, w.PublicKey, "--config", n.Config())...)
	for _, n := range []*local.Node{n, other} {
		c.succeed("has no workers", "hospital", "worker", "list", "--config", n.Config())
	}
}

func writePictures(k *task) func(h int, folder string) (bool, error) {
	return func(h int, folder string) (_ bool, err error) {
		for i := range k.sets[h].Len() {
			err = errors.Join(err, os.WriteFile(filepath.Join(folder, fmt.Sprint(i, ".png")), pictureOf(k.sets[h].Row(i), nil), 0o600))
		}
		return true, err
	}
}

// This shows what more machines gain. It is off because it needs twelve idle cores: run make test-workers after a change to how jobs are placed.
// See journal/2027-01-08-workers.md.
var timeWorkers = flag.Bool("workers", false, "time scores with one machine at each large hospital, and with four")

// enlarge gives the first two hospitals so many records, since one alone would hold too much of the cohort.
func (k *task) enlarge(records int) *task {
	random := rand.New(rand.NewPCG(1, 2))
	for h, many := range k.sets[:2] {
		for i, few := many.Len(), many.Len(); i < records; i++ {
			from := random.IntN(few)
			many.Features, many.Labels, many.IDs = append(many.Features, many.Row(from)...), append(many.Labels, many.Labels[from]), append(many.IDs, fmt.Sprint(k.file.Name, "-more-", h, "-", i))
		}
	}
	return k
}

// Each machine is a process with one core.
func TestFourMachinesScoreOverThreeTimesAsMuchAsOne(t *testing.T) {
	if !*timeWorkers {
		t.Skip("make test-workers runs this")
	}
	tables, pictures := newTask("sepsis", 5).enlarge(200_000), newTask("pictures", 5).enlarge(400)
	tables.file.Inference, tables.file.DefaultScale = challenge.InferenceRequired, &challenge.Scale{Min: -8, Max: 8, Decimals: new(0)}
	for _, few := range pictures.sets[2:] {
		few.Features, few.Labels, few.IDs = few.Features[:40*features], few.Labels[:40], few.IDs[:40]
	}
	plan := pictures.inFolders([]uint32{3, side, side}, writePictures(pictures))
	c := layOut(t, setup{tasks: []*task{tables}, challenges: []local.Challenge{plan}, patience: time.Hour})
	for i, n := range c.Hospitals {
		c.editSettings(n, func(cfg *hospital.Config) { cfg.Cores = 1 + i/2 })
	}
	ok(t, c.Up(c.ctx, nil))
	made := 0
	perHour := func(name string, scores int, build func(int) []byte) float64 {
		var files [][]byte
		for range scores {
			made++
			files = append(files, build(made))
		}
		for i := range files {
			team := local.Team{Name: fmt.Sprint("team-", made, "-", i), Key: identity.NewKey()}
			ok(t, c.Client.Invite(c.ctx, name, team.Key.TeamCard(team.Name)))
			c.Teams = append(c.Teams, team)
		}
		began, done := time.Now(), make(chan error, scores)
		for i, team := range c.Teams[len(c.Teams)-scores:] {
			go func() { done <- c.scoreOverAll(team, name, files[i]) }()
		}
		for range files {
			ok(t, <-done)
		}
		return float64(scores) / time.Since(began).Hours()
	}
	measure := func(times int) [2]float64 {
		return [2]float64{
			perHour("sepsis", 40*times, func(i int) []byte { return multipliedOut(24, i) }),
			perHour("pictures", 4*times, func(i int) []byte { return resNet18(uint64(i)) }),
		}
	}
	one := measure(1)
	for _, n := range c.Hospitals[:2] {
		for _, name := range local.Names("worker", 3) {
			c.addWorker(n, name, 1, 2)
		}
	}
	four := measure(4)
	for i, name := range strings.Fields("tables images") {
		t.Logf("%s: %.0f scores an hour with one machine, and %.0f with four: %.2f times", name, one[i], four[i], four[i]/one[i])
		if four[i] < 3.2*one[i] {
			t.Fail()
		}
	}
}

func (c *cluster) scoreOverAll(team local.Team, name string, file []byte) error {
	status, err := c.Client.Submit(c.ctx, team.Key, name, file, "")
	if err != nil {
		return err
	}
	receipt, err := c.Client.Wait(c.ctx, status.ID, nil)
	if err == nil && len(receipt.Score.Hospitals) != len(c.Hospitals) {
		err = fmt.Errorf("the score covers %v", receipt.Score.Hospitals)
	}
	return err
}
