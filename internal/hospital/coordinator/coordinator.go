// Package coordinator gives a worker each report that the hospital owes, and does the parts of it that speak for the hospital:
// it draws the noise, asks for the coin, signs and delivers. It also tells the ledger that the hospital is at work.
package coordinator

import (
	"context"
	"log/slog"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/fleet"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// Parts are what a coordinator works with. Each is safe for concurrent use.
type Parts struct {
	Site        *site.Site
	Fleet       *fleet.Fleet
	Broadcaster *delivery.Broadcaster
	Duties      *wait.Latest[*duties.State]
	Window      *duties.Window
	Announced   <-chan duties.Announcement
	Seats       *wait.Latest[enrolment.Seats]
	Log         *slog.Logger
	Fail        func(error) // stops the hospital
	// ConfirmConsent brings the seats within what the operator allows at this moment.
	ConfirmConsent func()
	History        History
	// Recalls is for [enrolment.Keeper.AnswerRecalls].
	Recalls <-chan chan struct{}
}

// History is what a coordinator needs of a [history.Memory].
type History interface {
	// Witness returns once a height is on disk, in the data folder and outside it.
	Witness(height uint64) error
	Hangs() bool
	// Answer returns once a question is on disk as the only one of its name on a panel, and refuses any other.
	Answer(panel, name string, question []byte) error
}

type coordinator struct {
	Parts
	supplier *delivery.Supplier
	claims   claims
	tosses   knownTosses
	assigned sync.Map           // by tally, each *assignment that the dispatcher has
	sharings sync.Map           // by epoch, each *tally.Key that has been read again since a seat was
	reading  singleflight.Group // of those
	exposed  sync.Map           // the keys of the members whose false coin shares have been sent to the ledger
}

// Run has every owed report made and delivered, and keeps the hospital present, until ctx ends.
func Run(ctx context.Context, p Parts) {
	c := &coordinator{Parts: p, supplier: delivery.NewSupplier(p.Site, p.Broadcaster)}
	var loops sync.WaitGroup
	loops.Go(func() { c.dispatch(ctx) })
	loops.Go(func() { c.stayPresent(ctx) })
	heartbeats := make(chan struct{}, 1)
	loops.Go(func() { c.stayReachable(ctx, heartbeats) })
	loops.Go(func() { c.admitBeingStuck(ctx, heartbeats) })
	loops.Wait()
}
