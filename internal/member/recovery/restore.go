package recovery

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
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
	// partTimeout is how long a peer has for a page of blocks, and at first how far it may fall behind with a snapshot.
	partTimeout = 10 * time.Second
	// restorePatience is how long a member goes on asking for a snapshot. Its peers may be starting too.
	restorePatience = 30 * time.Second
)

var errRestored = fmt.Errorf("the snapshot is restored; %w", ErrStartAgain)

// OpenLedger opens the database in a data folder, which is that of a snapshot if the last start restored one.
func OpenLedger(dir string) (*statedb.DB, error) {
	if err := errors.Join(adoptRestored(dir), os.RemoveAll(PreparedDir(dir))); err != nil {
		return nil, err
	}
	// Deleting the ledger alone is the cure for damage. It takes this member's memory of its votes, so the stamp must go too, and first.
	state := StateDir(dir)
	if files, err := os.ReadDir(state); len(files) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist)) && original.Is(dir) {
		if err := original.Unstamp(dir); err != nil {
			return nil, err
		}
	}
	db, err := statedb.Open(state)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(heedLostWrites(dir, db), enterNextGeneration(db)); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// heedLostWrites makes a folder that has lost a synced write count as the old copy that it is. After a crash, the next start does it again.
func heedLostWrites(dir string, db *statedb.DB) error {
	if !db.LostWrites() {
		return nil
	}
	slog.Warn("the ledger's database is damaged, or was copied while in use, and may have lost its last writes; it counts as an old copy", "folder", StateDir(dir))
	if err := original.Unstamp(dir); err != nil {
		return err
	}
	return db.AcceptLoss()
}

// ConsensusDir returns where in a data folder CometBFT keeps its own files.
func ConsensusDir(dir string) string { return filepath.Join(dir, ledgerDir, consensusDir) }

