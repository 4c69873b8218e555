package client

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// A model or a receipt of a few megabytes takes a new connection up to ten round trips, which to another continent is
// a third of a team's whole wait. So a client that submits, waits or reads often finds a member that is near, and turns to it before
// the others. It trusts that member no more for it, and one that fails or stalls is benched like any other.
const (
	// racers is how many members are tried at once. If a third of twelve are near, one of those is always among them,
	// and 98 times in 100 the runner-up is near too. A client that has to use a far member is in the slowest hundredth.
	racers = 9
	// nearFor is how long the winner stays first. A new race spreads the load, and passes over a member that has stopped.
	nearFor = 20 * time.Second
	// manyCalls within that time are worth a race.
	manyCalls = 40
)

// A race names the two members that were the first to answer.
type race struct {
	began time.Time
	ended chan struct{} // once there is a winner, or will be none
	leads chan struct{} // once there is a leader too

	last *member // the winner before, or nil, which stays first until this race has one

	// The leader is the first to finish a new link's handshake, which comes a round trip before its answer. It stands in for a winner.
	winner, runnerUp, leader atomic.Pointer[member]
}

// FindNear returns once a recent race has a leader or has ended, and begins one if need be. Calls then turn first to that member, and later to the winner.
// [Client.Send] and [Client.Wait] do this themselves. A caller that reads before either saves a far connection by doing it first.
func (c *Client) FindNear(ctx context.Context) { wait.On(ctx, c.recentRace().leads) }

// awaitWinner is [Client.FindNear] for calls that are patient, and so must not go to a member that does nothing but shake hands.
func (c *Client) awaitWinner(ctx context.Context) { wait.On(ctx, c.recentRace().ended) }

// recentRace begins one if need be.
func (c *Client) recentRace() *race {
	if r := c.race.Load(); !r.isRecent() {
		if next := (&race{began: time.Now(), ended: make(chan struct{}), leads: make(chan struct{}), last: c.near()}); c.race.CompareAndSwap(r, next) {
			go c.run(next)
		}
	}
	return c.race.Load()
}

func (r *race) isRecent() bool { return r != nil && time.Since(r.began) <= nearFor }

// A callCount has the times of a client's latest calls. Its zero value is ready.
type callCount struct {
	mu     sync.Mutex
	times  [manyCalls]time.Time
	oldest int
}

// areMany counts a call, and reports whether there have been many lately.
func (n *callCount) areMany() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	many := time.Since(n.times[n.oldest]) <= nearFor
	n.times[n.oldest], n.oldest = time.Now(), (n.oldest+1)%manyCalls
	return many
}

func (c *Client) run(r *race) {
	lead := sync.OnceFunc(func() { close(r.leads) })
	end := sync.OnceFunc(func() {
		close(r.ended)
		lead()
	})
	defer end()
	ctx, cancel := context.WithTimeout(c.life, writeDelay)
	defer cancel()
	members := c.preferred()
	members = members[:min(len(members), racers)]
	answered := make(chan *member, len(members))
	for _, m := range members {
		linked := func(conn httptrace.GotConnInfo) {
			if !conn.Reused {
				r.leader.CompareAndSwap(nil, m)
				lead()
			}
		}
		go func() {
			if m.isBenched() || m.greet(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: linked})) != nil {
				answered <- nil
				return
			}
			answered <- m
		}()
	}
	for range members {
		switch m := <-answered; {
		case m == nil:
		case r.winner.Load() == nil:
			r.winner.Store(m)
			end()
		default:
			r.runnerUp.Store(m)
			return
		}
	}
}

// near returns the winner of the last race, or nil.
func (c *Client) near() *member {
	switch r := c.race.Load(); {
	case r == nil:
		return nil
	case wait.Closed(r.ended):
		return r.winner.Load()
	default:
		return cmp.Or(r.winner.Load(), r.last, r.leader.Load())
	}
}

// passOver has a winner that lags change places with the runner-up. Benching it would send the client to a far member.
func (c *Client) passOver(m *member) {
	r := c.race.Load()
	if next := r.runnerUp.Load(); next != nil {
		swapped := r.winner.CompareAndSwap(m, next)
		if swapped {
			r.runnerUp.Store(m)
		}
	}
}

// greet opens the link, and returns once the member has answered a request for nothing.
func (m *member) greet(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, m.link.URL, nil)
	if err != nil {
		return err
	}
	response, err := m.link.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// nearFirst is [Client.preferred], with the winner of the last race first unless it is benched.
func (c *Client) nearFirst() []*member {
	members, near := c.preferred(), c.near()
	if near != nil && !near.isBenched() {
		putFirst(members, near)
	}
	return members
}

// putFirst does nothing if m is not among the members.
func putFirst(members []*member, m *member) {
	if i := slices.Index(members, m); i > 0 {
		members[0], members[i] = members[i], members[0]
	}
}

// patienceFor returns how long a call waits for the member that it asks first. A liar can win every race, and then answer each
// call just in time, so that the pace learns to wait ever longer. So the winner gets at most twice the pace's least delay.
func (c *Client) patienceFor(first *member, p *pace) time.Duration {
	if first == c.near() {
		return min(p.delay(), 2*p.least)
	}
	return p.delay()
}
