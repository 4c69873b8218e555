package coordinator

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// stayPresent sends a sign of life whenever the ledger has waited a quarter of the silence that
// would make this hospital absent. One that is idle or quick sends none. The ledger keeps
// the timer of one that was away, so that one speaks as soon as it is back. Claims of overruns go the same way.
func (c *coordinator) stayPresent(ctx context.Context) {
	for isRepeat := false; ctx.Err() == nil; {
		d, newDuties := c.Duties.Get()
		seats, newSeats := c.Seats.Get()
		patience := seats.SignOfLife()
		working, newClaims := c.claims.unheard(d)
		isMissed := d.Record.GetDisconnected() || time.Duration(d.Record.GetSilentMs())*time.Millisecond >= patience
		if len(working.Overruns)+len(working.Failures) == 0 && (patience == 0 || !isMissed) {
			isRepeat = false
			select {
			case <-newClaims:
			case <-newDuties:
			case <-newSeats:
			case <-ctx.Done():
			}
			continue
		}
		// An acceptance is only one member's word. If the record still says the same after
		// a pause, the entry goes again, and then until an honest member has it. A short silence has no time for that pause.
		post := c.Site.Client.PostOnce
		if isRepeat || patience < 2*time.Second {
			post = c.Site.Client.Post
		}
		isRepeat = true
		posting, cancel := context.WithTimeout(ctx, max(2*patience, 5*time.Second))
		err := post(posting, &wire.Entry{Generation: d.Generation, Step: &wire.Entry_Working{Working: working}})
		cancel()
		c.Log.Debug("sent a sign of life", "height", d.Height, "error", err)
		wait.For(ctx, min(max(patience/2, 600*time.Millisecond), 2*time.Second))
	}
}

// startingBeats is how many heartbeats a hospital sends at most while it loads its records, and so cannot
// know what it owes. A restart then gets the ledger's whole patience, and not the part for a lost link.
const startingBeats = 30

// stayReachable pings the members while anything is owed, or they would tell the ledger that they cannot
// hear this hospital. One that reports within a heartbeat sends no ping.
func (c *coordinator) stayReachable(ctx context.Context, heartbeats chan struct{}) {
	mayOwe := func(d *duties.State, beats int) bool {
		return len(d.Owed) > 0 || (d.Height == 0 && beats < startingBeats)
	}
	for beats := 0; ctx.Err() == nil; {
		d, newDuties := c.Duties.Get()
		if !mayOwe(d, beats) {
			wait.On(ctx, newDuties)
			continue
		}
		wait.For(ctx, delivery.Heartbeat)
		if d, _ := c.Duties.Get(); mayOwe(d, beats) {
			beats++
			c.Broadcaster.Beat()
			wait.Nudge(heartbeats)
		}
	}
}
