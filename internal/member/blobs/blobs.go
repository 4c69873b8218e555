// Package blobs keeps the bulk bytes that the ledger names by hash: models, reports, and sets of
// decryption shares.
//
// A [Keeper] stores what this member has checked, and fetches from its peers whatever the ledger
// names and the disk lacks. There is one way to fetch a blob, [Keeper.Find], and one loop that
// looks for missing and damaged ones, [Keeper.Repair]. Package packs is the format on disk.
// [Keeper.KeepArchive] moves the evidence of closed challenges to cheaper storage, where every read still finds it.
//
// The keeper checks hashes, and no proofs except those of a set of shares that it fetches.
// Whoever vouches for a blob must check it first, and must wait for the call that stores it.
package blobs

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs/packs"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// parallelFetches bounds the blobs that one call asks its peers for at once.
const parallelFetches = 64

var steps = monitor.NewSteps("member")

// Hash is the SHA-256 of a blob.
type Hash = packs.Hash

// ErrMissing means that a blob is absent from this member's disk, or damaged.
var ErrMissing = packs.ErrMissing

// A Ref says where a blob belongs, and what its hash is.
type Ref struct {
	model      bool // models are stored apart, since only members and enrolled hospitals may read them
	pack, hash Hash
}

// Model refers to a submitted model. Like the other two kinds, it panics on a hash of the wrong length.
func Model(hash []byte) Ref { return Ref{model: true, pack: Hash(hash), hash: Hash(hash)} }

// Evidence refers to a report, a set of shares or a false share. A tally's are stored together.
func Evidence(tallyID, hash []byte) Ref { return Ref{pack: Hash(tallyID), hash: Hash(hash)} }

// Peers is the links to the other members.
type Peers interface {
	// Sources returns the peers that are on a roster.
	Sources(*wire.Roster) []mesh.Source
	// These fetch a blob from any peer, asking the likely holders first, and check its hash.
	FetchModel(ctx context.Context, hash []byte, holders []uint32) ([]byte, error)
	FetchEvidence(ctx context.Context, tallyID, hash []byte, holders []uint32) ([]byte, error)
}

// Config is what a keeper needs.
type Config struct {
	Dir     string // the member's data folder
	Archive string // a folder of this member's alone for the evidence of closed challenges, or empty
	Replica *replica.Replica
	Peers   Peers
	Log     *slog.Logger
	// RemakeShare makes this member's own share of a published tally again.
	RemakeShare func(context.Context, *wire.Number) (*wire.RemadeShare, error)
	// Fail is called if the disk fails. The member must then stop, since it can no longer vouch.
	Fail func(error)
	// Replicated is told why this member does not hold every blob, or nil once it does.
	Replicated func(error)
}

// Keeper is safe for concurrent use.
type Keeper struct {
	Config
	life context.Context // of fetches that several callers share

	models   *packs.Store   // a pack for each model
	evidence *packs.Store   // a pack for each tally
	archive  *packs.Archive // nil if there is none

	dating   sync.RWMutex // read-locked to store a blob with a day, and locked to discard one
	fetching singleflight.Group
	backlog  backlog
}

// Open opens the stores in a data folder. Fetches that outlast their callers end with ctx.
func Open(ctx context.Context, c Config) (*Keeper, error) {
	k := &Keeper{Config: c, life: ctx}
	if c.Archive != "" {
		k.archive = packs.NewArchive(c.Archive)
	}
	var opening errgroup.Group // all at once, since each waits for the disk
	for name, store := range map[string]**packs.Store{"models": &k.models, "evidence": &k.evidence} {
		opening.Go(func() (err error) {
			*store, err = packs.Open(filepath.Join(c.Dir, name))
			return err
		})
	}
	if err := opening.Wait(); err != nil {
		k.Close()
		return nil, err
	}
	return k, nil
}

// Close waits for the calls under way, and releases the files.
func (k *Keeper) Close() {
	for _, store := range []*packs.Store{k.evidence, k.models} {
		if store != nil {
			store.Close()
		}
	}
}

func (k *Keeper) storeOf(ref Ref) *packs.Store {
	if ref.model {
		return k.models
	}
	return k.evidence
}

// Held returns a blob from this member's disk, or [ErrMissing].
func (k *Keeper) Held(ref Ref) ([]byte, error) {
	blob, err := k.storeOf(ref).Get(ref.pack, ref.hash)
	if volume := k.fallback(ref, err); volume != "" {
		return k.archive.Get(volume, ref.pack, ref.hash)
	}
	return blob, err
}

