package e2e

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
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

// The hospital asks for a coin on other results first, so it gets none for the worker's. It keeps the exact proof to itself until it is told to stop lying.
func TestAWorkerThatGetsNoCoinProvesEveryRecord(t *testing.T) {
	k, given := sampledTask(5)
	c := layOut(t, setup{tasks: []*task{given}})
	n := c.Hospitals[0]
	n.Wrapper = rogue.Command
	c.editSettings(n, func(cfg *hospital.Config) { cfg.Cores = 1 })
	ok(t, c.Up(c.ctx, nil))
	w := c.addWorker(n, "worker", 8, 1)
	number := 0
	c.scoreUntilItHelps(w, func() *model {
		number++
		return k.linear(number)
	})
	ok(t, rogue.Tell(n.Folder, workload.Recommit))
	pending := c.submit(k.linear(0))
	c.awaitLog(w.Node, "proving every record")
	ok(t, rogue.Tell(n.Folder, ""))
	if proof := c.scoreOnASample(pending, "").Proof; proof.WithoutCoin != 1 {
		t.Error(proof.Words)
	}
}

// The hospital has so many records that their labels and packs are on disk.
func TestAWorkerProvesALargeSetWithoutThePatientsWhoHaveWithdrawn(t *testing.T) {
	k := newTask("sepsis", 5).withDefaults().withWithdrawals().enlarge(150_000)
	c := withOneCore(t, setup{tasks: []*task{k}})
	n, number := c.Hospitals[0], 0
	next := func() *model {
		number++
		return k.linear(number)
	}
	w := c.addWorker(n, "worker", 4, 1)
	c.scoreUntilItHelps(w, next)
	c.withdraw(n, "700")
	k.forget(0, "700")
	c.succeed("whose patients had withdrawn", "hospital", "audit", fmt.Sprint(c.scoreUntilItHelps(w, next).tally), "--config", n.Config())
	if sent := c.countInLogs("a worker has a test set", []*local.Node{n}); sent != 1 {
		t.Errorf("the set was sent %d times", sent)
	}
	c.editSettings(n, func(cfg *hospital.Config) { cfg.Challenges[0].Report = new(false) })
	c.submit(next()) // a node reads its settings while it owes a report
	c.await(func() error {
		return atLeast(1, c.countInLogs("dropped test sets", []*local.Node{w.Node}), "sets were dropped")
	})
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

// enlarge gives the first two hospitals so many records, and the third half as many, without which either could read the other's result.
func (k *task) enlarge(records int) *task {
	random := rand.New(rand.NewPCG(1, 2))
	for h, size := range []int{records, records, records / 2} {
		many := k.sets[h]
		for i, few := many.Len(), many.Len(); i < size; i++ {
			from := random.IntN(few)
			many.Features, many.Labels, many.IDs = append(many.Features, many.Row(from)...), append(many.Labels, many.Labels[from]), append(many.IDs, fmt.Sprint(k.file.Name, "-more-", h, "-", i))
		}
	}
	return k
}

// Each machine of the two large hospitals is a process with one core. The others have all that they can use.
func TestFourMachinesScoreOverThreeTimesAsMuchAsOne(t *testing.T) {
	if !*timeWorkers {
		t.Skip("make test-workers runs this")
	}
	t.Run("tables", func(t *testing.T) {
		k := newTask("sepsis", 5).withDefaults().enlarge(1_000_000)
		compareMachines(t, setup{tasks: []*task{k}}, k.file.Name, 12, func(i int) []byte { return multipliedOut(96, i) })
	})
	t.Run("images", func(t *testing.T) {
		k := newTask("pictures", 5).enlarge(300)
		plan := k.inFolders([]uint32{3, side, side}, writePictures(k))
		compareMachines(t, setup{hospitals: 5, challenges: []local.Challenge{plan}}, k.file.Name, 3, func(i int) []byte { return resNet18(uint64(i)) })
	})
}

// compareMachines times a burst of so many scores for each machine, from the first submission to the last receipt.
func compareMachines(t *testing.T, s setup, name string, scores int, build func(int) []byte) {
	s.patience = time.Hour
	c := layOut(t, s)
	for _, n := range c.Hospitals[:2] {
		c.editSettings(n, func(cfg *hospital.Config) { cfg.Cores = 1 })
	}
	ok(t, c.Up(c.ctx, nil))
	made := 0
	perHour := func(scores int) float64 {
		var burst []func() error
		for range scores {
			made++
			team, file := local.Team{Name: fmt.Sprint("rival-", made), Key: identity.NewKey()}, build(made)
			ok(t, c.Client.Invite(c.ctx, name, team.Key.TeamCard(team.Name)))
			burst = append(burst, func() error { return c.scoreOverAll(team, name, file) })
		}
		var all errgroup.Group
		began := time.Now()
		for _, score := range burst {
			all.Go(score)
		}
		ok(t, all.Wait())
		return float64(scores) / time.Since(began).Hours()
	}
	one := perHour(scores)
	for _, n := range c.Hospitals[:2] {
		for _, name := range local.Names("worker", 3) {
			c.addWorker(n, name, 1, 1)
		}
	}
	four := perHour(4 * scores)
	t.Logf("%.0f scores an hour with one machine, and %.0f with four: %.2f times", one, four, four/one)
	if four < 3.2*one {
		t.Fail()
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
