package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// scrubEvery is the pause between two readings of the whole database, and rescrubAfter that after one which failed.
const scrubEvery, rescrubAfter = 6 * time.Hour, 10 * time.Second

// ErrBlocksUnread is the reason why a member that has just started is not known to hold every block.
var ErrBlocksUnread = errors.New("it has not yet read or fetched every block")

// ErrBlocksLacking takes its place once each peer has said that it lacks some block, or is down. A slow one has done neither.
var ErrBlocksLacking = errors.New("it has not yet read or fetched every block, and no peer has given some of them")

// KeepBlocks fetches the blocks from before a snapshot, and then scrubs the database at intervals until ctx ends.
// The member counts as fully replicated only while no read of the database has found it damaged.
func (r *Recovery) KeepBlocks(ctx context.Context) {
	r.backfill(ctx)
	r.keepScrubbing(ctx, r.Replica.Scrub, rescrubAfter)
}

func (r *Recovery) keepScrubbing(ctx context.Context, scrub func(context.Context) error, retryAfter time.Duration) {
	for ctx.Err() == nil {
		err := scrub(ctx)
		if ctx.Err() != nil {
			return
		}
		// A read can fail only for a moment.
		if err != nil && !wait.Closed(r.Replica.DB.Damaged()) {
			err = fmt.Errorf("the ledger's database cannot be read (%w), and is tried again; if that lasts, check the disk, and start this member on an empty data folder", err)
			r.Replicated(err)
			r.Log.Error(err.Error())
			wait.For(ctx, retryAfter)
			continue
		}
		r.Replicated(err)
		if err != nil {
			r.Log.Error(err.Error())
			return
		}
		select {
		case <-r.Replica.DB.Damaged():
		case <-time.After(scrubEvery):
		case <-ctx.Done():
		}
	}
}

// backfill asks one peer after another for the missing blocks, until they are right or ctx ends.
func (r *Recovery) backfill(ctx context.Context) {
	if err := r.inherit(ctx); err != nil && ctx.Err() == nil {
		r.Log.Warn("copying the blocks from before the snapshot", "error", err)
	}
	// A liar could send a block now and then for days, so each peer has a time, which grows if all need more.
	for ok, allowed := true, time.Minute; ok; ok, allowed = wait.For(ctx, 5*time.Second), min(2*allowed, 24*time.Hour) {
		sources, verdict := r.Peers.Sources(r.Replica.Roster()), ErrBlocksLacking
		for i := range max(len(sources), 1) { // a consortium's only member has no sources, and is done if it has no gaps
			ctx, cancel := context.WithTimeout(ctx, allowed)
			inTurn := slices.Concat(sources[i:], sources[:i])
			err := r.Replica.Backfill(func(from, to uint64) ([][]byte, error) { return r.fetchPage(ctx, inTurn, allowed/6, from, to) })
			cancel()
			if errors.Is(err, errMayYetCome) {
				verdict = ErrBlocksUnread
			}
			if err != nil {
				r.Log.Debug("fetching early blocks", "error", err)
				continue
			}
			if err := os.RemoveAll(r.path(earlierDir)); err != nil {
				r.Log.Warn("removing a state from before the snapshot", "error", err)
			}
			return
		}
		r.Replicated(verdict)
	}
}

var errMayYetCome = errors.New("a member that is running has not said that it lacks them")

// fetchPage returns a page from the first source that gives it, which it moves to the front. Each may have gaps of its own.
func (r *Recovery) fetchPage(ctx context.Context, sources []mesh.Source, allowed time.Duration, from, to uint64) ([][]byte, error) {
	type given struct {
		blocks [][]byte
		place  int
	}
	var denied sync.Map // by member
	asked := slices.Clone(sources)
	page, err := link.Fetch(ctx, link.NewLine(), lists.UpTo[int](len(asked)), askNextAfter, allowed, func(ctx context.Context, place int) (given, error) {
		page, err := asked[place].GetBlocks(ctx, &wire.BlocksRequest{From: from, To: to})
		if isDenial(err) {
			denied.Store(asked[place].ID, nil)
		}
		return given{page.GetBlocks(), place}, err
	})
	if err == nil {
		sources[0], sources[page.place] = sources[page.place], sources[0]
		return page.blocks, nil
	}
	for _, source := range sources {
		_, hasDenied := denied.Load(source.ID)
		if heard, _ := r.Replica.Heard(source.ID); time.Since(heard) < allowed && !hasDenied {
			return nil, fmt.Errorf("%w: %w", errMayYetCome, err)
		}
	}
	return nil, err
}

// isDenial reports whether a peer has itself said that it cannot give something, other than for being busy or not yet started.
func isDenial(err error) bool {
	return connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeUnavailable && link.RetryAfter(err) == 0 && !strings.Contains(err.Error(), ErrStarting.Error())
}

// inherit copies the blocks that this member held before its snapshots. A state that it cannot
// copy stays until the blocks have been fetched, since the next start may have more luck.
func (r *Recovery) inherit(ctx context.Context) error {
	states, err := os.ReadDir(r.path(earlierDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, state := range states {
		err = errors.Join(err, r.inheritFrom(ctx, r.path(earlierDir, state.Name())))
	}
	if err != nil {
		return err
	}
	return os.Remove(r.path(earlierDir))
}

func (r *Recovery) inheritFrom(ctx context.Context, dir string) error {
	earlier, err := statedb.Open(dir)
	if err != nil {
		return err
	}
	if err := errors.Join(r.Replica.Inherit(ctx, earlier), earlier.Close()); err != nil {
		return err
	}
	return os.RemoveAll(dir)
}