// Holds reports whether a blob was intact on this member's disk when it was last read or written.
func (k *Keeper) Holds(ref Ref) bool {
	if k.storeOf(ref).Has(ref.pack, ref.hash) {
		return true
	}
	volume := k.volumeOf(ref)
	if volume == "" {
		return false
	}
	_, err := k.archive.Check(volume, ref.pack, ref.hash)
	return err == nil
}

// Find returns a blob from this member's disk, or else from a peer, starting with the likely holders.
// It stores nothing, so it is safe for a hash that may have come from a liar.
func (k *Keeper) Find(ctx context.Context, ref Ref, holders ...uint32) ([]byte, error) {
	blob, err := k.Held(ref)
	switch {
	case !errors.Is(err, ErrMissing):
		return blob, err
	case ref.model:
		return k.Peers.FetchModel(ctx, ref.hash[:], holders)
	default:
		return k.Peers.FetchEvidence(ctx, ref.pack[:], ref.hash[:], holders)
	}
}

// Check is [Keeper.Held] for a blob that need not fit in memory. It returns only its size.
func (k *Keeper) Check(ref Ref) (int, error) {
	size, err := k.storeOf(ref).Check(ref.pack, ref.hash)
	if volume := k.fallback(ref, err); volume != "" {
		return k.archive.Check(volume, ref.pack, ref.hash)
	}
	return size, err
}

// Copy writes a blob that has just passed [Keeper.Check], and holds one small buffer meanwhile.
func (k *Keeper) Copy(w io.Writer, ref Ref) error {
	err := k.storeOf(ref).Copy(w, ref.pack, ref.hash)
	if volume := k.fallback(ref, err); volume != "" {
		_, err = k.archive.Copy(w, volume, ref.pack, ref.hash)
	}
	return err
}

// Get returns a blob that a quorum has vouched for, and leaves it on this member's disk.
func (k *Keeper) Get(ctx context.Context, ref Ref) ([]byte, error) {
	blob, err := k.Held(ref)
	if !errors.Is(err, ErrMissing) {
		return blob, err
	}
	if err := k.Keep(ctx, ref); err != nil {
		return nil, err
	}
	return k.Held(ref)
}

// Keep leaves blobs that a quorum has vouched for on this member's disk. Callers that
// ask for the same ones at the same time share one fetch.
func (k *Keeper) Keep(ctx context.Context, refs ...Ref) error {
	var name []byte
	for _, ref := range refs {
		name = append(append(name, ref.pack[:]...), ref.hash[:]...)
	}
	_, err := wait.Shared(ctx, &k.fetching, string(name), func() (struct{}, error) {
		err := k.keep(k.life, refs...)
		for _, ref := range refs {
			if err != nil && !k.Holds(ref) {
				k.noteMissing(want{blob: ref})
			}
		}
		return struct{}{}, err
	})
	return err
}

// ModelOf is [Keeper.Get] for the model of a tally.
func (k *Keeper) ModelOf(ctx context.Context, t *wire.Tally) ([]byte, error) {
	submission, err := ledger.SubmissionOf(t)
	if err != nil {
		return nil, err
	}
	return k.Get(ctx, Model(submission.Model))
}

// keep leaves blobs on the disk, or as many of them as any member gives, with one sync for each pack.
func (k *Keeper) keep(ctx context.Context, refs ...Ref) error {
	var (
		fetches errgroup.Group
		mu      sync.Mutex
		found   = map[Ref][][]byte{} // by pack
	)
	fetches.SetLimit(parallelFetches)
	for _, ref := range refs {
		if k.Holds(ref) {
			continue
		}
		fetches.Go(func() error {
			blob, err := k.Find(ctx, ref)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				pack := Ref{model: ref.model, pack: ref.pack}
				found[pack] = append(found[pack], blob)
			}
			return err
		})
	}
	err := fetches.Wait()
	for pack, blobs := range found {
		err = errors.Join(k.put(k.storeOf(pack), pack.pack[:], blobs...), err)
	}
	return err
}

// PutEvidence stores reports or shares of one tally, and returns once they are synced.
func (k *Keeper) PutEvidence(tallyID []byte, blobs ...[]byte) error {
	return k.put(k.evidence, tallyID, blobs...)
}

// PutModel stores the model of a submission that is already saved, and returns once it is synced.
func (k *Keeper) PutModel(file []byte) error { return k.put(k.models, wire.Hash(file), file) }

func (k *Keeper) put(store *packs.Store, pack []byte, blobs ...[]byte) error {
	defer steps.Time("store")()
	var items []packs.Item
	for _, blob := range blobs {
		items = append(items, packs.Item{Pack: Hash(pack), Data: blob})
	}
	err := store.Put(items...)
	if errors.Is(err, packs.ErrFailed) {
		k.Fail(err)
	}
	return err
}
