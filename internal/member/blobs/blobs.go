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
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/blobs/packs"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// pagesAtOnce bounds the pages of blobs that one call asks its peers for at once.
const pagesAtOnce = 4

// fetchedModelBytes bounds the ordinary models that a repair or a rebuild has asked for, and not yet stored.
const fetchedModelBytes = 4 * wire.LargeModelBytes

// openModels is more than the longest queue holds, so that a model is still open when its turn comes.
const openModels = 4096

// Folders are where in a data folder the models and the evidence are.
var Folders = []string{"models", "evidence"}

var steps = monitor.NewSteps("member")

// Hash is the SHA-256 of a blob.
type Hash = packs.Hash

// ErrMissing means that a blob is absent from this member's disk, or damaged.
var ErrMissing = packs.ErrMissing

// A Ref says where a blob belongs, and what its hash is.
type Ref struct {
	model       bool // models are stored apart, since only members and enrolled hospitals may read them
	pack, hash  Hash
	pulledBytes int // the size of a model that is pulled into a scratch file, and otherwise 0
}

// Model refers to a submitted model. Like the other two kinds, it panics on a hash of the wrong length.
func Model(hash []byte) Ref { return Ref{model: true, pack: Hash(hash), hash: Hash(hash)} }

// ModelIn is Model for the one that a submission names, which may be large.
func ModelIn(submission *wire.Submission) Ref {
	ref := Model(submission.Model)
	if submission.IsPulled() {
		ref.pulledBytes = int(submission.ModelBytes)
	}
	return ref
}

// IsLarge reports whether this is a large model.
func (r Ref) IsLarge() bool { return r.pulledBytes > wire.LargeModelBytes }

// Evidence refers to a report, a set of shares or a false share. A tally's are stored together.
func Evidence(tallyID, hash []byte) Ref { return Ref{pack: Hash(tallyID), hash: Hash(hash)} }

// Peers is the links to the other members.
type Peers interface {
	// Sources returns the peers that are on a roster.
	Sources(*wire.Roster) []mesh.Source
	// These fetch blobs from any peer, asking the likely holders first, and check their hashes. An error names its [link.Deniers].
	FetchModel(ctx context.Context, hash []byte, holders []uint32) ([]byte, error)
	FetchEvidence(ctx context.Context, tallyID []byte, hashes [][]byte, holders []uint32, keep func(...[]byte) error) error
	PullModel(ctx context.Context, hash []byte, size int, holders func() []uint32, to io.WriterAt) error
	// Line returns what those share.
	Line() *link.Line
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

	watch archiveWatch

	dating    sync.RWMutex // read-locked to store a blob with a day, and locked to discard one
	fetching  singleflight.Group
	pulls     pulls
	modelRoom *semaphore.Weighted // see fetchedModelBytes
	backlog   backlog
	fetched   atomic.Int64                // how often all that a tally lacked has come
	former    atomic.Pointer[wire.Roster] // nil except during [Keeper.TakeOver]
}

