package delivery

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// This file keeps a patient's withdrawal from showing on the hospital's lines. A withdrawal stops only the reports of which nothing has
// been sent, and waits for the others. Those reach a quorum or are given up just as they would be if nobody had withdrawn.

// giveUpAfter is how long a report that has begun to leave may fail to get through to a quorum. A narrow line or a busy member is no such failure.
const giveUpAfter = 10 * time.Second

var (
	// ErrRecalled means that a report is no longer allowed, and that no member has been sent any of it.
	ErrRecalled = errors.New("the report was called back before it left")
	// ErrGivenUp means that a report did not get through, and that members may have some or all of it.
	ErrGivenUp = errors.New("the report was not getting through to a quorum")
)

// A departure follows one report until a quorum has it, or no more of it can leave. It outlives the report's sender, as the parcels do.
// It is safe for concurrent use. Routes call it under their locks, so it calls none under its own.
type departure struct {
	broadcaster *Broadcaster
	tally       uint64
	allowed     func() bool
	needed      context.Context // ends with the sender
	cancel      context.CancelCauseFunc
	over        chan struct{}

	mu      sync.Mutex
	state   departureState
	leaving func()   // see [Consent]; nil once it has been called
	holders []*route // whose members have acknowledged it
}

type departureState int

const (
	unsent  departureState = iota
	leaving                // some of it has been handed to a stream
	left                   // a quorum has acknowledged it
	stopped
)

// newDeparture lists the report before it asks whether that is allowed, so either it or [Broadcaster.RecallReports] finds any withdrawal.
func (b *Broadcaster) newDeparture(ctx context.Context, tally uint64, consent Consent) *departure {
	d := &departure{broadcaster: b, tally: tally, allowed: consent.IsCurrent, leaving: consent.Leaving, over: make(chan struct{})}
	d.needed, d.cancel = context.WithCancelCause(ctx)
	b.departures.Store(d, nil)
	d.recall()
	d.watch(0)
	return d
}

// RecallReports stops each report that is no longer allowed, if none of it has been sent.
func (b *Broadcaster) RecallReports() {
	for d := range b.departures.Range {
		d.(*departure).recall()
	}
}

// AwaitDepartures waits until each report that is no longer allowed has reached a quorum or been stopped. It reports false if ctx ends first.
func (b *Broadcaster) AwaitDepartures(ctx context.Context) bool {
	for key := range b.departures.Range {
		if d := key.(*departure); !d.allowed() {
			if !wait.On(ctx, d.over) {
				return false
			}
		}
	}
	return true
}

func (d *departure) recall() {
	if !d.allowed() {
		d.stop(unsent, ErrRecalled)
	}
}

// begin must precede the sending of each parcel, and reports whether that may go. d may be nil.
func (d *departure) begin() bool {
	if d == nil {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.state == unsent && d.leaving != nil {
		d.leaving()
	}
	d.state, d.leaving = max(d.state, leaving), nil
	return d.state != stopped
}

// acknowledge notes that a route's member has the report.
func (d *departure) acknowledge(r *route) {
	routes := d.broadcaster.present().routes
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.state != leaving || slices.Contains(d.holders, r) {
		return
	}
	d.holders = slices.DeleteFunc(append(d.holders, r), func(holder *route) bool { return !slices.Contains(routes, holder) })
	if len(d.holders) >= identity.Quorum(len(routes)) {
		d.state = left
		d.end()
	}
}

// stop takes the report off every route, if it is still in that state.
func (d *departure) stop(from departureState, cause error) {
	d.mu.Lock()
	if d.state != from {
		d.mu.Unlock()
		return
	}
	d.state = stopped
	d.mu.Unlock()
	d.cancel(cause)
	for _, r := range d.broadcaster.present().routes {
		r.drop(d)
	}
	d.end()
}

func (d *departure) end() {
	d.broadcaster.departures.Delete(d)
	close(d.over)
}

// watch looks at each heartbeat whether to give the report up, which has been failing for so long. It must never ask whether that is allowed.
// It counts its own looks, so that a pause of this machine is not held against the line.
func (d *departure) watch(failing time.Duration) {
	time.AfterFunc(Heartbeat, func() {
		d.mu.Lock()
		state, holders := d.state, slices.Clone(d.holders)
		d.mu.Unlock()
		switch {
		case state >= left:
		case (state == unsent && d.needed.Err() == nil) || d.isGettingThrough(holders):
			d.watch(0)
		case failing < giveUpAfter:
			d.watch(failing + Heartbeat)
		default:
			d.stop(state, ErrGivenUp)
			d.watch(0) // in case it has only just begun to leave
		}
	})
}

// isGettingThrough reports whether a quorum has the report, or is in reach and is still being sent it.
func (d *departure) isGettingThrough(holders []*route) bool {
	b := d.broadcaster
	b.Beat() // which a hospital that owes nothing any more does not
	routes, through := b.present().routes, 0
	isSentTo := func(member int) bool { return routes[member].isInReach() && routes[member].carries(d) }
	if value, ok := b.underWay.Load(d.tally); ok && value.(*delivery).parcel.departure == d {
		routes, isSentTo = value.(*delivery).routes, value.(*delivery).getsThroughTo
	}
	for member, r := range routes {
		if slices.Contains(holders, r) || isSentTo(member) {
			through++
		}
	}
	return through >= identity.Quorum(len(routes))
}
