package hospital

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// stayPresent sends a sign of life whenever the ledger has waited a quarter of the silence that
// would make this hospital absent. One that is idle or quick sends none. The ledger keeps
// the timer of one that was away, so that one speaks as soon as it is back. Claims of overruns go the same way.
func (h *hospital) stayPresent(ctx context.Context) {
	for ctx.Err() == nil {
		d, newDuties := h.duties.get()
		seats, newSeats := h.seats.get()
		patience := seats.signOfLife()
		working, newClaims := h.claims.unheard(d)
		if len(working.Overruns)+len(working.Failures) == 0 && (patience == 0 || time.Duration(d.record.GetSilentMs())*time.Millisecond < patience) {
			select {
			case <-newClaims:
			case <-newDuties:
			case <-newSeats:
			case <-ctx.Done():
			}
			continue
		}
		// An acceptance is only one member's word. If the record still says the same after
		// a pause, the entry goes again, most likely through another member.
		posting, cancel := context.WithTimeout(ctx, max(2*patience, 5*time.Second))
		err := h.client.Post(posting, &wire.Entry{Step: &wire.Entry_Working{Working: working}})
		cancel()
		h.log.Debug("sent a sign of life", "height", d.height, "error", err)
		wait.For(ctx, min(max(patience/2, 600*time.Millisecond), 2*time.Second))
	}
}

// heartbeat is how often a hospital that owes a report makes sure that every member has heard from it.
const heartbeat = time.Second

// startingBeats is how many heartbeats a hospital sends at most while it loads its records, and so cannot
// know what it owes. A restart then gets the ledger's whole patience, and not the part for a lost link.
const startingBeats = 30

// stayReachable pings the members while anything is owed, or they would tell the ledger that they cannot
// hear this hospital. One that reports within a heartbeat sends no ping.
func (h *hospital) stayReachable(ctx context.Context) {
	mayOwe := func(d *duties, beats int) bool { return len(d.owed) > 0 || (d.height == 0 && beats < startingBeats) }
	for beats := 0; ctx.Err() == nil; {
		d, newDuties := h.duties.get()
		if !mayOwe(d, beats) {
			select {
			case <-newDuties:
			case <-ctx.Done():
			}
			continue
		}
		wait.For(ctx, heartbeat)
		if d, _ := h.duties.get(); mayOwe(d, beats) {
			beats++
			for _, r := range h.broadcaster.routes {
				r.beat()
			}
		}
	}
}

// signOfLife returns the shortest silence that calls for one, among the challenges that the hospital can
// report on. It is 0 if there are none: to say "working" would then only keep everybody waiting.
func (s seats) signOfLife() (shortest time.Duration) {
	for _, seat := range s {
		allowed := time.Duration(ledger.SignOfLifeMs(seat.form.Spec)) * time.Millisecond
		if seat.frozen && (shortest == 0 || allowed < shortest) {
			shortest = allowed
		}
	}
	return shortest
}
