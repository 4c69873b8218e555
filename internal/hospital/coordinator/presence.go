package coordinator

import (
	"context"
	"math"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// stayPresent sends a sign of life whenever the ledger has waited a quarter of the silence that
// would make this hospital absent. One that is idle or quick sends none. The ledger keeps
// the timer of one that was away, so that one speaks as soon as it is back. Claims of overruns go the same way,
// as does the news that it needs time after all.
func (c *coordinator) stayPresent(ctx context.Context) {
	for ctx.Err() == nil {
		d, newDuties := c.Duties.Get()
		seats, newSeats := c.Seats.Get()
		patience := seats.SignOfLife()
		working, newClaims := c.claims.unheard(d)
		if !c.needsTimeAgain() && len(working.Overruns)+len(working.Failures) == 0 && (patience == 0 || time.Duration(d.Record.GetSilentMs())*time.Millisecond < patience) {
			var reconsider <-chan time.Time
			if d.Record.GetNeedsNoTime() {
				reconsider = time.After(reconsiderEvery)
			}
			select {
			case <-reconsider:
			case <-newClaims:
			case <-newDuties:
			case <-newSeats:
			case <-ctx.Done():
			}
			continue
		}
		working.NeedsNoTime = !c.needsTime(d)
		// An acceptance is only one member's word. If the record still says the same after
		// a pause, the entry goes again, most likely through another member.
		posting, cancel := context.WithTimeout(ctx, max(2*patience, 5*time.Second))
		err := c.Site.Client.Post(posting, &wire.Entry{Step: &wire.Entry_Working{Working: working}})
		cancel()
		c.Log.Debug("sent a sign of life", "height", d.Height, "error", err)
		pause := min(max(patience/2, 600*time.Millisecond), 2*time.Second)
		if !working.NeedsNoTime {
			wait.For(ctx, pause)
			continue
		}
		for range pause / reconsiderEvery {
			if !wait.For(ctx, reconsiderEvery) || c.needsTimeAgain() {
				break
			}
		}
	}
}

const reconsiderEvery = 50 * time.Millisecond

// needsTimeAgain reports whether the ledger holds this hospital's word that it needs no time, and that is no longer true.
func (c *coordinator) needsTimeAgain() bool {
	d, _ := c.Duties.Get()
	return d.Record.GetNeedsNoTime() && c.needsTime(d)
}

// hungAfter is how long one write to the audit log may take before the hospital stops asking for time.
const hungAfter = 4 * time.Second

// needsTime reports whether more time would help. It would not if a report is made, and the oldest that is due is not being fetched or computed:
// that one is made too, or may be waiting for room behind it. Only the members can tell whether those are arriving.
// A report that waits for a coin from members who are out of reach is as made as it can be. One that waits for slow members needs time.
func (c *coordinator) needsTime(asked *duties.State) bool {
	if asked.Rules < 2 {
		return true // version 1 refuses a sign of life that says otherwise
	}
	oldest, anyMade := uint64(math.MaxUint64), false
	for number, t := range asked.Owed {
		if ledger.IsFirstScore(t) && !ledger.Overruns(ledger.DutyOn(asked.Record, t.Panel), number) {
			oldest = min(oldest, number)
		}
	}
	for number, value := range c.assigned.Range {
		a := value.(*assignment)
		switch since := a.logging.Load(); {
		case a.reached() == worker.Delivering, since != nil && time.Since(*since) >= hungAfter, a.awaitsCoin.Load() && !c.Broadcaster.ReachesQuorum():
			anyMade = true
		case number == oldest && a.isAtWork():
			return true
		}
	}
	return !anyMade
}

// startingBeats is how many heartbeats a hospital sends at most while it loads its records, and so cannot
// know what it owes. A restart then gets the ledger's whole patience, and not the part for a lost link.
const startingBeats = 30

// stayReachable pings the members while anything is owed, or they would tell the ledger that they cannot
// hear this hospital. One that reports within a heartbeat sends no ping.
func (c *coordinator) stayReachable(ctx context.Context) {
	mayOwe := func(d *duties.State, beats int) bool {
		return len(d.Owed) > 0 || (d.Height == 0 && beats < startingBeats)
	}
	for beats := 0; ctx.Err() == nil; {
		d, newDuties := c.Duties.Get()
		if !mayOwe(d, beats) {
			select {
			case <-newDuties:
			case <-ctx.Done():
			}
			continue
		}
		wait.For(ctx, delivery.Heartbeat)
		if d, _ := c.Duties.Get(); mayOwe(d, beats) {
			beats++
			c.Broadcaster.Beat()
		}
	}
}
