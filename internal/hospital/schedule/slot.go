package schedule

import (
	"context"
	"math"
	"runtime"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/cputime"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// Anyone can see when a hospital reports, and a model can take longer on the records that it chooses.
// So whatever reads the records with a team's model runs in a time slot, whose length follows from
// public facts alone. The task keeps its cores until the slot ends, since the next task's report would
// otherwise give the time away, and sends nothing until then.
//
// A slot hides nothing once other programs have slowed the work beyond its end. So a model whose time
// depends much on the records is also padded to a fixed processor time, which those programs stretch alike.
//
// Work that misses the end of its slot gets a longer one. An observer then learns the number of
// extensions and no more. This is the predictive mitigation of Askarov, Zhang and Myers (CCS 2010).

const (
	// A run that yields looks this often for work that is waiting for its cores.
	YieldEvery = 20 * time.Millisecond
	// A long run that has yielded for maxYield takes a turn of longRun, so it keeps a third of a busy hospital.
	maxYield = 2 * longRun
)

// InSlot calls work, and returns when a slot of the given length ends. The caller holds its cores throughout.
// An error comes back at once, so it must not depend on the records.
func InSlot(ctx context.Context, length time.Duration, work func() error) error {
	return RunSlot(ctx, length, work, Sleep)
}

// Padded is [InSlot] in processor time, for work that needs only the calling goroutine. It keeps the core busy
// until the slot ends, so other programs stretch the slot alike on any records. The work must return at once if ctx ends.
func Padded(ctx context.Context, length time.Duration, work func()) error {
	haveSecondThread()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	s, began := NewSlot(length), cputime.Thread()
	work()
	for took := cputime.Thread() - began; s.end < took; {
		s.end = nextEnd(s.end, s.length)
	}
	for cputime.Thread()-began < s.end && ctx.Err() == nil {
	}
	return ctx.Err()
}

// haveSecondThread precedes a slot whose work is partly in this process. On the only thread, that work would hold up
// the slot's own timer and every answer to a member, and those would show when it ended.
func haveSecondThread() {
	if runtime.GOMAXPROCS(0) == 1 {
		runtime.GOMAXPROCS(2)
	}
}

// A Clock lets up to so much of a slot pass, and returns how much did.
type Clock func(context.Context, time.Duration) time.Duration

// RunSlot is InSlot on a clock of the caller's. Nothing but the slot's end depends on when work returns.
func RunSlot(ctx context.Context, length time.Duration, work func() error, advance Clock) error {
	haveSecondThread()
	return NewSlot(length).Run(ctx, work, advance)
}

// A Slot has a length, of which some is used, and an end that is later once it has been missed.
type Slot struct{ length, used, end time.Duration }

func NewSlot(length time.Duration) *Slot {
	length = max(length, time.Microsecond)
	return &Slot{length: length, end: length}
}

// NewProofSlot returns a slot that never grows by more than a quarter at once. A proof runs the same instructions on any
// records, so only the machine can make it far too late, and doubling would then idle the cores that are short.
func NewProofSlot(length time.Duration) *Slot {
	s := NewSlot(length)
	s.length = math.MaxInt64 / 4
	return s
}

// Run is [RunSlot] in what is left of the slot.
func (s *Slot) Run(ctx context.Context, work func() error, advance Clock) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		if err := work(); err != nil {
			fail(err)
		}
	}()
	for ; ; s.end = nextEnd(s.end, s.length) {
		for s.used < s.end && ctx.Err() == nil {
			s.used += advance(ctx, s.end-s.used)
		}
		if ctx.Err() != nil {
			<-finished
		}
		if wait.Closed(finished) {
			return context.Cause(ctx)
		}
	}
}

// nextEnd returns the end of a slot that has been missed. A slightly late run has most likely met other programs,
// which says nothing of the records, and doubling would waste much of a busy hospital's cores. A very late one
// may have found a hole in the cost model, and must show as little as it can.
func nextEnd(end, length time.Duration) time.Duration {
	if end < 4*length {
		return end + end/4
	}
	return 2 * end
}

