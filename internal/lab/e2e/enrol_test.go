package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/relay"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// editSettings changes a hospital's file, and returns what it then says.
func (c *cluster) editSettings(n *local.Node, edit func(*hospital.Config)) *hospital.Config {
	c.t.Helper()
	cfg, err := settings.ReadConfig(n.Config())
	ok(c.t, err)
	edit(cfg)
	ok(c.t, cfg.Write(n.Config()))
	return cfg
}

// accepting returns the flag with which a script accepts all of a hospital's pages.
func (c *cluster) accepting(n *local.Node) string {
	c.t.Helper()
	cfg, err := settings.ReadConfig(n.Config())
	ok(c.t, err)
	return "--accept=" + strings.Join(local.Fingerprints(c.ctx, cfg), ",")
}

// enrolledSets returns how many sets the ledger has from a hospital.
func (c *cluster) enrolledSets(n *local.Node) int {
	c.t.Helper()
	view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: n.Name}})
	ok(c.t, err)
	record, err := view.Hospital(n.Name)
	ok(c.t, err)
	return len(record.Duties)
}

func TestOnlyTheCommandEnrolsAndItsListOfTeamsHoldsWhenItReturns(t *testing.T) {
	k := newTask("sepsis", 5)
	c := startWith(t, setup{tasks: []*task{k}}, 4)
	n := c.Hospitals[4]
	c.approveOnly(n, c.Teams[1])
	cfg := c.editSettings(n, func(*hospital.Config) {})
	path := cfg.Challenges[0].Records
	whole, err := os.ReadFile(path)
	ok(t, err)

	// The file's writer pauses at a point where it can be read, and goes on while the command runs.
	part := *k.sets[4]
	part.Features, part.Labels, part.IDs = part.Features[:30*features], part.Labels[:30], part.IDs[:30]
	ok(t, errors.Join(part.Save(path), os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)), n.Start()))
	c.awaitLog(n, "these records are not enrolled")
	_, err = enrolment.Enrol(c.ctx, cfg, local.Fingerprints(c.ctx, cfg), func(*enrolment.Exposure) { ok(t, os.WriteFile(path, whole, 0o600)) })
	if sets := c.enrolledSets(n); sets != 0 || !strings.Contains(fmt.Sprint(err), "may still be being written") {
		t.Fatalf("%d sets are enrolled, and the command gave %v", sets, err)
	}

	// The node does nothing from here until both lists hold.
	n.Pause()
	c.succeed(fmt.Sprint(k.sets[4].Len()), "hospital", "enrol", "--config", n.Config(), c.accepting(n))
	c.isRefused(0, k.linear(0))
	c.approveOnly(n, c.Teams[2])
	c.succeed("sepsis", "hospital", "enrol", "--config", n.Config())
	c.isRefused(1, k.linear(0))
	n.Resume()
	c.scoreOver(5, c.submitAs(2, k.linear(0)))
}

// A pipe keeps the command for as long as a large file would.
func TestANewListOfTeamsDoesNotWaitForALargeFile(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	n := c.Hospitals[4]
	c.scoreOver(5, c.submitAs(1, k.linear(0)))
	path := filepath.Join(n.Folder, "pipe.csv")
	ok(t, syscall.Mkfifo(path, 0o600))
	c.approveOnly(n, c.Teams[2])
	cfg := c.editSettings(n, func(cfg *hospital.Config) { cfg.AddTraining("sepsis", hospital.Training{Records: path}) })
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = enrolment.Enrol(c.ctx, cfg, nil, nil)
	}()
	var pipe *os.File
	c.await(func() (err error) {
		pipe, err = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0) // which fails until the command reads it
		return err
	})
	c.isRefused(0, k.linear(1))
	ok(t, errors.Join(os.Remove(path), pipe.Close()))
	<-ended
	c.scoreOver(5, c.submitAs(1, k.linear(2)))
}

