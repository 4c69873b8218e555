package link

import (
	"context"
	"iter"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

const (
	lookEvery = 250 * time.Millisecond
	// queuedBytes is about what still comes from a member that is left: what its kernel holds, and what is on the way.
	queuedBytes = 256 << 10
)

// A look is how an answer is doing at one moment.
type look struct {
	after       time.Duration // the first
	standsStill bool
	isMeasured  bool    // a trial has just ended
	own, whole  float64 // the rates of the answer, and of the whole line meanwhile
}

// watch looks at an answer until ctx ends. While the line brings other bytes, it may stand still for a whole trial.
func (l *Line) watch(ctx context.Context, received *atomic.Int64, leastPatience time.Duration) iter.Seq[look] {
	return func(yield func(look) bool) {
		var own, whole gauge
		ownBefore, wholeBefore, began := received.Load(), l.received.Load(), time.Now()
		for looked, came, lineMoved := began, began, began; wait.For(ctx, lookEvery); {
			now, news, onLine := time.Now(), received.Load()-ownBefore-own.moved, l.received.Load()-wholeBefore-whole.moved
			if news > 0 {
				came = now
			}
			if onLine > 0 {
				lineMoved = now
			}
			whole.add(onLine, now.Sub(looked))
			isMeasured, patience := own.add(news, now.Sub(looked)), own.patience(leastPatience, queuedBytes)
			standsStill := now.Sub(lineMoved) >= patience || (isMeasured && own.latestRate == 0 && now.Sub(came) >= patience)
			looked = now
			if !yield(look{now.Sub(began), standsStill, isMeasured, own.rate, whole.rate}) {
				return
			}
		}
	}
}

// WhileComing is for an answer that was asked for before any download began. It returns when ctx ends, or a download would leave its member.
// One of which nothing has come yet has only so much patience.
func (l *Line) WhileComing(ctx context.Context, received *atomic.Int64, patience time.Duration) {
	if received.Load() == 0 && (!wait.For(ctx, patience) || received.Load() == 0) {
		return
	}
	for look := range l.watch(ctx, received, firstPatience) {
		if look.standsStill || (look.isMeasured && look.whole < steadyRate) || look.after >= longTrial {
			return
		}
	}
}