// Sleep returns how long it slept, which is less than d if ctx ends.
func Sleep(ctx context.Context, d time.Duration) time.Duration {
	began := time.Now()
	timer := time.NewTimer(d)
	defer timer.Stop()
	wait.On(ctx, timer.C)
	return time.Since(began)
}

// A Yielder holds cores for a long run, and gives them up whenever other work waits for them.
// It is for one goroutine.
type Yielder struct {
	cores *Semaphore
	run   Pauser
	// behind is its place in the queue while it yields.
	behind time.Time
	// due is its place once it has yielded for maxYield. If that is zero, it yields for as long as it takes.
	due time.Time
	// urgent reports whether the hospital would soon look stalled on the run's panel. It then yields only to other panels' work,
	// whose leases run meanwhile, and keeps half of the time.
	urgent func() bool
	panel  string
	proof  *longProof // its room, if it is in that tier

	permit *Permit
	keepTo time.Time // it does not yield before this
}

type Pauser interface {
	Pause()
	Resume()
}

func (s *Scheduler) NewYielder(run Pauser, l Tier, t Turn, urgent func() bool) *Yielder {
	if l == Overrun {
		return &Yielder{cores: &s.Cores, run: run, behind: LastTurn.Due, urgent: func() bool { return false }}
	}
	if l == Large {
		urgent = func() bool { return false }
	}
	return &Yielder{cores: &s.Cores, run: run, behind: afterOrdinaryWork, due: t.Due, urgent: urgent, panel: t.Panel}
}

// In tells the yielder the task's room, where another proof may pass it.
func (y *Yielder) In(room Room) *Yielder {
	y.proof, _ = room.(*longProof)
	if y.proof != nil {
		y.proof.begin()
	}
	return y
}

// isPassed reports whether it has its cores only while the proof that passed it wants none.
func (y *Yielder) isPassed() bool { return y.proof != nil && y.proof.isPassed() }

// mustYield reports whether other work should have the cores that it holds.
func (y *Yielder) mustYield() bool {
	if y.isPassed() {
		return y.cores.wantedBefore(whilePassed)
	}
	return y.cores.wantedBefore(y.behind) && !time.Now().Before(y.keepTo) && (!y.urgent() || y.cores.wantedElsewhere(y.panel, y.behind))
}

// Advance is a clock for [RunSlot]. It stands still while the run is paused, and runs slow while the run has
// fewer cores than threads.
func (y *Yielder) Advance(ctx context.Context, most time.Duration) time.Duration {
	if y.permit != nil && y.mustYield() {
		y.Release()
	}
	if y.permit == nil {
		y.run.Pause()
		y.acquire(ctx)
		y.run.Resume()
	}
	held := y.permit.grow()
	return Sleep(ctx, min(most, YieldEvery)) * time.Duration(held) / time.Duration(y.cores.Capacity)
}

// acquire returns with cores, unless ctx ends.
func (y *Yielder) acquire(ctx context.Context) {
	for y.isPassed() && ctx.Err() == nil {
		y.permit = y.cores.Queue(whilePassed, 1, y.cores.Capacity)
		brief, cancel := context.WithTimeout(ctx, longRun)
		held, _ := y.permit.Wait(brief)
		cancel()
		if held > 0 {
			return
		}
		y.permit.Release()
	}
	patient, cancel := ctx, func() {}
	patience, least := maxYield, max(y.cores.Capacity/maxRuns, 1)
	if y.urgent() {
		patience, least = longRun, y.cores.Capacity
	}
	if !y.due.IsZero() {
		patient, cancel = context.WithTimeout(ctx, patience)
	}
	defer cancel()
	y.permit = y.cores.Queue(y.behind, 1, y.cores.Capacity)
	if held, _ := y.permit.Wait(patient); held == 0 && ctx.Err() == nil {
		y.permit.Release()
		y.permit = y.cores.queueFor(y.panel, y.due, least, y.cores.Capacity)
		_, _ = y.permit.Wait(ctx) // the slot sees for itself that ctx has ended
		y.keepTo = time.Now().Add(longRun)
	}
}

func (y *Yielder) Release() {
	if y.permit != nil {
		y.permit.Release()
		y.permit = nil
	}
}
