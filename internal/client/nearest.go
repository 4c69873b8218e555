package client

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/wait"
)

// contestants is how many members a client that knows none of them tries at once.
const contestants = 8

// findNearest opens links to several members, and keeps the one that is first to answer. A new link
// takes three round trips and a large model more, so a near member saves more than this costs.
// One that answers first and then serves badly is benched, like any other.
func (c *Client) findNearest(ctx context.Context) {
	if nearest := c.nearest.Load(); nearest != nil && !nearest.isBenched() {
		return
	}
	c.nearest.Store(nil)
	members, found := c.preferred(), make(chan struct{}, 1)
	for _, m := range members[:min(len(members), contestants)] {
		go func() {
			if m.isBenched() || !m.answers(c.life) {
				return
			}
			if c.nearest.CompareAndSwap(nil, m) {
				wait.Nudge(found)
			} else if c.nearest.Load() != m {
				m.link.CloseIdleConnections()
			}
		}()
	}
	select {
	case <-found:
	case <-time.After(readDelay):
	case <-ctx.Done():
	}
}

// answers reports whether the member gives any reply at all.
func (m *member) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, m.link.URL, nil)
	if err != nil {
		return false
	}
	response, err := m.link.Do(request)
	return err == nil && response.Body.Close() == nil
}

// nearestFirst is preferred, but starts with the nearest member: the last one to win
// findNearest, or to be first with the news of a score.
func (c *Client) nearestFirst() []*member {
	members, nearest := c.preferred(), c.nearest.Load()
	if i := slices.Index(members, nearest); i > 0 && !nearest.isBenched() {
		members[0], members[i] = members[i], members[0]
	}
	return members
}

// preferredFor returns the members in the order for one kind of call. Reads are spread over all of them.
func (c *Client) preferredFor(p *pace) []*member {
	if p == &c.reads {
		return c.preferred()
	}
	return c.nearestFirst()
}

func (m *member) isBenched() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.benched.IsZero()
}
