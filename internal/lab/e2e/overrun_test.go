package e2e

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// These find leaks and delays by the clock, so they are off. Run make test-timed after a change to how hospitals run models. The gain was not
// measured. See journal/2027-01-04-running-time.md and journal/2027-01-04-overruns.md.
var timed = flag.Bool("timed", false, "also run the attacks that measure time, which need a core for each hospital")

const victims = 5 // hospitals

// traitTask returns a challenge in which all the records of hospital h have trait h, and no others do.
func traitTask(size int) *task {
	schema := records.Schema{Features: strings.Fields("a b c d e f g h"), Targets: []*wire.Target{{Label: "outcome", Classes: []string{"well", "ill"}}}}
	var sets []*records.Set
	for h := range victims {
		set := &records.Set{Schema: schema, Features: modeltest.Trait(h).Records(size), Labels: make([]int, size)}
		for i := range size {
			set.Labels[i], set.IDs = i%2, append(set.IDs, fmt.Sprint(h, "-", i))
		}
		sets = append(sets, set)
	}
	return taskOf("sepsis", sets)
}

// startOnOneCoreEach is startRogues with hospitals that use a single core. Its first member records what it is sent.
func startOnOneCoreEach(t *testing.T, k *task) *cluster {
	t.Helper()
	c := layOut(t, setup{tasks: []*task{k}, patience: 20 * time.Minute})
	for _, n := range c.Hospitals {
		cfg, err := settings.ReadConfig(n.Config())
		ok(t, err)
		cfg.Cores, n.Wrapper = 1, rogue.Command
		ok(t, cfg.Write(n.Config()))
	}
	c.Members[0].Wrapper = rogue.Command
	ok(t, rogue.Tap(c.Members[0].Folder))
	ok(t, c.Up(c.ctx, nil))
	return c
}

// constant returns a cheap model that gives every record one risk, which differs with the number.
func (k *task) constant(number int) *model {
	risk := float32(number+1) / 256
	b := onnx.NewBuilder()
	zero := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, modeltest.Features), b.Constant(onnx.NewTensor(make([]float32, modeltest.Features), modeltest.Features, 1))})
	b.Output(b.Op("Add", []string{zero, b.Constant(onnx.NewTensor([]float32{risk}))}), onnx.DataType_FLOAT, 1)
	return &model{k, b.Model().Bytes(), func(int, int) (int, float64) { return 0, float64(risk) }}
}

// heavy returns a model near the limit of cost, whose every risk is 0. It differs with the number.
func (k *task) heavy(number int) *model {
	return &model{k, modeltest.Trait(0).Denormal(512-number, 8), func(int, int) (int, float64) { return 0, 0 }}
}

func (c *cluster) submitAs(team int, m *model) submission {
	c.t.Helper()
	status, err := c.Client.Submit(c.ctx, c.Teams[team].Key, m.task.file.Name, m.file, "")
	ok(c.t, err)
	return submission{m, status.ID, status.Tally}
}

// awaitOverrun returns once every hospital has a tally among its overruns, or no longer owes it.
// It returns how many had.
func (c *cluster) awaitOverrun(k *task, s submission) (claims int) {
	for h := range victims {
		c.await(func() error {
			record, absent := c.presence(k, h)
			if absent {
				c.t.Errorf("hospital %d is absent", h)
			}
			if ledger.Overruns(record.Duties[0], s.tally) {
				claims++
			} else if slices.Contains(record.Duties[0].Owed, s.tally) {
				return fmt.Errorf("hospital %d has claimed no overrun", h)
			}
			return nil
		})
	}
	return claims
}

// The hospitals underrate costly models, as they would through a hole in the cost model that nobody knows of.
func TestAnOverrunIsClaimedAndStillScored(t *testing.T) {
	k := traitTask(100_000)
	c := startRogues(t, setup{tasks: []*task{k}})
	c.tell(rogue.Underrate, c.Hospitals...)
	heavy := c.submitAs(0, k.heavy(0))
	if c.awaitOverrun(k, heavy) == 0 {
		t.Error("no hospital claimed an overrun")
	}
	c.scoreOver(victims, c.submitAs(1, k.constant(0)), heavy)
}

