package tallies

import (
	"context"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// largeProofCost is the cost of proving one record from which a compiled model takes some tens of megabytes.
const largeProofCost = 4 * time.Millisecond

// isLarge goes by the ledger, so that a model need not be compiled to find out.
func isLarge(due *wire.ProofDue) bool { return time.Duration(due.GetCost()) > largeProofCost }

// A soleModel keeps a member to one large model in memory for its checks. A report holds its model while it waits for
// its batch, so reports on twenty such tallies would otherwise hold gigabytes, whatever the cache lets go.
// While the model is in use it is out of the cache, and the room of large admissions pays for it and for its checks.
type soleModel struct {
	room *fair.Room
	late sync.Mutex // see useLate

	// These belong to the user that holds loading, or to the holder of mu while there is no user.
	loading   sync.Mutex
	model     *proving.Model
	leaveRoom func()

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
			return func() { s.leave(cache) }, nil
		}
		if !wait.On(ctx, free) {
			return nil, context.Cause(ctx)
		}
	}
}

// useLate is use for a report that missed its seal, that a member accuses, or whose seat has lied. Those can come again without end, so they go one by one.
// Two hospitals, or one member, could otherwise see to it that the model always has a user, and keep the room.
func (s *soleModel) useLate(ctx context.Context, tally []byte, cache *modelCache) (release func(), _ error) {
	s.late.Lock()
	leave, err := s.use(ctx, tally, cache)
	if err != nil {
		s.late.Unlock()
		return nil, err
	}
	return func() {
		leave()
		s.late.Unlock()
	}, nil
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

// load returns the model to one of its users, once there is room for it. It calls compile if the cache lacked it.
func (s *soleModel) load(ctx context.Context, cache *modelCache, compile func() (*proving.Model, error)) (_ *proving.Model, err error) {
	s.loading.Lock()
	defer s.loading.Unlock()
	if s.leaveRoom == nil {
		s.leaveRoom, err = s.room.EnterAfter(ctx, admissionBytes, func() {
			s.model, _ = cache.Get(s.tally)
			cache.Remove(s.tally)
		})
	}
	if err == nil && s.model == nil {
		s.model, err = compile()
	}
	return s.model, err
}

func (s *soleModel) leave(cache *modelCache) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.users--
	if s.users > 0 {
		return
	}
	if s.leaveRoom != nil {
		s.leaveRoom()
	}
	if s.model != nil {
		cache.add([]byte(s.tally), s.model)
	}
	s.model, s.leaveRoom = nil, nil
	close(s.free)
}