// adoptRestored puts a restored snapshot in the place of the ledger, if there is one.
func adoptRestored(dir string) error {
	path := func(elements ...string) string { return filepath.Join(dir, filepath.Join(elements...)) }
	if _, err := os.Stat(path(restoredDir)); errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(path(restoringDir))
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

// A restoration is the search for a snapshot. It is for one goroutine.
type restoration struct {
	*Recovery
	generation checkpoint.Generation // this member's, a newer one that it can follow, or the one that it goes back to
	pace
}

// A snapshotKind says how to ask for a snapshot, and how to learn that its checkpoint and the state of consensus are true.
type snapshotKind struct {
	near  uint64 // a height
	open  func(mesh.Source, context.Context, *wire.Empty) (*connect.ServerStreamForClient[wire.SnapshotPart], error)
	check func(context.Context, mesh.Source, *wire.SnapshotPart) ([]*wire.BootstrapState, error)
}

// restore fetches a snapshot near the decided height, or at least near the one that f+1 members claim.
// It returns nil if no peer can give one: the member then fetches blocks instead.
func (r *Recovery) restore(ctx context.Context, generation checkpoint.Generation, decided, assured uint64) error {
	r.restoring.Lock()
	defer r.restoring.Unlock()
	if _, err := os.Stat(r.path(restoredDir)); err == nil {
		return errRestored
	}
	s := &restoration{Recovery: r, generation: generation, pace: pace{faulty: r.faulty()}}
	agreed := snapshotKind{decided, mesh.Source.GetSnapshot, r.agreedBootstrapStates}
	if assured > r.startHeight+snapshotLag {
		agreed.near = assured
	}
	for began, ok := time.Now(), true; ok && time.Since(began) < restorePatience; ok = wait.For(ctx, time.Second) {
		left := len(s.preferred)
		if err := s.fromAny(ctx, agreed); err != nil {
			return err
		}
		// One member's state is taken only if no f+1 have one, since its certified state may be older.
		if agreed.near > assured || time.Since(began) > restorePatience/2 {
			if err := s.fromAny(ctx, snapshotKind{agreed.near, mesh.Source.GetCertifiedSnapshot, s.certifiedBootstrapState}); err != nil {
				return err
			}
		}
		if len(s.preferred) > left {
			began = time.Now()
		}
	}
	if ctx.Err() == nil && r.proved() > r.Height() {
		r.logUnreachable()
	}
	return ctx.Err()
}

func (s *restoration) fromAny(ctx context.Context, kind snapshotKind) error {
	sources := s.sources()
	for source := range s.inTurn(sources) {
		if err := os.RemoveAll(s.path(restoringDir)); err != nil {
			return err
		}
		if err := s.from(ctx, sources, source, kind); err != nil {
			s.Log.Info("a member gave no snapshot", "member", source.ID, "error", err)
			continue
		}
		if err := markRestored(s.Dir); err != nil {
			return err
		}
		return errRestored
	}
	return nil
}

// markRestored leaves the ledger that has been built and synced for the next start.
func markRestored(dir string) error {
	if err := os.Rename(filepath.Join(dir, restoringDir), filepath.Join(dir, restoredDir)); err != nil {
		return err
	}
	return durable.SyncDir(dir) // or a loss of power could keep half of the old ledger's removal, and not this
}

func (s *restoration) from(ctx context.Context, sources []mesh.Source, source mesh.Source, kind snapshotKind) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The first part is small, so a paused peer is soon passed over.
	stall := time.AfterFunc(partTimeout/5, cancel)
	defer stall.Stop()
	stream, err := kind.open(source, ctx, new(wire.Empty))
	if err != nil {
		return err
	}
	next := func() (*wire.SnapshotPart, error) {
		if !stream.Receive() {
			return nil, errors.Join(stream.Err(), io.EOF)
		}
		return stream.Msg(), nil
	}
	first, err := next()
	if err != nil {
		return err
	}
	stall.Stop()
	at := first.Checkpoint
	// A newer generation may have given up this member's last blocks, and so be at a lower height or an earlier time.
	isNewer := len(s.generation) > len(s.Replica.Generation())
	if at.GetHeight()+snapshotLag/2 < kind.near || (at.GetHeight() <= s.Height() && !isNewer) {
		return fmt.Errorf("its snapshot is old, from height %d", at.GetHeight())
	}
	checked, err := s.check(ctx, source, kind, first)
	if err != nil {
		return err
	}
	// This member may be the last that holds blocks which the source has forgotten.
	stall.Reset(partTimeout)
	if err := remind(ctx, source, s.Replica.Certificate()); err != nil {
		return err
	}
	stall.Stop()
	if at.TimeMs < s.Replica.Head().TimeMs && !isNewer {
		return errors.New("its snapshot is of a history that this member has left")
	}
	if at.TimeMs-s.Replica.Head().TimeMs > longAbsence.Milliseconds() {
		if err := beginRebuild(s.Dir); err != nil {
			return err
		}
	}
	db, err := statedb.Open(s.path(restoringDir, stateDir))
	if err != nil {
		return err
	}
	isOutpaced := s.judgeOf(ctx, sources, source, func(ctx context.Context, other mesh.Source) {
		for stream, err := kind.open(other, ctx, new(wire.Empty)); err == nil && stream.Receive(); {
		}
	})
	err = s.fill(db, at, checked, earning(isOutpaced, cancel, next))
	if err == nil && s.isCertified(first) {
		err = replica.KeepCertificate(db, &wire.Certificate{Checkpoint: at, Endorsements: first.Endorsements})
	}
	return errors.Join(err, db.Close())
}

// check returns what consensus needs to start at a snapshot's checkpoint, if that is true.
// A generation's base needs nothing: a quorum of operators has signed it, and consensus begins there.
func (s *restoration) check(ctx context.Context, source mesh.Source, kind snapshotKind, first *wire.SnapshotPart) ([]*wire.BootstrapState, error) {
	switch {
	case proto.Equal(first.Checkpoint, s.generation.Plan().GetBase()):
		return nil, nil
	case !bytes.Equal(first.Checkpoint.Generation, s.generation.ID()):
		return nil, errors.New("its snapshot is of another generation")
	}
	return kind.check(ctx, source, first)
}

