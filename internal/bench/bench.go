// Package bench runs a workload against real nodes and judges what they did.
// workloads/README.md describes the workload and every figure.
//
// [Run] takes these steps, and the clock runs only during the second:
//
//  1. Prepare: write every model to disk, lay out a consortium and bring it up.
//  2. Drive: play the arrivals and the reads through package client, and write down a history.
//  3. Read back: ask the ledger again for everything that was sent.
//  4. Judge: stop the nodes, run every scored model in the clear, and check the history.
//
// Driving needs only a trust file, the teams' keys and a start time, and judging needs only the plan
// and the history. Neither touches a process, so the nodes may be anywhere.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/bench/synth"
	"github.com/tallyboard/tallyboard/internal/bench/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/local"
	"github.com/tallyboard/tallyboard/internal/ort"
)

// setUpTimeout is generous: it is there so that a consortium that cannot come up says what it lacks.
const setUpTimeout = 15 * time.Minute

// Options say where a run finds its nodes and leaves its output.
type Options struct {
	// Binary is the tallyboard program that the nodes run.
	Binary string
	// Out, unless it is empty, is a folder for the trust file, the receipts and scores.jsonl.
	Out string
	// Progress is told each step, and how far the load has come.
	Progress io.Writer
}

// run is what the steps of one run share.
type run struct {
	Options
	plan   *workload.Plan
	world  *synth.World
	folder string // of the models and the nodes
}

// Run runs a workload. An error means that it could not be run to its end; what the system did
// wrong is in the report. Unless all is well, the nodes' folders and logs are kept.
func Run(ctx context.Context, w *workload.Workload, options Options) (*Report, error) {
	if err := checkSupported(w); err != nil {
		return nil, err
	}
	plan, err := workload.Draw(w)
	if err != nil {
		return nil, err
	}
	if _, err := ort.Find(); err != nil {
		return nil, err
	}
	if err := prepareOut(options.Out); err != nil {
		return nil, err
	}
	r := &run{Options: options, plan: plan, world: synth.New(plan)}
	if r.folder, err = os.MkdirTemp("", "tallyboard-bench-"); err != nil {
		return nil, err
	}
	report, err := r.run(ctx)
	if err != nil && ctx.Err() != nil {
		err = errors.New("the run was interrupted")
	} else if err != nil || report.Err() != nil || report.Pending+len(report.untrained) > 0 {
		r.say("the nodes' folders and logs are kept in %s", r.folder)
		return report, err
	}
	return report, errors.Join(err, os.RemoveAll(r.folder))
}

func checkSupported(w *workload.Workload) error {
	var key string
	switch {
	case len(w.Faults) > 0:
		key = "faults"
	case slices.ContainsFunc(w.Challenges, func(c workload.Challenge) bool { return c.ProveInference }):
		key = "prove_inference"
	default:
		return nil
	}
	return fmt.Errorf("this version cannot play a workload with %q; remove that key to run the rest", key)
}

func (r *run) run(ctx context.Context) (*Report, error) {
	h, cost, err := r.play(ctx)
	if err != nil {
		return nil, err
	}
	r.say("running the scored models in the clear")
	v, err := judge(ctx, r.plan, r.world, h)
	if err != nil {
		return nil, err
	}
	return newReport(r.plan, h, cost, v), keepScores(r.Out, h)
}

// play takes the steps that need the nodes.
func (r *run) play(ctx context.Context) (*history, *cost, error) {
	r.say("making %d models, and the records of %d hospitals", len(r.plan.Arrivals), r.plan.Hospitals.Count)
	models, err := writeModels(ctx, filepath.Join(r.folder, "models"), r.plan, r.world)
	if err != nil {
		return nil, nil, err
	}
	c, err := r.layOut(models)
	if err != nil {
		return nil, nil, err
	}
	defer c.Close()
	if err := r.bringUp(ctx, c); err != nil {
		return nil, nil, err
	}
	d, err := newDriver(r, c, models)
	if err != nil {
		return nil, nil, err
	}
	defer d.close()

	gauges, err := startGauges(c)
	if err != nil {
		return nil, nil, err
	}
	r.say("the clock starts")
	h, driveErr := d.drive(ctx, time.Now())
	cost, err := gauges.stop()
	if err := errors.Join(driveErr, err); err != nil {
		return nil, nil, err
	}
	r.say("the clock has stopped; reading everything back from the ledger")
	if err := d.readBack(ctx); err != nil {
		return nil, nil, err
	}
	for len(c.Crashes()) > 0 {
		h.crashes = append(h.crashes, <-c.Crashes())
	}
	return h, cost, nil
}

func (r *run) layOut(models []modelFile) (*local.Consortium, error) {
	layout, err := local.Synthetic(r.plan.Workload, r.world)
	if err != nil {
		return nil, err
	}
	for i, a := range r.plan.Arrivals {
		models[i].makeRoom(layout.Challenges[a.Challenge].File)
	}
	if err := r.addTrainingSets(&layout); err != nil {
		return nil, err
	}
	return local.LayOut(filepath.Join(r.folder, "consortium"), r.Binary, layout)
}

// bringUp returns when the clock can start.
func (r *run) bringUp(ctx context.Context, c *local.Consortium) error {
	setUp, cancel := context.WithTimeout(ctx, setUpTimeout)
	defer cancel()
	if err := c.Up(setUp, func(step string) { r.say("%s", step) }); err != nil {
		return err
	}
	if err := keepTrust(r.Out, c.Trust); err != nil {
		return err
	}
	start, err := startWithinOneDay(time.Now(), r.plan.Deadline())
	if err != nil {
		return err
	}
	if wait := time.Until(start); wait > 0 {
		r.say("quotas reset at midnight UTC, which this run must not cross: waiting %v", wait.Round(time.Second))
	}
	sleepUntil(ctx, start)
	return ctx.Err()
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

// sleepUntil reports whether t came before ctx ended.
func sleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
