package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/version/datafolder"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// signatureFile holds the plan of an upgrade that this member has signed by itself.
var signatureFile = fmt.Sprint("upgrade-", version.Rules)

var errUpgraded = fmt.Errorf("the ledger is at the base of its upgrade; %w", ErrStartAgain)

// An oldLedger is what a member needs to know of a ledger under earlier rules. It never changes.
type oldLedger struct {
	standing  *wire.Standing
	certified uint64 // the height of its newest certificate
	changing  bool   // a change of members lacks only its last signatures
	unfit     error  // why its state cannot be migrated, or nil
}

// NeedsUpgrade reports whether a database is under earlier rules, and not yet at their base.
func NeedsUpgrade(db *statedb.DB, trust *identity.Trust) (bool, error) {
	_, stored, err := db.Head()
	if stored == nil {
		return err == nil && trust.Genesis.Rules < version.Rules, err
	}
	head, err := wire.Decode[wire.Checkpoint](stored)
	if err != nil || !ledger.IsOld(head) {
		return false, err
	}
	generation, err := replica.GenerationIn(db)
	return err == nil && generation.UpToUpgrade() == nil, err
}

// openCopy opens a copy of a folder's ledger where a snapshot is built, since opening the ledger itself would change its files.
// The two share the tables, which never change. A folder that has no ledger gives an empty one.
func openCopy(dir string) (_ *statedb.DB, existed bool, _ error) {
	if err := adoptRestored(dir); err != nil {
		return nil, false, err
	}
	files, err := os.ReadDir(StateDir(dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	to := filepath.Join(dir, restoringDir, stateDir)
	for _, file := range files {
		duplicate := vfs.Copy
		if strings.HasSuffix(file.Name(), ".sst") {
			duplicate = vfs.LinkOrCopy
		}
		if err := errors.Join(os.MkdirAll(to, 0o700), duplicate(vfs.Default, filepath.Join(StateDir(dir), file.Name()), filepath.Join(to, file.Name()))); err != nil {
			return nil, false, err
		}
	}
	db, err := statedb.OpenCopy(to, StateDir(dir))
	if err != nil {
		return nil, false, fmt.Errorf("reading a copy of %s: %w", StateDir(dir), err)
	}
	if err := enterNextGeneration(db); err != nil {
		return nil, false, errors.Join(err, closeAndWait(db))
	}
	return db, len(files) > 0, nil
}

func closeAndWait(db *statedb.DB) error {
	defer db.Wait()
	return db.Close()
}

// readOldLedger returns nil if the ledger needs no upgrade.
func readOldLedger(c UpgradeConfig) (_ *oldLedger, err error) {
	defer func() { err = errors.Join(err, os.RemoveAll(filepath.Join(c.Dir, restoringDir))) }()
	db, existed, err := openCopy(c.Dir)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, closeAndWait(db)) }()
	if needed, err := NeedsUpgrade(db, c.Trust); !needed {
		return nil, err
	}
	r := new(Recovery)
	r.Signer, err = consensus.OpenSigner(db, c.Key, c.Trust)
	if err != nil {
		return nil, err
	}
	r.Signer.Consult(c.Witness)
	r.Replica, err = replica.Open(replica.Config{DB: db, Key: c.Key, Trust: c.Trust, Peers: unheard{}})
	if err != nil {
		return nil, err
	}
	defer r.Replica.Close()
	intactIn, noValue := db.Value(intactKey)
	directory, noDirectory := replica.Get(r.Replica, (*ledger.View).Directory)
	if err := errors.Join(noValue, noDirectory, r.recallProofs()); err != nil {
		return nil, err
	}
	generation, members, head := r.Replica.Generation(), r.Replica.Membership(), r.Replica.Head()
	// Once a quorum has signed there is no way back, so the migration is tried first.
	_, unfit := ledger.Apply(db, head, &wire.Block{Height: head.Height + 1, TimeMs: head.TimeMs, Recovered: true})
	return &oldLedger{
		standing: &wire.Standing{
			Head: head, Recoveries: generation, Handovers: members.Handovers, Challenges: uint32(len(directory.GetChallenges())),
			Decided: max(r.Replica.MayHaveSigned(), r.remindedOf(), r.Signer.Witnessed()),
			Intact:  existed && original.Is(c.Dir) && bytes.Equal(intactIn, generation.ID()) && !db.LostWrites() && !r.Signer.IsBehindWitness() && !r.isForked(),
		},
		certified: r.Replica.Certificate().GetCheckpoint().GetHeight(),
		changing:  members.Reconfiguration.GetReady(),
		unfit:     unfit,
	}, nil
}

// unheard takes the words of a replica that only reads.
type unheard struct{}