// fill stores a snapshot in an empty database.
func (s *restoration) fill(db *statedb.DB, at *wire.Checkpoint, checked []*wire.BootstrapState, next func() (*wire.SnapshotPart, error)) error {
	// The folder stays as intact as it was, since its votes are all at heights that the snapshot has decided. It has none of a generation that it goes back to.
	intactIn, err := s.Replica.DB.Value(intactKey)
	if len(s.generation) < len(s.Replica.Generation()) {
		intactIn = []byte(noGeneration)
	}
	if err == nil {
		err = db.Put(intactKey, intactIn)
	}
	if reminder := s.reminder.Load(); err == nil && reminder != nil {
		err = db.Put(s.inGeneration(reminderKey), wire.Encode(reminder))
	}
	if err == nil {
		err = replica.CopyBase(s.Replica.DB, db)
	}
	if err == nil && len(s.generation) > 0 {
		err = consensus.BeginGeneration(db, s.generation)
	}
	if err != nil {
		return err
	}
	if len(checked) == 0 {
		return replica.Restore(db, at, next)
	}
	// The state of consensus is true, but the last block that came with it may be a liar's. Plant checks that.
	for _, bootstrapState := range checked {
		err = consensus.Plant(db, at, bootstrapState)
		if err != nil {
			continue
		}
		if err := replica.Restore(db, at, next); err != nil {
			return err
		}
		return checkTurns(db, at, bootstrapState)
	}
	return err
}

// checkTurns needs the restored state, which alone says when each member was replaced.
func checkTurns(db *statedb.DB, at *wire.Checkpoint, bootstrapState *wire.BootstrapState) error {
	roster, err := ledger.NewView(at, merkletree.New(db)).Roster()
	if err != nil {
		return err
	}
	return consensus.CheckTurns(roster, bootstrapState)
}

// isCertified reports whether f+1 present members have signed a snapshot's checkpoint. A quorum of any
// roster would not do, since the keys of a retired one may have leaked.
func (r *Recovery) isCertified(first *wire.SnapshotPart) bool {
	return bytes.Equal(first.Checkpoint.GetConsortium(), r.Membership.Trust().ID) && isSignedByAnHonest(r.roster(), first)
}

func isSignedByAnHonest(roster *wire.Roster, first *wire.SnapshotPart) bool {
	members, signers := roster.Members, 0
	if len(first.Endorsements) > identity.MaxMembers {
		return false
	}
	for _, member := range members {
		i := slices.IndexFunc(first.Endorsements, func(e *wire.Endorsement) bool { return e.GetMember() == member.Id })
		if i >= 0 && checkpoint.SignedBy(member, first.Checkpoint, first.Endorsements[i].Signature) {
			signers++
		}
	}
	return signers > identity.Faulty(len(members))
}

// certifiedBootstrapState returns what consensus needs to start at a certified checkpoint, from the one member that gave that.
func (s *restoration) certifiedBootstrapState(ctx context.Context, source mesh.Source, first *wire.SnapshotPart) ([]*wire.BootstrapState, error) {
	if !s.isCertified(first) {
		return nil, errors.New("too few present members have signed its checkpoint")
	}
	ctx, cancel := context.WithTimeout(ctx, partTimeout/2)
	defer cancel()
	answer, err := source.GetBootstrapState(ctx, &wire.Moment{Height: first.Checkpoint.Height})
	if err != nil {
		return nil, err
	}
	return []*wire.BootstrapState{answer}, consensus.CheckBootstrapState(s.Membership.Trust(), s.generation, first.Checkpoint, answer)
}

// agreedBootstrapStates returns what consensus needs to start at a checkpoint, once f+1 present members give that
// checkpoint and the same state of consensus.
func (r *Recovery) agreedBootstrapStates(ctx context.Context, _ mesh.Source, first *wire.SnapshotPart) ([]*wire.BootstrapState, error) {
	at := first.Checkpoint
	ctx, cancel := context.WithTimeout(ctx, partTimeout/2)
	defer cancel()
	stateOf := func(answer *wire.BootstrapState) string { return string(answer.State) }
	agreed, err := link.Gather(ctx, r.sources(), r.faulty()+1, stateOf, func(ctx context.Context, source mesh.Source) (*wire.BootstrapState, error) {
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