// The failure is claimed like an overrun, and never becomes a count. Once its cause has passed, the model is scored.
func TestAModelThatKeepsFailingMakesNoHospitalAbsent(t *testing.T) {
	k := traitTask(100)
	c := startRogues(t, setup{tasks: []*task{k}})
	c.tell(rogue.Misfit, c.Hospitals...)
	failing := c.submitAs(0, k.heavy(0))
	if claims := c.awaitOverrun(k, failing); claims != victims {
		t.Errorf("%d hospitals claimed an overrun", claims)
	}
	c.scoreOver(victims, c.submitAs(1, k.constant(0)))
	c.tell(rogue.Underrate, c.Hospitals...)
	c.scoreOver(victims, failing)
}

// The runs fail several times, as when something on the machine kills them, but for a small part of the stall time.
func TestBriefTroubleWithAMachineBringsNoClaimAgainstAModel(t *testing.T) {
	k := traitTask(100)
	k.file.Stall = "1h"
	c := startRogues(t, setup{tasks: []*task{k}})
	sick := c.Hospitals[:1]
	c.tell(rogue.Misfit, sick...)
	innocent := c.submitAs(0, k.heavy(0))
	c.await(func() error { return atLeast(4, c.countInLogs("will try again", sick), "runs have failed") })
	c.tell("", sick...)
	if record, _ := c.presence(k, 0); len(record.Duties[0].Overruns) > 0 || c.countInLogs("keeps failing", sick) > 0 {
		t.Error("the hospital has blamed the model")
	}
	c.scoreOver(victims, innocent)
}

// No proved model is known that fails at a hospital, so the prover has an error planted in it.
func TestAProvedModelThatKeepsFailingMakesNoHospitalAbsent(t *testing.T) {
	k, given := provingTask("sepsis", "required", victims)
	given.file.Silence, given.file.Stall = "4s", "8s"
	c := startRogues(t, setup{tasks: []*task{given}})
	c.tell(rogue.Misfit, c.Hospitals...)
	failing := c.submit(k.linear(0))
	c.await(func() error {
		record, absent := c.presence(k, 0)
		if absent {
			t.Fatal("the hospital is absent")
		}
		if !ledger.Overruns(record.Duties[0], failing.tally) {
			return errors.New("the ledger still waits for the hospital")
		}
		return nil
	})
	c.tell("", c.Hospitals...)
	c.scoreOver(victims, failing)
}

func TestOperatorsSetASubmissionAside(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.Hospitals[0].Pause() // with four, there is no cohort
	s, other := c.submitAs(0, k.linear(1)), c.submitAs(1, k.linear(2))
	waited := make(chan error, 1)
	go func() {
		_, err := c.Client.Wait(c.ctx, s.id, nil)
		waited <- err
	}()

	number := strconv.FormatUint(s.tally, 10)
	c.fail("give --reason", "member", "set-aside", number, "--reason", "hospital-1 is slow", "--config", c.Members[0].Config())
	c.succeed("1 of 2 approvals", "member", "set-aside", number, "--reason", "hostile", "--config", c.Members[0].Config())
	c.succeed("set aside", "member", "set-aside", number, "--reason", "hostile", "--config", c.Members[1].Config())
	if err := <-waited; wire.ReasonOf(err) != wire.Reason_REASON_SET_ASIDE {
		t.Errorf("the team's wait ended with %v", err)
	}
	c.Hospitals[0].Resume()
	c.scoreOver(5, other)

	trust := c.write("own-trust.json", nil)
	ok(t, identityfile.WriteTrust(c.Trust, trust))
	c.succeed("set aside; its model was built to harm", "status", number, "--trust", trust)
	c.fail(`"set_aside"`, "status", number, "--wait", "--json", "--trust", trust)
	c.fail("will never be scored", "receipt", number, "--trust", trust)
	c.succeed("submissions ["+number+"] were set aside", "audit", "--trust", trust)
	c.checkAgreement(k, 1)
}

