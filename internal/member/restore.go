package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A snapshot is built in restoringDir, renamed to restoredDir once it is whole and synced,
// and takes the place of ledgerDir at the next start. A crash at any point leaves one whole ledger.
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

func (m *member) adoptRestored() error {
	if _, err := os.Stat(m.path(restoredDir)); errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(m.path(restoringDir))
	}
	if err := durable.MkdirAll(m.path(earlierDir), 0o700); err != nil {
		return err
	}
	if err := os.Rename(m.path(ledgerDir, stateDir), m.path(earlierDir, rand.Text())); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durable.SyncDir(m.path(earlierDir)); err != nil {
		return err
	}
	if err := os.RemoveAll(m.path(ledgerDir)); err != nil {
		return err
	}
	if err := os.Rename(m.path(restoredDir), m.path(ledgerDir)); err != nil {
		return err
	}
	return durable.SyncDir(m.config.Data)
}

// inherit copies the blocks that this member held before its snapshots. A state that it cannot
// copy stays until the blocks have been fetched, since the next start may have more luck.
func (m *member) inherit(ctx context.Context) error {
	states, err := os.ReadDir(m.path(earlierDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, state := range states {
		err = errors.Join(err, m.inheritFrom(ctx, m.path(earlierDir, state.Name())))
	}
	if err != nil {
		return err
	}
	return os.Remove(m.path(earlierDir))
}

func (m *member) inheritFrom(ctx context.Context, dir string) error {
	earlier, err := statedb.Open(dir)
	if err != nil {
		return err
	}
	if err := errors.Join(m.replica.Inherit(ctx, earlier), earlier.Close()); err != nil {
		return err
	}
	return os.RemoveAll(dir)
}

// restore fetches a snapshot near the given height. It returns nil if no peer can give one:
// the member then fetches blocks instead.
func (m *member) restore(height uint64) error {
	for began, ok := time.Now(), true; ok && time.Since(began) < restorePatience; ok = sleep(m.life, time.Second) {
		if err := m.restoreFromAny(height); err != nil {
			return err
		}
	}
	return m.life.Err()
}

func (m *member) restoreFromAny(height uint64) error {
	ctx, cancel := context.WithCancel(m.life)
	defer cancel()
	for _, source := range m.mesh.Sources(m.trust.Latest()) {
		if err := os.RemoveAll(m.path(restoringDir)); err != nil {
			return err
		}
		if err := m.restoreFrom(ctx, source, height); err != nil {
			m.log.Info("a member gave no snapshot", "member", source.ID, "error", err)
			continue
		}
		if err := os.Rename(m.path(restoringDir), m.path(restoredDir)); err != nil {
			return err
		}
		// Or a loss of power could keep half of the old ledger's removal, and not this.
		if err := durable.SyncDir(m.config.Data); err != nil {
			return err
		}
		return fmt.Errorf("the snapshot is restored; %w", errStartAgain)
	}
	return nil
}

func (m *member) restoreFrom(ctx context.Context, source mesh.Source, height uint64) error {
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
	footings, err := m.agreedFootings(ctx, at)
	if err != nil {
		return err
	}
	if at.TimeMs-m.replica.Head().TimeMs > longAbsence.Milliseconds() {
		if err := m.beginRebuild(); err != nil {
			return err
		}
	}
	db, err := statedb.Open(m.path(restoringDir, stateDir))
	if err != nil {
		return err
	}
	stall.Reset(partTimeout)
	// The rest of a bootstrap state may be false, though its state is not.
	for _, bootstrapState := range footings {
		if err = consensus.Plant(db, at, bootstrapState); err == nil {
			err = replica.Restore(db, at, next)
			break
		}
	}
	return errors.Join(err, db.Close())
}

// agreedFootings returns what consensus needs to start at a checkpoint, if f+1 present members give the same one, and the same bootstrap state.
// A certificate would not do: the keys of a retired roster can sign one.
func (m *member) agreedFootings(ctx context.Context, at *wire.Checkpoint) ([]*wire.BootstrapState, error) {
	ctx, cancel := context.WithTimeout(ctx, partTimeout/2)
	defer cancel()
	sources := m.mesh.Sources(m.trust.Latest())
	arrivals := make(chan *wire.BootstrapState, len(sources))
	for _, source := range sources {
		go func() {
			bootstrapState, _ := source.GetBootstrapState(ctx, &wire.Moment{Height: at.Height})
			arrivals <- bootstrapState
		}()
	}
	byState := map[string][]*wire.BootstrapState{}
	for range sources {
		bootstrapState := <-arrivals
		if bootstrapState == nil || !proto.Equal(bootstrapState.Checkpoint, at) {
			continue
		}
		agreeing := append(byState[string(bootstrapState.State)], bootstrapState)
		if byState[string(bootstrapState.State)] = agreeing; len(agreeing) > m.faulty() {
			return agreeing, nil
		}
	}
	return nil, fmt.Errorf("too few members agree on its checkpoint, and the state of consensus, at height %d", at.Height)
}
