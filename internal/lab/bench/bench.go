// Package bench runs a workload against real nodes and judges what they did.
// workloads/README.md describes the workload and every figure.
//
// [Run] does it all on this machine. For several, call [LayOut] once and [Play] on each. Either way,
// package player runs the nodes and their faults, and the driver takes these steps. The clock runs
// only during the second.
//
//  1. Prepare: write every model to disk, and set the consortium up through its public API.
//  2. Drive: play the arrivals and the reads through package client, and write down a history.
//  3. Read back: ask the ledger again for everything that was sent.
//  4. Judge: have the players run every scored model in the clear, and have package checker judge the history.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/checker"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/meter"
	"github.com/tallyboard/tallyboard/internal/lab/player"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
)

// setUpTimeout is generous: it is there so that a consortium that cannot come up says what it lacks.
const setUpTimeout = 15 * time.Minute

// startLead is the time that players get to hear when the clock starts.
const startLead = 500 * time.Millisecond

// Options say where a run finds its nodes and leaves its output.
type Options struct {
	// Binary is the tallyboard program that the nodes run.
	Binary string
	// Out, unless it is empty, is a folder for the trust file, the receipts and scores.jsonl.
	Out string
	// Profile, unless it is empty, is a folder for the CPU profile and timings of each node on this machine, and of the clients.
	// It is off because profiling costs CPU. Set it to find where time goes. See journal/2027-01-08-emulated-network.md.
	Profile string
	// Progress is told each step, and how far the load has come.
	Progress io.Writer
	// NotBefore is the earliest time at which the clock may start.
	NotBefore time.Time
	// PlayerOnly makes [Play] on the driver's machine the player there, and not the driver.
	PlayerOnly bool
	// Tap makes members record their traffic, for the checker to search for plaintext. It is off because every message is then written to disk, which
	// would count in a benchmark's times. Set it after a change to what nodes send. The gain was not measured, and no journal entry covers it.
	Tap bool
}

// run is what the steps of one run share.
type run struct {
	Options
	plan   *workload.Plan
	world  *synth.World
	folder string // of the models and the nodes
	agents *player.Agents
	layout *player.Layout
}

// Run runs a workload. An error means that it could not be run to its end; what the system did
// wrong is in the report. Unless all is well, the nodes' folders and logs are kept.
func Run(ctx context.Context, w *workload.Workload, options Options) (*Report, error) {
	r, err := newRun(w, options)
	if err != nil {
		return nil, err
	}
	if _, err := ort.Find(); err != nil {
		return nil, err
	}
	if err := prepareOut(options.Out); err != nil {
		return nil, err
	}
	r.folder, err = os.MkdirTemp("", "tallyboard-bench-")
	if err != nil {
		return nil, err
	}
	report, err := r.driveHere(ctx)
	if err != nil && ctx.Err() != nil {
		err = errors.New("the run was interrupted")
	} else if err != nil || report.Err() != nil || report.Pending+len(report.untrained) > 0 {
		r.say("the nodes' folders and logs are kept in %s", r.folder)
		return report, err
	}
	return report, errors.Join(err, os.RemoveAll(r.folder))
}

func newRun(w *workload.Workload, options Options) (*run, error) {
	plan, err := workload.Draw(w)
	if err != nil {
		return nil, err
	}
	if options.Profile != "" {
		if err := os.MkdirAll(options.Profile, 0o755); err != nil {
			return nil, err
		}
	}
	return &run{Options: options, plan: plan, world: synth.New(plan)}, nil
}

// parties returns who takes part, and what each holds.
func (r *run) parties() (local.Plan, error) {
	parties, err := local.Synthetic(r.plan.Workload, r.world)
	if err != nil {
		return parties, err
	}
	if checker.NeedsTeam(r.plan.Workload) {
		parties.Teams = append(parties.Teams, checker.TeamName)
	}
	err = r.addTrainingSets(&parties)
	return parties, err
}

func (r *run) modelsFolder() string { return filepath.Join(r.folder, "models") }

