package delivery

import (
	"context"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// Whole reports may take one part in linePart of the line's time, and run ahead of that by lineBurst.
	linePart, lineBurst = 2, 300 * time.Millisecond
	// A line is taken for a narrow one until it has been timed, and is tried again now and then however narrow it was.
	untimedCost, longestCost = 500 * time.Millisecond, 30 * time.Second
	timeEvery                = time.Second
)

// relief decides which reports go whole to spare the members. It is safe for concurrent use, and its zero value is ready.
//
// Passing fragments on doubles a member's traffic, and takes about a fifth of its machine. That costs no score any time while
// a quorum has cores to spare. Otherwise the hospital does the work, as far as its own line has room.
type relief struct {
	mu        sync.Mutex
	cost      time.Duration // how long all the copies of a report last took on the line; 0 if that is not known
	takenTill time.Time     // when the line will have paid for those so far
	timedAt   time.Time
}

// needsRelief reports whether every quorum has a member that is behind, if one more than those out of reach is faulty.
func needsRelief(routes []*route) bool {
	behind, away := 0, 0
	for _, r := range routes {
		if !r.isInReach() {
			away++
		} else if r.isBehind() {
			behind++
		}
	}
	return behind > 0 && behind+away >= identity.Faulty(len(routes))
}

// take reports whether the line has room for a whole report, and whether that one is to be timed.
func (r *relief) take() (fits, isTimed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if r.takenTill.Sub(now) > lineBurst {
		return false, false
	}
	cost := r.cost
	if cost == 0 {
		cost = untimedCost
	}
	r.takenTill = now.Add(max(r.takenTill.Sub(now), 0) + linePart*cost)
	if now.Sub(r.timedAt) < timeEvery {
		return true, false
	}
	r.timedAt = now
	return true, true
}

// timer returns what to call as a whole report leaves by each route. It sends an echo after the report, and notes how much
// longer than a round trip that takes. It goes by the middle answer, so that neither liars nor the slowest members decide.
func (r *relief) timer(needed context.Context, tally uint64, members int) func(*route) {
	answers := 0 // under the lock
	return func(to *route) {
		left := time.Now()
		go func() { // the route's lock is held
			roundTrip := to.roundTrip()
			to.send(parcel{request: &wire.Request{Is: &wire.Request_Echo{Echo: new(wire.Empty)}}, tally: tally, needed: needed, done: func(echo reply) {
				if echo.err != nil {
					return
				}
				r.mu.Lock()
				defer r.mu.Unlock()
				answers++
				if answers == (members+1)/2 {
					r.cost = min(max(time.Since(left)-roundTrip, 1), longestCost)
				}
			}})
		}()
	}
}
