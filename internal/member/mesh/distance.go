package mesh

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// RoundTrip returns how long it takes to hear back from enough peers to make a quorum:
// the best of a few tries, since a start is a busy time.
func (m *Mesh) RoundTrip(ctx context.Context, roster *wire.Roster) time.Duration {
	best := time.Second / 2
	for range 4 {
		best = min(best, timeQuorum(ctx, m.Sources(roster), best))
	}
	return best
}

// timeQuorum returns how long enough peers take to answer one call, or limit if they do not.
func timeQuorum(ctx context.Context, sources []Source, limit time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	began := time.Now()
	_, err := link.Gather(ctx, sources, identity.Quorum(len(sources)+1)-1, nil, func(ctx context.Context, source Source) (*wire.LastVotes, error) {
		return source.GetLastVotes(ctx, new(wire.Empty))
	})
	if err != nil {
		<-ctx.Done() // peers that are starting too get a moment before the next try
		return limit
	}
	return time.Since(began)
}
