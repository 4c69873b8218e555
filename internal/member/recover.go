package member

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member cannot tell whether its disk is the one that it left, so every start has the same stages (rule 10):
//
//  1. Recall. It asks enough peers to make a quorum what it last signed, and how far the ledger has
//     come. If that is far, it restores a snapshot (restore.go) and starts again.
//  2. Follow. It runs consensus, fetches the blocks that it lacks (lag.go), and signs only what
//     comes after anything that it may have signed.
//  3. Rebuild, if the disk has proved old or empty. It signs no vote until it has the blobs of the open
//     and the recent tallies again (rebuild.go).
//  4. Serve. Once a quorum confirms that it is current, it answers, vouches and shares.
//
// Older blobs grow with the ledger's age, so it does not wait for them: it fetches any that a request needs
// before it answers, and the rest in the background (sweep.go). Then it says that it is whole (whole.go).

// errStartAgain ends a member's life without ending its process.
var errStartAgain = errors.New("starting again")

var errStarting = errors.New("this member is catching up, and answers nothing until it has; ask another")

func (m *member) isFollowing(context.Context) error {
	if m.node.Load() == nil {
		return errStarting
	}
	return nil
}

func (m *member) isCaughtUp(context.Context) error {
	if !closed(m.caughtUp) {
		return errStarting
	}
	return nil
}

// fetchLastVotes returns a height that is decided.
func (m *member) fetchLastVotes() (uint64, error) {
	answers, err := m.askPeers()
	if err != nil {
		return 0, err
	}
	var (
		heights []uint64
		votes   [][]byte
	)
	for _, answer := range answers {
		heights, votes = append(heights, answer.Height), append(votes, answer.Votes[:min(len(answer.Votes), 2)]...)
	}
	decided := replica.Assured(heights, m.faulty())
	if m.signer.RestoreVotes(votes, decided) || m.startHeight == 0 && decided > 0 {
		m.log.Warn("the data folder is old or empty: peers hold votes or blocks that it should have")
		if err := m.beginRebuild(); err != nil {
			return 0, err
		}
	}
	m.replica.Expect(m.signer.Decided())
	if decided > m.startHeight+snapshotLag {
		m.log.Info("restoring a snapshot", "height", m.startHeight, "ledger", decided)
		return decided, m.restore(decided)
	}
	return decided, nil
}

// askPeers waits until enough peers have answered to make a quorum with this member.
// With fewer than that the ledger is not running, so waiting costs nothing.
func (m *member) askPeers() ([]*wire.LastVotes, error) {
	ctx, cancel := context.WithCancel(m.life)
	defer cancel()
	sources := m.mesh.Sources(m.trust.Latest())
	arrivals := make(chan *wire.LastVotes, len(sources))
	for _, source := range sources {
		go func() {
			for ok := true; ok; ok = sleep(ctx, 200*time.Millisecond) {
				if answer, err := source.GetLastVotes(ctx, new(wire.Empty)); err == nil {
					if err := m.learn(answer.Handovers); err != nil {
						m.fail(err)
					}
					if !answer.Stranger {
						arrivals <- answer
						return
					}
				}
			}
		}()
	}
	var (
		answers []*wire.LastVotes
		enough  <-chan time.Time
		needed  = identity.Quorum(len(m.trust.Cards())) - 1
		remind  = time.Tick(10 * time.Second)
	)
	for len(answers) < len(sources) {
		if len(answers) == needed && enough == nil {
			enough = time.After(200 * time.Millisecond) // each further answer makes a forgotten vote less likely
		}
		select {
		case answer := <-arrivals:
			answers = append(answers, answer)
		case <-enough:
			return answers, nil
		case <-remind:
			awaited := "other members to start"
			if identity.MemberByKey(m.trust.Latest(), m.key.Public()) == nil {
				awaited = "a quorum to approve this newcomer, with \"tallyboard member replace\""
			}
			m.log.Info("waiting for "+awaited, "answered", len(answers), "needed", needed)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return answers, nil
}

// catchUpAtStart reports whether the member caught up before its life ended.
func (m *member) catchUpAtStart() bool {
	for m.replica.AwaitReadIndex(m.life) != nil {
		if m.life.Err() != nil {
			return false
		}
	}
	close(m.caughtUp)
	return true
}

// backfill fetches the blocks from before a snapshot, from one peer after another until they are right.
func (m *member) backfill(ctx context.Context) {
	if err := m.inherit(ctx); err != nil && ctx.Err() == nil {
		m.log.Warn("copying the blocks from before the snapshot", "error", err)
	}
	// A liar could send a block now and then for days, so each peer has a time, which grows if all need more.
	for ok, allowed := true, time.Minute; ok; ok, allowed = sleep(ctx, 5*time.Second), min(2*allowed, 24*time.Hour) {
		sources := m.mesh.Sources(m.replica.Roster())
		for i := range sources {
			ctx, cancel := context.WithTimeout(ctx, allowed)
			inTurn := slices.Concat(sources[i:], sources[:i])
			err := m.replica.Backfill(func(from, to uint64) ([][]byte, error) { return fetchBlocks(ctx, inTurn, from, to) })
			if cancel(); err != nil {
				m.log.Debug("fetching early blocks", "error", err)
				continue
			}
			if err := os.RemoveAll(m.path(earlierDir)); err != nil {
				m.log.Warn("removing a state from before the snapshot", "error", err)
			}
			m.whole.note(&m.whole.blocks, nil)
			return
		}
	}
}

// fetchBlocks returns a page from the first source that has it. Each may have gaps of its own.
func fetchBlocks(ctx context.Context, sources []mesh.Source, from, to uint64) (_ [][]byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	for _, source := range sources {
		var page *wire.Blocks
		if page, err = source.GetBlocks(ctx, &wire.BlocksRequest{From: from, To: to}); err == nil {
			return page.Blocks, nil
		}
	}
	return nil, err
}
