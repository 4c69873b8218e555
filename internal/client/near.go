package client

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A model or a receipt of a few megabytes takes a new connection up to ten round trips, which to another continent is
// a third of a team's whole wait. So a client that submits or waits first finds a member that is near, and turns to it before
// the others. It trusts that member no more for it, and one that fails or stalls is benched like any other.
const (
	// racers is how many members are tried at once. If a third of twelve are near, one of those is among them 97 times in 100.
	racers = 6
	// nearFor is how long the winner stays first. A new race spreads the load, and passes over a member that has stopped.
	nearFor = 20 * time.Second
)

// A race names the two members that were the first to answer.
type race struct {
	began time.Time
	ended chan struct{} // once there is a winner, or will be none

	winner, runnerUp atomic.Pointer[member]
}

// FindNear returns once a recent race has ended, and begins one if need be. Calls then turn first to its winner.
// [Client.Send] and [Client.Wait] do this themselves. A caller that reads before either saves a far connection by doing it first.
func (c *Client) FindNear(ctx context.Context) {
	r := c.race.Load()
	if r == nil || time.Since(r.began) > nearFor {
		if next := (&race{began: time.Now(), ended: make(chan struct{})}); c.race.CompareAndSwap(r, next) {
			go c.run(next)
		}
		r = c.race.Load()
	}
	select {
	case <-r.ended:
	case <-ctx.Done():
	}
}

func (c *Client) run(r *race) {
	end := sync.OnceFunc(func() { close(r.ended) })
	defer end()
	ctx, cancel := context.WithTimeout(c.life, writeDelay)
	defer cancel()
	members := c.preferred()
	members = members[:min(len(members), racers)]
	answered := make(chan *member, len(members))
	for _, m := range members {
		go func() {
			if m.isBenched() || m.greet(ctx) != nil {
				m = nil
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
	if r := c.race.Load(); r != nil {
		return r.winner.Load()
	}
	return nil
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