// conduct takes the players through a run, and gives up as soon as one of them fails.
func (r *run) conduct(ctx context.Context, layout *player.Layout, c *local.Consortium, models []modelFile) (_ *Report, err error) {
	r.layout = layout
	r.agents, err = player.Gather(layout)
	if err != nil {
		return nil, err
	}
	defer r.agents.Dismiss()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() { end(r.agents.Trouble(ctx)) }()

	h, cost, err := r.play(ctx, c, models)
	var v *verdict
	if err == nil {
		r.say("running the scored models in the clear")
		v, err = judge(h, func(questions []player.Question) ([][]clear.Result, error) { return r.count(ctx, h, questions) })
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return newReport(r.plan, h, cost, v), nil
}

func (r *run) announce(ctx context.Context, news player.Notice) ([]player.Status, error) {
	return r.agents.Announce(ctx, news, func(hosts []string) { r.say("waiting for %s", strings.Join(hosts, ", ")) })
}

// play takes the steps that need the nodes.
func (r *run) play(ctx context.Context, c *local.Consortium, models []modelFile) (*history, *cost, error) {
	if err := r.bringUp(ctx, c); err != nil {
		return nil, nil, err
	}
	d, err := newDriver(r, c, models)
	if err != nil {
		return nil, nil, err
	}
	defer d.close()
	setUp := player.Notice{Stage: player.SetUp, Sent: time.Now()}
	for _, s := range d.sends {
		setUp.Submissions = append(setUp.Submissions, s.id)
	}
	if _, err := r.announce(ctx, setUp); err != nil {
		return nil, nil, err
	}
	start, err := r.startClock(ctx)
	if err != nil {
		return nil, nil, err
	}
	watcher, err := r.watch(ctx, c, models, start)
	if err != nil {
		return nil, nil, err
	}
	defer watcher.Close()
	endProfile, err := profileClients(r.Profile)
	if err != nil {
		return nil, nil, err
	}
	d.start = start
	endFollowing, err := d.followBases(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer endFollowing()
	cpuBefore := meter.OwnCPU()
	h, err := d.drive(ctx)
	clientCPU := meter.OwnCPU() - cpuBefore
	if err := errors.Join(err, endProfile()); err != nil {
		return nil, nil, err
	}
	// The comparison in the clear can take many minutes, and nothing in it changes the waits.
	if err := keepScores(r.Out, start, h); err != nil {
		return nil, nil, err
	}
	var early Report
	early.measureWaits(d.plan, h)
	r.say("the clock has stopped, with waits of p50 %s and p99 %s; reading everything back from the ledger", early.WaitP50.show(2, " s"), early.WaitP99.show(2, " s"))
	statuses, err := r.announce(ctx, player.Notice{Stage: player.Stopped})
	if err != nil {
		return nil, nil, err
	}
	if err := d.awaitRescoring(ctx); err != nil {
		return nil, nil, err
	}
	endFollowing()
	reads := new(player.Reads)
	if i := slices.IndexFunc(statuses, func(s player.Status) bool { return s.Reads != nil }); i >= 0 {
		reads = statuses[i].Reads
	} else if r.layout.HasReaders() {
		return nil, nil, errors.New("the readers' player was restarted, and has forgotten their reads")
	}
	if err := d.readBack(ctx, append(d.allSeen(), reads.Seen...)); err != nil {
		return nil, nil, err
	}
	for _, s := range statuses {
		h.withdrawals = append(h.withdrawals, s.Withdrawals...)
	}
	schedule, err := r.schedule(c, start, statuses)
	if err != nil {
		return nil, nil, err
	}
	h.record, err = watcher.Finish(ctx, schedule)
	if err == nil && r.layout.HasReaders() {
		d.addReads(reads)
	}
	return h, costOf(statuses, clientCPU+reads.CPU), err
}

func (r *run) bringUp(ctx context.Context, c *local.Consortium) error {
	r.say("making the records of %d hospitals", r.plan.Hospitals.Count)
	if _, err := r.announce(ctx, player.Notice{Stage: player.Starting}); err != nil {
		return err
	}
	setUp, cancel := context.WithTimeout(ctx, setUpTimeout)
	defer cancel()
	if err := c.Up(setUp, func(step string) { r.say("%s", step) }); err != nil {
		return err
	}
	return keepTrust(r.Out, c.Trust)
}

// startClock agrees a time with the players, and returns when it has come.
func (r *run) startClock(ctx context.Context) (time.Time, error) {
	soonest := time.Now().Add(max(startLead, time.Until(r.NotBefore)))
	start, err := startWithinOneDay(soonest, r.plan.Deadline())
	if err != nil {
		return start, err
	}
	if start.After(soonest) {
		r.say("quotas reset at midnight UTC, which this run must not cross")
	}
	r.say("the clock starts at %s, which is %.1f in Unix time", start.Format(time.TimeOnly), float64(start.UnixMilli())/1000)
	r.agents.Publish(player.Notice{Stage: player.Running, Start: start})
	wait.Until(ctx, start)
	return start, ctx.Err()
}

// count returns each machine's answers, and adds what it found to the history.
func (r *run) count(ctx context.Context, h *history, questions []player.Question) (answers [][]clear.Result, _ error) {
	statuses, err := r.announce(ctx, player.Notice{Stage: player.Counting, Questions: questions})
	for _, s := range statuses {
		answers, h.record.Findings = append(answers, s.Answers), append(h.record.Findings, s.Findings...)
		for _, crash := range s.Crashes {
			h.found(checker.NoCrash, crash)
		}
		if s.Restarts > 0 && r.plan.OutsideFaultsUntil == 0 {
			h.found(checker.NoCrash, "a machine's player was restarted, and the run expects no faults from outside")
		}
	}
	return answers, err
}

// startWithinOneDay returns the first time from now at which a run of this length stays clear of
// midnight UTC. The plan says which arrivals are over quota, and a new day would make that untrue.
func startWithinOneDay(now time.Time, length time.Duration) (time.Time, error) {
	const margin = 10 * time.Second // for the ledger's time, which trails ours
	if length+2*margin >= 24*time.Hour {
		return time.Time{}, fmt.Errorf("a run must fit in one day's quota, and this one may last %v", length)
	}
	midnight := ledger.DayEnd(ledger.Day(now.Add(-margin).UnixMilli()))
	if now.Add(length + margin).Before(midnight) {
		return now, nil
	}
	return midnight.Add(margin), nil
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%s  %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}