func TestAWithdrawalHoldsWhileTheHospitalIsCutOff(t *testing.T) {
	k := newTask("sepsis", 5)
	c := layOut(t, setup{tasks: []*task{k}})
	n, line := c.Hospitals[4], new(relay.End)
	c.editSettings(n, func(cfg *hospital.Config) {
		cfg.Routes.API = map[string]string{}
		for _, card := range c.Trust.Genesis.Members {
			address, err := relay.Open(c.ctx, "127.0.0.1:0", relay.Way{Target: card.ApiAddress, Cuts: []*relay.End{line}, Caller: line, Callee: line})
			ok(t, err)
			cfg.Routes.API[card.Name] = address
		}
	})
	ok(t, c.Up(c.ctx, nil))
	c.scoreOver(5, c.submitAs(0, k.linear(0)))

	line.SetCut(true)
	c.editSettings(n, func(cfg *hospital.Config) { cfg.Challenges[0].Report = new(false) })
	c.fail("nothing was posted", "hospital", "enrol", "--config", n.Config(), "--timeout", "1s")
	s := c.submitAs(0, k.linear(1))
	line.SetCut(false)
	c.held(s, "4 of 5 hospitals")

	c.editSettings(n, func(cfg *hospital.Config) { cfg.Challenges[0].Report = nil })
	c.rejoin(n, "sepsis")
	c.scoreOver(5, s)
}

func TestAHospitalEnrolsNothingThatItsDefaultsCannotProtect(t *testing.T) {
	weak, nameless := newTask("weak", 5).withNoise(3, 20), newTask("nameless", 5)
	weak.file.Noise.Epsilon, weak.file.Noise.Delta = 32, 0.01
	nameless.sets[4].IDs = nil
	c := startWith(t, setup{tasks: []*task{weak, nameless}}, 4)
	n := c.Hospitals[4]
	overruling := c.editSettings(n, func(*hospital.Config) {})
	defaults := c.editSettings(n, func(cfg *hospital.Config) { cfg.MaxEpsilon, cfg.MaxDelta, cfg.OneRowPerPatient = 0, 0, false })
	for _, command := range [][]string{{"hospital", "check"}, {"hospital", "enrol", c.accepting(n)}} {
		out, code := c.run(append(command, "--config", n.Config())...)
		for _, want := range []string{"weak/test: .*max_epsilon is 8", "max_delta is 1e-06", "nameless/test: .*one_row_per_patient"} {
			if code != 1 || !regexp.MustCompile(want).MatchString(strings.Join(strings.Fields(out), " ")) {
				t.Fatalf("%s gave %d, and no %q:\n%s", command, code, want, out)
			}
		}
	}
	if sets := c.enrolledSets(n); sets != 0 {
		t.Fatalf("it has enrolled %d sets", sets)
	}

	// Once they are enrolled, the defaults stop nothing.
	ok(t, overruling.Write(n.Config()))
	c.succeed("weak", "hospital", "enrol", "--config", n.Config(), c.accepting(n))
	ok(t, errors.Join(defaults.Write(n.Config()), c.Enrol(c.ctx, n)))
	c.scoreOver(5, c.submitAll(weak.linear(0), nameless.linear(0))...)
}

func TestEightySetsAreEnrolledByOneCommand(t *testing.T) {
	var tasks []*task
	for i := range 80 {
		tasks = append(tasks, newTask(fmt.Sprint("task-", i), 1))
	}
	c := layOut(t, setup{tasks: tasks})
	ok(t, errors.Join(c.StartMembers(c.ctx), c.Admit(c.ctx)))
	began := time.Now()
	c.succeed("task-79", "hospital", "enrol", "--config", c.Hospitals[0].Config(), c.accepting(c.Hospitals[0]))
	t.Logf("it took %v", time.Since(began))
	if sets := c.enrolledSets(c.Hospitals[0]); sets != len(tasks) {
		t.Errorf("it has enrolled %d sets", sets)
	}
}

func TestTheHospitalsOwnWorkIsNotHeldAgainstTheMembers(t *testing.T) {
	c := layOut(t, setup{tasks: []*task{newTask("slow", 1), newTask("sepsis", 1)}})
	ok(t, errors.Join(c.StartMembers(c.ctx), c.Admit(c.ctx)))
	n, timeout := c.Hospitals[0], 5*time.Second
	path := filepath.Join(n.Folder, "pipe.csv")
	ok(t, syscall.Mkfifo(path, 0o600))
	c.editSettings(n, func(cfg *hospital.Config) { cfg.Challenges[0].Records = path })
	go func() {
		if pipe, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			time.Sleep(timeout)
			_ = errors.Join(os.Remove(path), pipe.Close())
		}
	}()
	out, _ := c.run("hospital", "enrol", "--config", n.Config(), c.accepting(n), "--timeout", timeout.String())
	if c.enrolledSets(n) != 1 {
		t.Errorf("the set after a slow one is not enrolled: %s", out)
	}
}