// Open opens the stores in a data folder. Fetches that outlast their callers end with ctx.
func Open(ctx context.Context, c Config) (*Keeper, error) {
	k := &Keeper{Config: c, life: ctx, modelRoom: semaphore.NewWeighted(fetchedModelBytes)}
	if c.Archive != "" {
		k.archive = packs.NewArchive(c.Archive)
		k.archive.Mounted, k.archive.Stopped = k.takeInventory, ctx.Done()
	}
	k.loadInventory()
	stores := []**packs.Store{&k.models, &k.evidence} // opened all at once, since each waits for the disk
	if err := wait.Each(stores, len(stores), func(i int, store **packs.Store) (err error) {
		*store, err = packs.Open(filepath.Join(c.Dir, Folders[i]))
		return err
	}); err != nil {
		k.Close()
		return nil, err
	}
	k.models.KeepOpen(openModels)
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

// lacking returns those of some blobs that the keeper does not hold. It looks once at each pack's index.
func (k *Keeper) lacking(refs []Ref) (lacked []Ref) {
	listed, held := map[Ref]bool{}, map[Ref]bool{}
	for _, ref := range refs {
		if pack := (Ref{model: ref.model, pack: ref.pack}); !listed[pack] {
			listed[pack] = true
			hashes, _ := k.storeOf(ref).Index(ref.pack) // after an error, Holds looks for each
			for _, pack.hash = range hashes {
				held[pack] = true
			}
		}
		if !held[ref] && !k.Holds(ref) {
			lacked = append(lacked, ref)
		}
	}
	return lacked
}

// Find returns a blob from this member's disk, or else from a peer, starting with the likely holders.
// It stores nothing, so it is safe for a hash that may have come from a liar.
func (k *Keeper) Find(ctx context.Context, ref Ref, holders ...uint32) ([]byte, error) {
	// An offer can name a large model that is held for another submission, and not say that it is large.
	if ref.model {
		if size, err := k.Check(ref); err == nil && size > link.MaxRequest {
			return nil, ErrOtherModel
		}
	}
	blob, err := k.Held(ref)
	switch {
	case !errors.Is(err, ErrMissing):
		return blob, err
	case ref.model:
		blob, err = k.Peers.FetchModel(ctx, ref.hash[:], holders)
	default:
		var found atomic.Value // a second peer's answer may come at any time
		err = k.Peers.FetchEvidence(ctx, ref.pack[:], [][]byte{ref.hash[:]}, holders, func(blobs ...[]byte) error {
			for _, blob := range blobs {
				found.Store(blob)
			}
			return nil
		})
		blob, _ = found.Load().([]byte)
	}
	return blob, k.judgeFetch(err)
}

// errUnanswered marks a fetch whose failure does not show that the blob is lost.
var errUnanswered = errors.New("too few members have said that they lack it")

// errNotAllAnswered marks one that a quorum lacks, while some other member may still have it.
var errNotAllAnswered = errors.New("not every member has said that it lacks it")

// doubtIn returns the mark on an error that says why its blob may yet come, or nil.
func doubtIn(err error) error {
	for _, doubt := range []error{errUnanswered, errNotAllAnswered} {
		if errors.Is(err, doubt) {
			return doubt
		}
	}
	return nil
}

// judgeFetch adds [errUnanswered] to the error of a fetch, unless those who lack the blob make a quorum with this member, and else [errNotAllAnswered] unless they are all.
// The rest cannot be waited for, since they may all be faulty. A peer that is not on the roster has vouched for nothing, so its word shows nothing.
func (k *Keeper) judgeFetch(err error) error {
	if err == nil {
		return nil
	}
	deniers := link.Deniers(err)
	mayHold := func(m *wire.Member) bool {
		return !slices.Contains(deniers, m.Id) && !bytes.Equal(m.Card.Key, k.Replica.Key.Public())
	}
	lacks := func(roster *wire.Roster) bool {
		return len(slices.DeleteFunc(slices.Clone(roster.Members), mayHold)) >= identity.Quorum(len(roster.Members))
	}
	switch roster, former := k.Replica.Roster(), k.former.Load(); {
	case !lacks(roster) || (former != nil && !lacks(former)):
		return fmt.Errorf("%w: %w", errUnanswered, err)
	case slices.ContainsFunc(roster.Members, mayHold):
		return fmt.Errorf("%w: %w", errNotAllAnswered, err)
	}
	return err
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

// Keep leaves a model, or blobs of one tally, that a quorum has vouched for on this member's disk. Callers that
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
	submission, err := form.SubmissionOf(t)
	if err != nil {
		return nil, err
	}
	return k.Get(ctx, ModelIn(submission))
}

// keep leaves a model on the disk, or as many of some blobs of one tally as any member gives. Those come in pages, and share one sync.
func (k *Keeper) keep(ctx context.Context, refs ...Ref) error {
	lacked := k.lacking(refs)
	switch {
	case len(lacked) == 0:
		return nil
	case lacked[0].pulledBytes > 0:
		return k.keepPulled(ctx, lacked[0], nil)
	case lacked[0].model:
		file, err := k.Find(ctx, lacked[0])
		if err != nil {
			return err
		}
		return k.PutModel(file)
	}
	var (
		id      = lacked[0].pack[:]
		errs    = make([]error, len(lacked))
		fetches errgroup.Group
	)
	fetches.SetLimit(pagesAtOnce)
	for rest := lists.Map(lacked, func(ref Ref) []byte { return ref.hash[:] }); len(rest) > 0; {
		page, err := rest[:min(len(rest), 1+k.Peers.Line().PageBytes(ctx)/usualBlobBytes, wire.EvidenceInAPage)], &errs[len(rest)-1]
		rest = rest[len(page):]
		fetches.Go(func() error {
			*err = k.judgeFetch(k.Peers.FetchEvidence(link.Resized(ctx, len(page)*usualBlobBytes), id, page, nil, func(blobs ...[]byte) error { return k.AppendEvidence(id, blobs...) }))
			return *err
		})
	}
	err := fetches.Wait()
	if len(k.lacking(lacked)) == 0 { // which syncs them
		k.fetched.Add(1)
		return nil
	}
	// One blob that is lost must not hide another that may yet come.
	if doubt := doubtIn(errors.Join(errs...)); doubt != nil {
		err = errs[slices.IndexFunc(errs, func(err error) bool { return errors.Is(err, doubt) })]
	}
	return cmp.Or(k.failOn(k.evidence.Err()), err, ErrMissing)
}

// PutEvidence stores reports or shares of one tally, and returns once they are synced.
func (k *Keeper) PutEvidence(tallyID []byte, blobs ...[]byte) error {
	return k.put(k.evidence, tallyID, blobs...)
}

// AppendEvidence is [Keeper.PutEvidence] without the sync, for reports that this member does not vouch for.
// If a crash loses them, they are sent again or repaired like any that it had never been sent.
func (k *Keeper) AppendEvidence(tallyID []byte, blobs ...[]byte) error {
	if len(blobs) == 0 {
		return nil // or a liar's word could make an empty pack
	}
	return k.failOn(k.evidence.Append(Hash(tallyID), blobs...))
}

// PutModel stores the model of a submission that is already saved, and returns once it is synced.
func (k *Keeper) PutModel(file []byte) error { return k.put(k.models, wire.Hash(file), file) }

func (k *Keeper) put(store *packs.Store, pack []byte, blobs ...[]byte) error {
	defer steps.Time("store")()
	if len(blobs) == 0 {
		return nil // as in AppendEvidence
	}
	return k.failOn(store.Put(Hash(pack), blobs...))
}

// failOn stops the member if err says that the disk has failed, and returns err.
func (k *Keeper) failOn(err error) error {
	if errors.Is(err, packs.ErrFailed) {
		k.Fail(err)
	}
	return err
}
