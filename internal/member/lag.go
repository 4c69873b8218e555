package member

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// fetchLag is how many missing blocks are left to consensus, which passes them on
	// one at a time, hardly faster than it makes new ones.
	fetchLag = 2
	// snapshotLag is how many missing blocks make a snapshot quicker than running them.
	snapshotLag = 128
	// askNextAfter is how long one peer has to send blocks before another is asked as well.
	askNextAfter = 500 * time.Millisecond
)

// keepUp fetches blocks whenever some honest member is well ahead.
func (m *member) keepUp(ctx context.Context) {
	for ctx.Err() == nil {
		// The first block is left to consensus too: peers hang up on a CometBFT that is adopting that one.
		if m.replica.Head().Height == 0 || m.replica.Behind() <= fetchLag || !m.fetchBlocks(ctx) {
			sleep(ctx, 100*time.Millisecond)
		}
	}
}

// fetchBlocks runs the first page of blocks that takes this member further, and reports whether any did.
func (m *member) fetchBlocks(ctx context.Context) bool {
	asking, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	after, sources := m.replica.Head().Height, m.mesh.Sources(m.trust.Latest())
	pages := make(chan []*wire.Decision, len(sources))
	for asked, answered := 0, 0; answered < len(sources); {
		if asked < len(sources) {
			source := sources[asked]
			asked++
			go func() {
				page, _ := source.GetDecisions(asking, &wire.Moment{Height: after}) // another peer may do better
				pages <- page.GetDecisions()
			}()
		}
		select {
		case page := <-pages:
			answered++
			if err := m.node.Load().Adopt(ctx, page); err != nil && ctx.Err() == nil {
				m.log.Warn("a member sent a block that is not the ledger's", "error", err)
			}
			if len(page) > 0 && m.replica.Head().Height > after {
				return true
			}
		case <-time.After(askNextAfter):
		}
	}
	return false
}

// watchLag starts the member again, and so from a snapshot, if it is far behind and not closing the gap.
func (m *member) watchLag(ctx context.Context) {
	// A start that is fetching blocks gets some seconds to show it.
	for earlier, ok := uint64(0), sleep(ctx, 3*time.Second); ok; ok = sleep(ctx, time.Second) {
		lag := m.replica.Behind()
		if earlier > snapshotLag && lag > max(snapshotLag, earlier*3/4) {
			m.fail(fmt.Errorf("%d blocks behind the others; %w", lag, errStartAgain))
		}
		earlier = lag
	}
}
