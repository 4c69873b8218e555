package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// An assignment is one owed report that the worker has been given. It is that task's [worker.KeyHolder].
// The dispatcher ends it when the ledger no longer asks.
type assignment struct {
	coordinator   *coordinator
	form          form.Form
	set           *recordset.Set
	askedHeight   uint64        // of the duties that it began with
	turn          schedule.Turn // its first
	weight        float64       // see [schedule.Weight]
	cancel        context.CancelFunc
	stage         atomic.Int32
	fetching      atomic.Bool
	awaitsMembers atomic.Bool               // for its coin, or to send its report
	lacksShares   atomic.Pointer[shortfall] // of its coin, or nil
	givenUp       atomic.Int32              // how many of its reports have been
	awaitsDisk    atomic.Bool
	early         atomic.Pointer[assignment] // where a task that was started early shows its stage, until it takes this one up
}

var _ worker.KeyHolder = (*assignment)(nil)

func (a *assignment) reached() worker.Stage { return worker.Stage(a.stage.Load()) }

func (a *assignment) Reach(s worker.Stage) {
	a.stage.Store(int32(s))
	a.early.Store(nil)
}

func (a *assignment) note(milestone string) {
	monitor.Reached(a.coordinator.Log, a.form.Tally.Id, milestone)
}

// isAtWork reports whether the task is fetching its model or computing.
func (a *assignment) isAtWork() bool {
	early := a.early.Load()
	return a.reached() == worker.Running || a.fetching.Load() || (early != nil && early.isAtWork())
}

func (a *assignment) Model(ctx context.Context) ([]byte, error) {
	if err := a.confirmConsent(); err != nil { // an idle node has not been reading its settings, and they also say which models may run
		return nil, err
	}
	a.note("began")
	a.fetching.Store(true)
	defer a.fetching.Store(false)
	return a.coordinator.supplier.FetchModel(ctx, a.form.Tally)
}

func (a *assignment) Terms(ctx context.Context) (*wire.ChallengeSpec, error) {
	view, err := a.coordinator.Site.Read(ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: a.form.Spec.Name}})
	if err != nil {
		return nil, err
	}
	amended, err := view.Challenge(a.form.Spec.Name)
	return amended.GetSpec(), err
}

func (a *assignment) Duty() *wire.Duty {
	asked, _ := a.coordinator.Duties.Get()
	return ledger.DutyOn(asked.Record, a.form.Tally.Panel)
}

func (a *assignment) Claim(inSandbox bool) { a.coordinator.claims.add(claim{a.form.Tally, inSandbox}) }
func (a *assignment) SuspectsTeam() bool   { return a.coordinator.claims.suspects(a.form.Tally.Team) }

func (a *assignment) Noise(counts []uint64) []uint64 {
	return a.form.Noise(a.set.NoiseKey(a.form.Tally), counts)
}

func (a *assignment) RoundSecret() [32]byte {
	return a.set.NoiseKey(a.form.Tally).Derive("training secret", a.form.Consortium, a.form.Tally.Id)
}

// CheckRound holds a round against the operator's settings as they are now, which the ledger may
// not have yet, and against what the ledger proves to have been spent.
func (a *assignment) CheckRound() error {
	round, job := a.form.Tally, a.form.Job
	d, _ := a.coordinator.Duties.Get()
	seats, _ := a.coordinator.Seats.Get()
	seat := seats.Ready(round.Panel)
	if seat == nil || !bytes.Equal(round.Id, state.RoundID(job.Id, round.Round, job.Weights)) {
		return errors.New("the round is not for these records, or not for its job's weights")
	}
	if objection := ledger.Objects(seat.Policy, job, ledger.DutyOn(d.Record, round.Panel).GetSpent()); objection != "" {
		return fmt.Errorf("staying out of the job %x: %s", job.Id, objection)
	}
	return nil
}

// confirmConsent refuses a report that the operator has withdrawn from, however lately.
func (a *assignment) confirmConsent() error {
	a.coordinator.ConfirmConsent()
	if seats, _ := a.coordinator.Seats.Get(); seats.Ready(a.form.Tally.Panel) == nil {
		return errors.New("the settings no longer allow reports on these records")
	}
	if a.form.Job != nil {
		return a.CheckRound()
	}
	return nil
}

func (a *assignment) Withdrawn() []int {
	seats, _ := a.coordinator.Seats.Get()
	if seat := seats.Ready(a.form.Tally.Panel); seat != nil {
		return seat.Withdrawn
	}
	return nil // and no report is signed
}

// consent is for each request that the task sends.
func (a *assignment) consent() delivery.Consent {
	return delivery.Consent{Holds: func() bool { return a.confirmConsent() == nil }}
}

func (a *assignment) Deliver(ctx context.Context, report *worker.Report) error {
	a.note("proved")
	a.awaitQuorum(ctx)
	if err := a.confirmConsent(); err != nil {
		return err
	}
	consent, withdrawn := a.consent(), report.Withdrawn
	consent.IsCurrent = func() bool { // it outlives the task, so it must not hold on to the report
		now, _ := a.coordinator.Seats.Get()
		return now.Ready(a.form.Tally.Panel).Allows(withdrawn)
	}
	if !consent.IsCurrent() {
		return worker.ErrWithdrawal
	}
	if a.set.MostWithdrawn() == 0 {
		consent.IsCurrent = nil
	}
	consent.Leaving = report.Leaving
	err := a.send(ctx, report, consent)
	switch {
	case errors.Is(err, delivery.ErrRecalled):
		return worker.ErrWithdrawal
	case errors.Is(err, delivery.ErrGivenUp):
		a.givenUp.Add(1)
		return worker.ErrLineDown
	}
	return err
}

// awaitQuorum keeps a long outage from costing one proof after another. The wait has an end, since fewer members can pass a report on.
func (a *assignment) awaitQuorum(ctx context.Context) {
	const first, longest = 10 * time.Second, 5 * time.Minute
	tries := int(a.givenUp.Load())
	if tries == 0 {
		return
	}
	a.awaitsMembers.Store(true)
	defer a.awaitsMembers.Store(false)
	ctx, cancel := context.WithTimeout(ctx, wait.Backoff(tries-1, first, longest))
	defer cancel()
	for ctx.Err() == nil && !a.coordinator.Broadcaster.ReachesQuorum() {
		wait.For(ctx, lookEvery)
	}
}

func (a *assignment) isOwed() bool {
	d, _ := a.coordinator.Duties.Get()
	return d.Owed[a.form.Tally.Number] != nil
}

func (a *assignment) send(ctx context.Context, report *worker.Report, consent delivery.Consent) error {
	c := a.coordinator
	blob := a.form.Blob(c.Site.Key, report.Encrypted, report.Inference, report.Coin, report.Note, report.Outcomes...)
	a.awaitsDisk.Store(true)
	err := c.witness(a.askedHeight)
	a.awaitsDisk.Store(false)
	if err != nil {
		return err
	}
	a.Reach(worker.Delivering)
	a.note("sent")
	return c.Broadcaster.Deliver(ctx, a.form.Tally.Number, blob, a.isOwed, consent)
}

// witness returns once the hospital will remember, whatever becomes of it, that the ledger had got to a height. No report on what it asked then may leave sooner.
func (c *coordinator) witness(height uint64) error {
	err := c.History.Witness(height)
	if err != nil {
		// Trying again would hold every score up for the stall time, and trust a sync that follows a failed one.
		c.Fail(fmt.Errorf("noting how far the ledger has got; check that the disk is sound and has room, then restart: %w", err))
	}
	return err
}
