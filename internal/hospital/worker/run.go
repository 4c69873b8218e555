package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

var (
	// errModelFails ends an attempt that failed as those before it did, for no fault of the machine's that can be seen.
	errModelFails = errors.New("the model keeps failing")
	// errGivenUp ends the task. Its claim stays on the ledger, and its failure never becomes a count.
	errGivenUp = errors.New("the model has overrun or failed at every attempt")
)

const (
	// After so many overruns, or after failing for so long, a model is not tried again until the hospital restarts.
	mostOverruns   = 6
	longestFailing = 12 * time.Hour
	shortestRest   = 10 * time.Second
	// Until a model is blamed, the rests between attempts double from the first of these to the second.
	firstRetry, longestRetry = 250 * time.Millisecond, 15 * time.Second
)

// mostOrdinaryBytes bounds the memory of each thread of an ordinary run, by admission's reckoning. It is twice that of the
// usual batch. Several such runs go at once, so a model that needs more, as for constants that it computes, is long.
const mostOrdinaryBytes = 64 << 20

// These bound what a run takes on the machines that costs were fitted to.
// journal/2027-01-04-running-time.md has the measurements.
const (
	// costMargin multiplies a model's cost.
	costMargin = 1.5
	// perPrediction is for turning a record's outputs into a prediction, and perCount for checking it and counting it in one table.
	perPrediction = 50 * time.Nanosecond
	perCount      = 30 * time.Nanosecond
	// perRun is for mapping the records and touching fresh memory.
	perRun = 5 * time.Millisecond
	// perByte is for loading a model.
	perByte = 300 * time.Nanosecond

	// A run has overrun once it has taken twice its bound and this much more. Each
	// further attempt may take overrunGrowth times as long as the one before.
	overrunAllowance = time.Second
	overrunGrowth    = 8
)

// A timeBound is what a model's run on a set of records may take. It follows from public facts and from the
// speed of the machine, and never from what the records hold.
type timeBound struct {
	sandbox.Plan
	records  int
	slowness float64 // of this machine
	// judging is for scoring one patient's masks, which the hospital does beside the run, on the same cores.
	judging time.Duration
	counts  int // as many as take as long as counting all the records
}

func (b timeBound) scaled(d time.Duration) time.Duration {
	return time.Duration(float64(d) * b.slowness)
}

func (b timeBound) perRecord() time.Duration {
	return time.Duration(float64(b.Cost)*costMargin) + perPrediction
}

// work bounds the run on one core.
func (b timeBound) work() time.Duration { return b.scaled(b.perRecord() * time.Duration(b.onOneOf(1))) }

// onOneOf returns how many records the busiest of so many cores runs. They take whole batches, and the last is filled up.
func (b timeBound) onOneOf(cores int) int {
	cores = min(cores, b.MostCores)
	blanks := b.Blanks(b.records)
	if blanks == 0 {
		return schedule.CeilDiv(b.records, b.Batch*cores) * b.Batch
	}
	return (b.records+blanks-2)/cores + 2 // at worst it takes a blank record last, with the real one that follows it
}

// padding returns what an uneven run is padded to, beside its blank records.
func (b timeBound) padding() time.Duration {
	return b.work() - b.scaled(b.perRecord()*time.Duration(b.Blanks(b.records)))
}

// slot bounds the run on so many cores, and its counting on one.
func (b timeBound) slot(cores int) time.Duration {
	return b.scaled((b.perRecord()+b.judging)*time.Duration(b.onOneOf(cores))) + b.counting()
}

// counting bounds all of a run but the model's own work.
func (b timeBound) counting() time.Duration {
	return b.scaled(perRun + perCount*time.Duration(max(b.counts, b.records*len(b.Model.Outputs.Tables()))))
}

// limits returns the processor time after which loading and predicting have overrun, if they have so often before.
func (b timeBound) limits(overruns int) (load, predict time.Duration) {
	load = b.scaled(overrunAllowance + 2*time.Duration(b.Model.Loading) + perByte*time.Duration(len(b.Model.Runnable())))
	predict = b.scaled(overrunAllowance) + 2*b.work()
	for ; overruns > 0 && max(load, predict) < 24*time.Hour; overruns-- {
		load, predict = load*overrunGrowth, predict*overrunGrowth
	}
	return load, predict
}

// moveTo reports whether a tier is later than the task's, and if so moves the task there.
func (t *task) moveTo(l schedule.Tier) bool {
	if l <= t.tier {
		return false
	}
	t.tier = l
	if l == schedule.Overrun {
		t.turn = schedule.LastTurn
	}
	return true
}

// tierFor returns the earliest tier that allows a run with so much work.
func (t *task) tierFor(work time.Duration) schedule.Tier {
	switch {
	// The ledger remembers a claim through a restart.
	case t.form.Tally.Proof == nil && t.isClaimed():
		return schedule.Overrun
	case t.worker.scheduler.IsLongRun(work) || t.coordinator.SuspectsTeam():
		return schedule.Long
	}
	return schedule.Ordinary
}

