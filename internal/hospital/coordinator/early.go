package coordinator

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// earlyFor is how long the ledger has to ask for a report that was started early.
	earlyFor = 5 * time.Second
	// mostEarly is three times what the peak of a rush needs. Each holds some of the hospital's credit at every member,
	// which a wide panel has less of, so all its hospitals together have mostEarlyOnPanel.
	mostEarly, mostEarlyOnPanel = 12, 512
)

// An earlyStart is a task on a submission that a quorum has announced, and that the ledger has yet to ask for.
// Its assignment's tally has no number. It is that task's [worker.EarlyCoordinator].
type earlyStart struct {
	assignment
	began time.Time
	lapse func()
	saved chan struct{}
	owed  *assignment // set before saved is closed
}

func (e *earlyStart) AwaitSaved(ctx context.Context) (worker.Coordinator, form.Form, error) {
	defer steps.Time("await_saved")()
	if !wait.On(ctx, e.saved) {
		return nil, form.Form{}, ctx.Err()
	}
	return e.owed, e.owed.form, nil
}

// Claim has no tally to name. The trouble comes again once there is one.
func (e *earlyStart) Claim(bool) {}

// TossCoin asks once by the terms, so that the commitment is with the members when they save the submission. After that it asks by the number.
func (e *earlyStart) TossCoin(ctx context.Context, digest []byte) (coin.Value, *wire.Coin, error) {
	if !wait.Closed(e.saved) && e.confirmConsent() == nil {
		tossed := steps.Time("early_coin")
		asking, cancel := context.WithTimeout(ctx, longestCoinPatience) // a member that has restarted may never know the terms
		shares, err := e.askForCoin(asking, digest, firstCoinPatience, true)
		cancel()
		if err == nil && shares.coin != nil {
			tossed()
			return shares.value, shares.coin, nil
		}
	}
	owed, _, err := e.AwaitSaved(ctx)
	if err != nil {
		return coin.Value{}, nil, err
	}
	return owed.TossCoin(ctx, digest)
}

// startEarly starts on an announcement, if the hospital would start on its tally.
func (d *dispatcher) startEarly(ctx context.Context, a duties.Announcement) {
	seats, _ := d.coordinator.Seats.Get()
	e := d.earlyStartOn(a.Announcement, seats)
	if e == nil {
		return
	}
	ctx, e.cancel = context.WithCancel(ctx)
	d.early[string(a.Tally.Id)], e.lapse = e, a.Lapse
	run := d.coordinator.Fleet.Queue(worker.Job{Coordinator: e, Form: e.form, Set: e.set, Turn: e.turn})
	d.running.Go(func() { run(ctx) })
}

func (d *dispatcher) earlyStartOn(a *wire.Announcement, seats enrolment.Seats) *earlyStart {
	seat := seats.Ready(a.Tally.Panel)
	if seat == nil || !slices.Contains(a.Seats, seat.Form.Enrolment.Seat) || a.Tally.Proof == nil {
		return nil
	}
	if len(d.early) >= min(mostEarly, max(mostEarlyOnPanel/len(a.Seats), 1)) || d.early[string(a.Tally.Id)] != nil {
		return nil
	}
	for _, t := range d.tasks {
		if bytes.Equal(t.form.Tally.Id, a.Tally.Id) {
			return nil
		}
	}
	e := &earlyStart{assignment: assignment{coordinator: d.coordinator, form: seat.Form, set: seat.Set}, began: time.Now(), saved: make(chan struct{})}
	t := proto.CloneOf(a.Tally)
	t.Number, t.Saved = 0, &wire.Moment{TimeMs: e.began.UnixMilli()}
	e.form.SetTally(t)
	e.turn = schedule.FirstTurn(t, e.form.Spec, d.teamWeights()[t.Team])
	return e
}

// carryOn hands an owed report to the task that was started early for it, if there is one on the same terms.
func (d *dispatcher) carryOn(t *assignment) bool {
	id := string(t.form.Tally.Id)
	e := d.early[id]
	if e == nil {
		return false
	}
	delete(d.early, id)
	if e.set != t.set || !bytes.Equal(e.form.CommitmentTerms(), t.form.CommitmentTerms()) {
		e.cancel()
		return false
	}
	e.owed, t.cancel = t, e.cancel
	t.early.Store(&e.assignment)
	close(e.saved)
	return true
}

// dropEarly ends the early starts that the ledger has not asked for in time, or whose records have gone.
func (d *dispatcher) dropEarly(seats enrolment.Seats) {
	for id, e := range d.early {
		late := time.Since(e.began) >= earlyFor
		if late {
			e.lapse()
		}
		if late || seats.Ready(e.form.Tally.Panel) == nil {
			e.cancel()
			delete(d.early, id)
		}
	}
}

// nextLapse comes when an early start is due to be dropped.
func (d *dispatcher) nextLapse() <-chan time.Time {
	if len(d.early) == 0 {
		return nil
	}
	soonest := earlyFor
	for _, e := range d.early {
		soonest = min(soonest, earlyFor-time.Since(e.began))
	}
	return time.After(soonest)
}
