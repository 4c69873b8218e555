package delivery

import (
	"context"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// A roster is the routes to the members of one epoch. It is immutable.
type roster struct {
	members []*site.Member
	routes  []*route        // in the order of members
	code    *fragments.Code // nil if every report goes whole
	changed <-chan struct{} // is closed once the hospital has seen a later handover
}

func (r *roster) routeTo(m *site.Member) *route {
	if i := slices.Index(r.members, m); i >= 0 {
		return r.routes[i]
	}
	return nil
}

func (r *roster) reachesQuorum() bool { return r.inReach() >= identity.Quorum(len(r.routes)) }

// OutOfReach returns how many members answer no ping. It relies on [Broadcaster.Beat].
func (b *Broadcaster) OutOfReach() int {
	present := b.present()
	if present == nil {
		return 0
	}
	return len(present.routes) - present.inReach()
}

func (r *roster) inReach() int { return lists.Count(r.routes, (*route).isInReach) }

func (b *Broadcaster) present() *roster {
	present, _ := b.latest.Get()
	return present
}

// followMembers makes the newest roster the present one. Members that stay keep their streams, and what waits for them.
func (b *Broadcaster) followMembers() {
	before, next := b.present(), new(roster)
	next.members, next.changed = b.members()
	for _, m := range next.members {
		if before != nil && before.routeTo(m) != nil {
			next.routes = append(next.routes, before.routeTo(m))
			continue
		}
		open := func(ctx context.Context) (stream, error) { return b.open(ctx, m) }
		next.routes = append(next.routes, &route{open: open, sending: b.sending, wake: make(chan struct{}, 1), sent: map[uint64]parcel{}})
	}
	if !b.whole {
		next.code = fragments.CodeFor(len(next.members))
	}
	b.latest.Set(next)
}

// Run keeps a stream open to each present member until ctx ends.
func (b *Broadcaster) Run(ctx context.Context) {
	var routes sync.WaitGroup
	defer routes.Wait()
	routes.Go(func() { b.watchConsent(ctx) })
	for running := map[*route]context.CancelFunc{}; ; b.followMembers() {
		present := b.present()
		for r, stop := range running {
			if !slices.Contains(present.routes, r) {
				stop()
				delete(running, r)
			}
		}
		for _, r := range present.routes {
			if running[r] == nil {
				ctx, stop := context.WithCancel(ctx)
				running[r] = stop
				routes.Go(func() { r.run(ctx) })
			}
		}
		if !wait.On(ctx, present.changed) {
			return
		}
	}
}