// isLarge reports whether a task belongs in the large tier, which is known before its model is fetched.
// It is [form.IsLargeRun], but for a copy of the terms that may be older than an amendment.
func (t *task) isLarge() bool {
	submission, _ := form.SubmissionOf(t.form.Tally)
	return form.HasLargeRecords(t.form.Spec) || submission.GetModelBytes() > form.LargeRunBytes
}

// count runs a model in the sandbox, within a time slot, and returns the counts of its report.
func (t *task) count(ctx context.Context, m recordset.Subject) (counts *recordset.Results, err error) {
	if err := t.worker.awaitTiming(ctx); err != nil {
		return nil, err
	}
	if change := t.worker.hooks.Cost; change != nil {
		change(m.Sandboxed)
	}
	b := timeBound{Plan: t.worker.pool.Plan(m.Sandboxed), records: t.set.Records.Len(), slowness: t.worker.slowness}
	b.judging, b.counts = t.set.Records.NewJudge().Cost(), m.Layout.Work(b.records)
	if t.inRuntime {
		b.Plan = b.InRuntime()
	}
	if t.set.IsOnDisk() {
		b.Cost += t.set.Features.ReadingCost() // as the plan allows for large images
	}
	if t.moveTo(t.tierFor(b.work()+b.scaled(time.Duration(b.Model.Loading)))) || (m.Sandboxed.BatchMemory() > mostOrdinaryBytes && t.moveTo(schedule.Long)) {
		return nil, schedule.ErrChangedTier
	}
	if t.tier == schedule.Ordinary {
		counts, err = t.countAtOnce(ctx, m, b)
	} else {
		counts, err = t.countYielding(ctx, m, b)
	}
	switch {
	case err == nil || ctx.Err() != nil || errors.Is(err, schedule.ErrChangedTier) || errors.Is(err, sandbox.ErrStarved):
		return counts, err
	case errors.Is(err, sandbox.ErrOverrun):
		t.worker.log.Warn("a model runs far longer than its cost says; it now comes after all other work", "tally", t.form.Tally.Number, "team", t.form.Tally.Team)
		return nil, t.claimOverrun()
	}
	return nil, t.failedInSandbox(ctx, err)
}

// failedInSandbox is for a child that has ended early. One that the machine kills looks just
// like a model's own failure, so the claim waits for as long as it safely can.
func (t *task) failedInSandbox(ctx context.Context, err error) error {
	if !t.keepsFailing() {
		return err
	}
	if t.worker.pool.Check(ctx) != nil {
		t.failures = failures{}
		return err
	}
	t.worker.log.Warn("a model keeps failing here while others run; it now comes after all other work", "tally", t.form.Tally.Number, "team", t.form.Tally.Team, "reason", err)
	return t.claimFailure(time.Now())
}

// claim tells the ledger not to hold this tally against the hospital.
func (t *task) claim(inSandbox bool) {
	t.goLast()
	t.coordinator.Claim(inSandbox)
}

// goLast puts a task behind all other work. A proved model stays in its tier.
func (t *task) goLast() {
	t.turn = schedule.LastTurn
	if t.form.Tally.Proof == nil {
		t.moveTo(schedule.Overrun)
	}
}

// resumeClaim is goLast for a proved model on which the ledger remembers a claim from before a restart.
func (t *task) resumeClaim() {
	if t.form.Tally.Proof != nil && t.isClaimed() {
		t.goLast()
	}
}

func (t *task) isClaimed() bool {
	return ledger.Overruns(t.coordinator.Duty(), t.form.Tally.Number)
}

// claimOverrun returns ErrChangedTier, or errGivenUp after the last attempt.
func (t *task) claimOverrun() error {
	t.claim(true)
	t.overruns++
	if t.overruns >= mostOverruns {
		return errGivenUp
	}
	return schedule.ErrChangedTier
}

// failures are a task's attempts that have ended in an error which may be the model's.
type failures struct {
	count  int
	last   time.Time
	lasted time.Duration // for how long they are known to have gone on
}

// keepsFailing notes that an attempt has failed, and reports whether the model must be taken for the cause. That takes failures
// for a quarter of the stall time. Between two attempts only the usual rest counts, since the machine may have been well
// for the rest of a long wait. A hospital that is nearly stalled cannot wait that long, and tries twice more if those fit.
func (t *task) keepsFailing() bool {
	f := &t.failures
	if f.count > 0 {
		f.lasted += min(time.Since(f.last), firstRetry<<min(f.count-1, 16), longestRetry)
	}
	f.count, f.last = f.count+1, time.Now()
	if f.count > 2 {
		return f.lasted >= time.Duration(t.form.Spec.StallMs)*time.Millisecond/4 || t.nearlyStalled()
	}
	idle, allowed := t.stallTimer()
	return t.nearlyStalled() && idle < allowed && 2*time.Since(t.attemptBegan) > allowed-idle
}

