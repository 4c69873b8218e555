package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A snapshot is built in restoringDir, renamed to restoredDir once it is complete and synced,
// and takes the place of ledgerDir at the next start. A crash at any point leaves one complete ledger.
const (
	ledgerDir    = "ledger"
	restoringDir = "ledger.restoring"
	restoredDir  = "ledger.restored"
	earlierDir   = "ledger.earlier" // each state that was replaced, until its blocks are copied

	stateDir     = "state"
	consensusDir = "consensus"
)

const (
	// partTimeout is how long a peer has for each part of a snapshot, or page of blocks.
	partTimeout = 10 * time.Second
	// restorePatience is how long a member goes on asking for a snapshot. Its peers may be starting too.
	restorePatience = 30 * time.Second
)

// OpenLedger opens the database in a data folder, which is that of a snapshot if the last start restored one.
func OpenLedger(dir string) (*statedb.DB, error) {
	if err := adoptRestored(dir); err != nil {
		return nil, err
	}
	return statedb.Open(filepath.Join(dir, ledgerDir, stateDir))
}

// ConsensusDir returns where in a data folder CometBFT keeps its own files.
func ConsensusDir(dir string) string { return filepath.Join(dir, ledgerDir, consensusDir) }

// adoptRestored puts a restored snapshot in the place of the ledger, if there is one.
func adoptRestored(dir string) error {
	path := func(elements ...string) string { return filepath.Join(dir, filepath.Join(elements...)) }
	if _, err := os.Stat(path(restoredDir)); errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(path(restoringDir))
	}
	if err := copyLastingValues(path(restoredDir, stateDir), path(ledgerDir, stateDir)); err != nil {
		return err
	}
	if err := durable.MkdirAll(path(earlierDir), 0o700); err != nil {
		return err
	}
	if err := os.Rename(path(ledgerDir, stateDir), path(earlierDir, rand.Text())); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durable.SyncDir(path(earlierDir)); err != nil {
		return err
	}
	if err := os.RemoveAll(path(ledgerDir)); err != nil {
		return err
	}
	if err := os.Rename(path(restoredDir), path(ledgerDir)); err != nil {
		return err
	}
	return durable.SyncDir(dir)
}

// copyLastingValues gives a restored database the values that no snapshot holds, such as the commitments for which
// this member has tossed a coin. It runs while neither database is in use, so that none can be added too late.
func copyLastingValues(toDir, fromDir string) error {
	if _, err := os.Stat(fromDir); errors.Is(err, fs.ErrNotExist) {
		return nil // an earlier start copied them before it crashed, or the folder was deleted
	}
	from, err := statedb.Open(fromDir)
	if err != nil {
		return err
	}
	values, err := from.ValuesUnder(statedb.LastingPrefix)
	if err := errors.Join(err, from.Close()); err != nil || len(values) == 0 {
		return err
	}
	to, err := statedb.Open(toDir)
	if err != nil {
		return err
	}
	return errors.Join(to.PutAll(values), to.Close())
}