func (unheard) Broadcast(*wire.GossipMessage)    {}
func (unheard) Send(uint32, *wire.GossipMessage) {}

// shutOutEarlierPrograms must come before any signature is shown, which says that this member will run no further block of theirs.
func (u *Upgrade) shutOutEarlierPrograms() error {
	return datafolder.Mark(u.Dir, version.MemberData)
}

// storedSignature returns nil for a folder that is a copy, since it cannot answer for what its member has done since.
func (u *Upgrade) storedSignature() (*wire.Standing, error) {
	stored, err := os.ReadFile(filepath.Join(u.Dir, signatureFile))
	if errors.Is(err, fs.ErrNotExist) || !u.standing.Intact {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return wire.Decode[wire.Standing](stored)
}

// enter builds the ledger at a generation's base, from this member's own or from a peer's. It returns what it waits for, or why the start ends.
func (u *Upgrade) enter(ctx context.Context, next checkpoint.Generation) (waiting, _ error) {
	own, base := u.standing, next.Plan().Base
	if !next.Follows(own.Recoveries) || own.Head.Height > base.Height+1 || u.certified > base.Height {
		return nil, fmt.Errorf("the members hold different histories: a quorum has upgraded the ledger from block %d, and given up blocks that this member holds. "+
			"Its data folder, at height %d, is kept as it is: move that aside, and start this member on an empty one; %s", base.Height, own.Head.Height, seeTheGuide)
	}
	if err := u.shutOutEarlierPrograms(); err != nil {
		return nil, err
	}
	if proto.Equal(own.Head, base) {
		db, _, err := openCopy(u.Dir)
		if err != nil {
			return nil, err
		}
		return nil, u.finish(db, next)
	}
	u.Log.Info("fetching the base of the upgrade", "height", own.Head.Height, "base", base.Height)
	sources, p := u.Peers.Sources(u.Known().Latest()), &pace{faulty: identity.Faulty(len(u.Known().Latest().Members))}
	for source := range p.inTurn(sources) {
		if err := os.RemoveAll(filepath.Join(u.Dir, restoringDir)); err != nil {
			return nil, err
		}
		db, err := u.fetchBase(ctx, source, base, p.judgeOf(ctx, sources, source, func(ctx context.Context, other mesh.Source) {
			_, _ = other.GetBase(ctx, &wire.BaseRequest{Part: 1})
		}))
		if err == nil {
			return nil, u.finish(db, next)
		}
		u.Log.Debug("a member gave no base", "member", source.ID, "error", err)
	}
	return errors.New("no member has given the base yet; start those that held it"), nil
}

// fetchBase returns a new database with the base's state. All of it comes from one member, since a record that is left out shows only at the end.
func (u *Upgrade) fetchBase(ctx context.Context, source mesh.Source, base *wire.Checkpoint, isOutpaced func(rate float64) bool) (*statedb.DB, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The first part is small, so a paused peer is soon passed over.
	brief, stop := context.WithTimeout(ctx, partTimeout/5)
	defer stop()
	if _, err := source.GetBase(brief, new(wire.BaseRequest)); err != nil {
		return nil, err
	}
	db, err := statedb.Open(filepath.Join(u.Dir, restoringDir, stateDir))
	if err != nil {
		return nil, err
	}
	var part uint32
	err = replica.Restore(db, base, earning(isOutpaced, cancel, func() (*wire.SnapshotPart, error) {
		part++
		return source.GetBase(ctx, &wire.BaseRequest{Part: part})
	}))
	if err == nil && base.TimeMs-u.standing.Head.TimeMs > longAbsence.Milliseconds() {
		err = beginRebuild(u.Dir)
	}
	if err != nil {
		return nil, errors.Join(err, closeAndWait(db))
	}
	return db, nil
}

// finish closes a database that is at the base, and leaves it for the next start.
// A folder that was intact stays so, since it has cast no vote in the new generation.
func (u *Upgrade) finish(db *statedb.DB, next checkpoint.Generation) error {
	intactIn := []byte(noGeneration)
	if u.standing.Intact {
		intactIn = next.ID()
	}
	r, err := replica.Open(replica.Config{DB: db, Key: u.Key, Trust: u.Trust, Peers: unheard{}}) // which stores the genesis, if that is the base
	if err == nil {
		r.Close()
		err = replica.KeepBase(db, next.Plan().Base)
	}
	if err == nil {
		err = errors.Join(db.Put(intactKey, intactIn), consensus.BeginGeneration(db, next))
	}
	if err := errors.Join(err, closeAndWait(db)); err != nil {
		return err
	}
	if err := markRestored(u.Dir); err != nil {
		return err
	}
	return errUpgraded
}
