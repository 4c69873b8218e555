package mesh

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// RoundTrip returns how long it takes to hear back from enough peers to make a quorum:
// the best of a few tries, since a start is a busy time.
func (m *Mesh) RoundTrip(ctx context.Context, roster *wire.Roster) time.Duration {
	best := time.Second / 2
	for range 4 {
		best = min(best, sound(ctx, m.Sources(roster), best))
	}
	return best
}

func sound(ctx context.Context, sources []Source, limit time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	began := time.Now()
	answers := make(chan struct{}, len(sources))
	for _, source := range sources {
		go func() {
			if _, err := source.GetLastVotes(ctx, new(wire.Empty)); err == nil {
				answers <- struct{}{}
			}
		}()
	}
	for range identity.Quorum(len(sources)+1) - 1 {
		select {
		case <-answers:
		case <-ctx.Done():
		}
	}
	return time.Since(began)
}
