package tallies

import (
	"context"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// largeProofCost is the cost of proving one record from which a compiled model takes some tens of megabytes.
const largeProofCost = 4 * time.Millisecond

// isLarge goes by the ledger, so that a model need not be compiled to find out.
func isLarge(due *wire.ProofDue) bool { return time.Duration(due.GetCost()) > largeProofCost }

// A soleModel keeps a member to one large model in memory for its checks. A report holds its model while it waits for
// its batch, so reports on twenty such tallies would otherwise hold gigabytes, whatever the cache lets go.
type soleModel struct {
	mu    sync.Mutex
	tally string // its id
	users int
	free  chan struct{} // closed when users next falls to 0
}

// use waits until no other tally's large model is in use, and takes the last one out of the cache.
// Reports on one tally go together, so they still share a batch.
func (s *soleModel) use(ctx context.Context, tally []byte, cache *modelCache) (release func(), _ error) {
	for {
		free, joined := s.join(string(tally), cache)
		if joined {
			return s.leave, nil
		}
		select {
		case <-free:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (s *soleModel) join(tally string, cache *modelCache) (free <-chan struct{}, joined bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tally != tally {
		if s.users > 0 {
			return s.free, false
		}
		cache.Remove(s.tally)
	}
	if s.users == 0 {
		s.tally, s.free = tally, make(chan struct{})
	}
	s.users++
	return nil, true
}

func (s *soleModel) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.users--
	if s.users == 0 {
		close(s.free)
	}
}