// An observer of the public blocks guesses that the hospital which reports last has the trait.
func TestRunningTimeNamesNoHospital(t *testing.T) {
	if !*timed {
		t.Skip("run make test-timed")
	}
	k := traitTask(100_000)
	c := startOnOneCoreEach(t, k)
	c.scoreOver(victims, c.submitAs(0, k.constant(0)))
	rightInAll := 0
	for name, build := range map[string]func(modeltest.Trait) []byte{
		"denormal numbers":      func(t modeltest.Trait) []byte { return t.Denormal(128, 8) },
		"unbalanced trees":      func(t modeltest.Trait) []byte { return t.Unbalanced(400, 20) },
		"slow library paths":    func(t modeltest.Trait) []byte { return t.Gated("Pow", 256, 60) },
		"mispredicted branches": func(t modeltest.Trait) []byte { return t.Gated("PRelu", 1024, 1) },
	} {
		const tries = 2 * victims
		right, tallies := 0, map[uint64]int{}
		for try := range tries {
			s := c.submitAs(try%len(c.Teams), &model{task: k, file: build(modeltest.Trait(try % victims))})
			_, err := c.Client.WaitPublished(c.ctx, s.id, nil)
			ok(t, err)
			tallies[s.tally] = try % victims
		}
		last := c.lastToReport()
		for tally, h := range tallies {
			if c.enrolmentOf(k, c.Hospitals[h]).Seat == last[tally] {
				right++
			}
		}
		t.Logf("%s: %d of %d guesses were right, and chance gives %d", name, right, tries, tries/victims)
		if right >= 7 { // chance does so less than once in a thousand runs
			t.Errorf("%s tell which hospital has the trait", name)
		}
		rightInAll += right
	}
	if rightInAll >= 17 { // which chance does as seldom, and a weaker leak in all four would
		t.Errorf("%d of 40 guesses were right, and chance gives 8", rightInAll)
	}
}

// lastToReport returns, for each tally, the seat whose report was the last to appear in the blocks.
func (c *cluster) lastToReport() map[uint64]uint32 {
	last, seen := map[uint64]uint32{}, map[[2]uint64]bool{}
	c.eachBlock(func(b *wire.Block) {
		for _, data := range b.Entries {
			entry, _, err := identity.Parse[wire.Entry](c.Trust.ID, data)
			ok(c.t, err)
			for _, ref := range entry.GetVouch().GetReports() {
				if key := [2]uint64{ref.Tally, uint64(ref.Seat)}; !seen[key] {
					last[ref.Tally], seen[key] = ref.Seat, true
				}
			}
		}
	})
	return last
}

// A team spends its day's quota on the costliest models, with 100,000 records for each core.
func TestHeavyModelsAtMostDoubleAnHonestWait(t *testing.T) {
	if !*timed {
		t.Skip("run make test-timed")
	}
	for name, lie := range map[string]workload.Action{"at their cost": "", "at 150 times their cost": rogue.Underrate} {
		t.Run(name, func(t *testing.T) {
			k := traitTask(100_000)
			c := startOnOneCoreEach(t, k)
			c.tell(lie, c.Hospitals...)
			// waits returns those of so many honest models, sent one after another, in rising order.
			waits := func(team, first int) (all []time.Duration) {
				for i := range ledger.DailyQuota {
					began := time.Now()
					c.scoreOver(victims, c.submitAs(team, k.constant(first+i)))
					all = append(all, time.Since(began).Round(time.Millisecond))
					time.Sleep(time.Second)
				}
				slices.Sort(all)
				return all
			}
			before := waits(1, 0)
			var attack []submission
			for i := range ledger.DailyQuota {
				attack = append(attack, c.submitAs(0, k.heavy(i)))
			}
			during := waits(2, ledger.DailyQuota)
			t.Logf("before the attack: %v\nduring it: %v", before, during)
			for _, rank := range []int{len(before) / 2, len(before) * 9 / 10, len(before) - 1} {
				if during[rank] > 2*before[rank] {
					t.Errorf("wait %d of %d went from %v to %v", rank+1, len(before), before[rank], during[rank])
				}
			}
			last, err := c.Client.Status(c.ctx, attack[len(attack)-1].id)
			if err != nil || last.Stage != ledger.Collecting {
				t.Errorf("the attack was over too soon: %+v, %v", last, err)
			}
		})
	}
}