// failedHere is for an error that needs no sandbox: in admitting a model, in proving it, or in a report that the members refuse.
func (t *task) failedHere(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil || errors.Is(err, schedule.ErrChangedTier) || errors.Is(err, ErrLineDown) || !t.keepsFailing() {
		return err
	}
	t.claim(false)
	return fmt.Errorf("%w: %w", t.blame(time.Now()), err)
}

// claimFailure is blame with a claim, so that a model which fails in the sandbox cannot make the hospital absent.
func (t *task) claimFailure(now time.Time) error {
	t.claim(true)
	return t.blame(now)
}

// blame returns errModelFails, or errGivenUp after the last attempt.
func (t *task) blame(now time.Time) error {
	if t.failingSince.IsZero() {
		t.failingSince = now
	}
	if now.Sub(t.failingSince) >= longestFailing {
		return errGivenUp
	}
	return errModelFails
}

// restAfter returns how long a model is left alone once it has been failing for so long. The cause may be trouble with
// the machine, which cannot be told from the model's own. When that passes, the score waits only a tenth as long again.
func restAfter(failing time.Duration) time.Duration { return max(shortestRest, failing/10) }

func (t *task) countAtOnce(ctx context.Context, m recordset.Subject, b timeBound) (counts *recordset.Results, err error) {
	permit := t.worker.scheduler.QueueToRun(t.turn, b.work())
	defer permit.Release()
	queued := steps.Time("queue")
	cores, err := permit.Wait(ctx)
	queued()
	if err != nil {
		return nil, err
	}
	if t.moveTo(t.tierFor(b.work())) { // its team may have overrun, or been revoked, meanwhile
		return nil, schedule.ErrChangedTier
	}
	defer steps.Time("run")()
	run, err := t.worker.pool.Start(b.Plan, t.set.Features, cores)
	if err != nil {
		return nil, err
	}
	defer run.Close()
	if err := t.load(ctx, run, b); err != nil {
		return nil, err
	}
	err = schedule.InSlot(ctx, b.slot(cores), func() (err error) {
		counts, err = t.predictAndCount(ctx, run, m, b)
		return err
	})
	return counts, err
}

// countYielding is for a run in a later tier, which takes all the cores and pauses whenever other work waits for them.
func (t *task) countYielding(ctx context.Context, m recordset.Subject, b timeBound) (counts *recordset.Results, err error) {
	cores := t.worker.scheduler.Cores.Capacity
	run, err := t.worker.pool.Start(b.Plan, t.set.Features, cores)
	if err != nil {
		return nil, err
	}
	defer run.Close()
	y := t.worker.scheduler.NewYielder(run, t.tier, t.turn, t.nearlyStalled)
	defer y.Release()
	// Loading has nothing to hide. It is in a slot so that it yields too.
	err = schedule.RunSlot(ctx, schedule.YieldEvery, func() error { return t.load(ctx, run, b) }, y.Advance)
	if err != nil {
		return nil, err
	}
	err = schedule.RunSlot(ctx, b.slot(cores), func() (err error) {
		counts, err = t.predictAndCount(ctx, run, m, b)
		return err
	}, y.Advance)
	return counts, err
}

func (t *task) load(ctx context.Context, run *sandbox.Run, b timeBound) error {
	defer steps.Time("load")()
	t.coordinator.Reach(Running)
	limit, _ := b.limits(t.overruns)
	if err := run.Load(ctx, limit); err != nil || run.Walks() || !b.Walks {
		return err
	}
	t.inRuntime = true // its cores, its slot and its tier were all for the lower cost
	return schedule.ErrChangedTier
}

func (t *task) predict(ctx context.Context, run *sandbox.Run, b timeBound) (*sandbox.Predictions, error) {
	defer steps.Time("predict")()
	_, limit := b.limits(t.overruns)
	if b.Uneven {
		run.PadTo(b.padding())
	}
	return run.Predict(ctx, limit)
}

func (t *task) predictAndCount(ctx context.Context, run *sandbox.Run, m recordset.Subject, b timeBound) (*recordset.Results, error) {
	judge := t.set.Records.NewJudge()
	run.Judge(sandbox.JudgeOf(judge))
	predictions, err := t.predict(ctx, run, b)
	if err != nil {
		return nil, err
	}
	return t.set.CountPredictions(m, predictions, judge)
}

// nearlyStalled reports whether the ledger has seen no progress from this hospital for a quarter of the
// time that it allows: the stall time, and the grace for any proof that is owed.
func (t *task) nearlyStalled() bool {
	idle, allowed := t.stallTimer()
	return idle >= allowed/4
}

// slack returns how much is left of three quarters of that time. Any goroutine may call it.
func (t *task) slack() time.Duration {
	idle, allowed := t.stallTimer()
	return allowed*3/4 - idle
}

func (t *task) stallTimer() (idle, allowed time.Duration) {
	duty := t.coordinator.Duty()
	return time.Duration(duty.GetIdleMs()) * time.Millisecond, time.Duration(t.form.Spec.StallMs+duty.GetGraceMs()) * time.Millisecond
}