// restore fetches a snapshot near the given height. It returns nil if no peer can give one:
// the member then fetches blocks instead.
func (r *Recovery) restore(ctx context.Context, height uint64) error {
	for began, ok := time.Now(), true; ok && time.Since(began) < restorePatience; ok = wait.For(ctx, time.Second) {
		if err := r.restoreFromAny(ctx, height); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (r *Recovery) restoreFromAny(ctx context.Context, height uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, source := range r.sources() {
		if err := os.RemoveAll(r.path(restoringDir)); err != nil {
			return err
		}
		if err := r.restoreFrom(ctx, source, height); err != nil {
			r.Log.Info("a member gave no snapshot", "member", source.ID, "error", err)
			continue
		}
		if err := os.Rename(r.path(restoringDir), r.path(restoredDir)); err != nil {
			return err
		}
		// Or a loss of power could keep half of the old ledger's removal, and not this.
		if err := durable.SyncDir(r.Dir); err != nil {
			return err
		}
		return fmt.Errorf("the snapshot is restored; %w", ErrStartAgain)
	}
	return nil
}

func (r *Recovery) restoreFrom(ctx context.Context, source mesh.Source, height uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The first part is small, so a paused peer is soon passed over.
	stall := time.AfterFunc(partTimeout/5, cancel)
	defer stall.Stop()
	stream, err := source.GetSnapshot(ctx, new(wire.Empty))
	if err != nil {
		return err
	}
	next := func() (*wire.SnapshotPart, error) {
		if !stream.Receive() {
			return nil, errors.Join(stream.Err(), io.EOF)
		}
		stall.Reset(partTimeout)
		return stream.Msg(), nil
	}
	first, err := next()
	if err != nil {
		return err
	}
	at := first.Checkpoint
	if at.GetHeight()+snapshotLag/2 < height {
		return fmt.Errorf("its snapshot is old, from height %d", at.GetHeight())
	}
	agreed, err := r.agreedBootstrapStates(ctx, at)
	if err != nil {
		return err
	}
	if at.TimeMs-r.Replica.Head().TimeMs > longAbsence.Milliseconds() {
		if err := r.beginRebuild(); err != nil {
			return err
		}
	}
	db, err := statedb.Open(r.path(restoringDir, stateDir))
	if err != nil {
		return err
	}
	stall.Reset(partTimeout)
	// The members agreed on the state of consensus, but the last block that came with it may be a liar's. Plant checks that.
	for _, bootstrapState := range agreed {
		err = consensus.Plant(db, at, bootstrapState)
		if err == nil {
			err = replica.Restore(db, at, next)
			break
		}
	}
	return errors.Join(err, db.Close())
}

// agreedBootstrapStates returns what consensus needs to start at a checkpoint, once f+1 present members give that
// checkpoint and the same state of consensus. A certificate would not do, since the keys of a retired roster can sign one.
func (r *Recovery) agreedBootstrapStates(ctx context.Context, at *wire.Checkpoint) ([]*wire.BootstrapState, error) {
	ctx, cancel := context.WithTimeout(ctx, partTimeout/2)
	defer cancel()
	stateOf := func(answer *wire.BootstrapState) string { return string(answer.State) }
	agreed, err := link.Gather(ctx, r.sources(), r.Replica.Faulty()+1, stateOf, func(ctx context.Context, source mesh.Source) (*wire.BootstrapState, error) {
		answer, err := source.GetBootstrapState(ctx, &wire.Moment{Height: at.Height})
		if err == nil && !proto.Equal(answer.Checkpoint, at) {
			err = errors.New("a member has another checkpoint")
		}
		return answer, err
	})
	if err != nil {
		return nil, fmt.Errorf("too few members agree on its checkpoint, and the state of consensus, at height %d: %w", at.Height, err)
	}
	return agreed, nil
}

// BootstrapState returns what a peer needs to start consensus from a snapshot at a height that this member has
// lately passed. It waits a moment, since this member may be just behind the one that gave the snapshot.
func (r *Recovery) BootstrapState(ctx context.Context, height uint64) (*wire.BootstrapState, error) {
	ctx, cancel := context.WithTimeout(ctx, partTimeout/5)
	defer cancel()
	for {
		bootstrapState, err := r.bootstrapState(ctx, height)
		if err == nil || !wait.For(ctx, 100*time.Millisecond) {
			return bootstrapState, err
		}
	}
}

func (r *Recovery) bootstrapState(ctx context.Context, height uint64) (*wire.BootstrapState, error) {
	if err := r.Following(ctx); err != nil {
		return nil, err
	}
	at := r.Replica.Recent(height)
	if at == nil {
		return nil, fmt.Errorf("this member is not near height %d", height)
	}
	bootstrapState, err := r.Node().BootstrapState(height)
	if err == nil {
		bootstrapState.Checkpoint = at
	}
	return bootstrapState, err
}
