package blobs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// A consortium is four keepers on one test ledger, who reach each other by calls in place of links.
type consortium struct {
	*lt.Consortium
	keepers []*testKeeper
	mu      sync.Mutex // the test ledger is for one goroutine
}

type testKeeper struct {
	*Keeper
	wireconnect.RecoveryServiceClient // nil: only the methods below are called

	c       *consortium
	id      uint32
	catchUp func()
	fetches atomic.Int64
	verdict atomic.Pointer[error]

	cannotShare, lies bool
}

func newConsortium(t *testing.T, ledger *lt.Consortium) *consortium {
	c := &consortium{Consortium: ledger}
	for _, id := range c.Everyone() {
		k := &testKeeper{c: c, id: id}
		config := Config{Dir: t.TempDir(), Peers: k, Log: slog.New(slog.DiscardHandler), Replicated: func(err error) { k.verdict.Store(&err) }}
		config.Replica, k.catchUp = membertest.Replica(t, ledger, id)
		config.RemakeShare = k.RemakeShare
		k.Keeper = lt.Must(Open(t.Context(), config))
		t.Cleanup(func() { k.Close() })
		c.keepers = append(c.keepers, k)
	}
	return c
}

// scored returns a consortium with so many published tallies. Member 0 holds nothing, and the others every model and report.
func scored(t *testing.T, tallies int) *consortium {
	l := lt.New(4)
	l.Launch(l.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	c := newConsortium(t, l)
	for range tallies {
		c.score()
	}
	return c
}

func (c *consortium) score() *wire.Tally {
	model := fmt.Sprint("model ", c.At.Height)
	t := c.Tally(c.Score("ada", "sepsis", model))
	for _, k := range c.keepers {
		k.catchUp()
		if k.id == 0 {
			continue
		}
		lt.Must(0, k.PutModel([]byte(model)))
		for _, hash := range t.Seal.Reports {
			lt.Must(0, k.PutEvidence(t.Id, c.Blobs[string(hash)]))
		}
	}
	return t
}

func (k *testKeeper) Sources(*wire.Roster) (sources []mesh.Source) {
	for _, peer := range k.c.keepers {
		if peer != k {
			sources = append(sources, mesh.Source{ID: peer.id, RecoveryServiceClient: peer})
		}
	}
	return sources
}

func (k *testKeeper) fetch(ref Ref) ([]byte, error) {
	k.fetches.Add(1)
	for _, peer := range k.c.keepers {
		if blob, err := peer.Held(ref); err == nil {
			return blob, nil
		}
	}
	return nil, errors.New("no peer has it")
}

func (k *testKeeper) FetchModel(_ context.Context, hash []byte, _ []uint32) ([]byte, error) {
	return k.fetch(Model(hash))
}

func (*testKeeper) Line() *link.Line { return link.NewLine() }

func (k *testKeeper) PullModel(_ context.Context, hash []byte, _ int, _ func() []uint32, to io.WriterAt) error {
	model, err := k.fetch(Model(hash))
	if err == nil {
		_, err = to.WriteAt(model, 0)
	}
	return err
}

func (k *testKeeper) FetchEvidence(_ context.Context, tallyID []byte, hashes [][]byte, _ []uint32, keep func(...[]byte) error) (failure error) {
	for _, hash := range hashes {
		blob, err := k.fetch(Evidence(tallyID, hash))
		if err == nil {
			err = keep(blob)
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

func (k *testKeeper) GetShares(_ context.Context, n *wire.Number) (*wire.ShareSet, error) {
	k.c.mu.Lock()
	defer k.c.mu.Unlock()
	if k.lies {
		sum := k.c.Sum(n.Tally)
		return &wire.ShareSet{Sum: sum.Bytes(), Shares: []*wire.Signed{k.c.Share(n.Tally, 0, sum), k.c.FalseShare(n.Tally, 1, sum), k.c.Share(n.Tally, 2, sum)}}, nil
	}
	set, err := k.HeldShares(k.c.Tally(n.Tally))
	if errors.Is(err, ErrMissing) {
		return nil, denial
	}
	return set, err
}

func (k *testKeeper) RemakeShare(ctx context.Context, n *wire.Number) (*wire.RemadeShare, error) {
	k.c.mu.Lock()
	defer k.c.mu.Unlock()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	share, sum := k.c.Share, k.c.Sum(n.Tally)
	switch {
	case k.cannotShare:
		return nil, errors.New("it has no key share")
	case k.lies:
		share = k.c.FalseShare
	}
	return &wire.RemadeShare{Share: share(n.Tally, k.id, sum), Sum: sum.Bytes()}, nil
}

// awaitCalls waits for any peer that is still making a share which its caller has done without. Later ones find
// that their call has ended, so the test may then change the ledger again.
func (c *consortium) awaitCalls() {
	c.mu.Lock()
	defer c.mu.Unlock()
}

func (k *testKeeper) Shares(ctx context.Context, t *wire.Tally) (*wire.ShareSet, error) {
	defer k.c.awaitCalls()
	return k.Keeper.Shares(ctx, t)
}

// repairOnce runs the repair loop as a start does, until no scrub is under way, and returns its verdict.
func (k *testKeeper) repairOnce(t *testing.T) error {
	r := k.newRepairer(func(uint64) bool { return false })
	for first := true; first || r.Unscrubbed > 0; first = false {
		lt.Must(0, r.step(t.Context()))
		k.c.awaitCalls()
	}
	return *k.verdict.Load()
}

func (k *testKeeper) restart(t *testing.T) {
	k.Close()
	k.Keeper = lt.Must(Open(t.Context(), k.Config))
	k.fetches.Store(0)
}

func (k *testKeeper) packOf(t *wire.Tally) string {
	return filepath.Join(k.Dir, "evidence", fmt.Sprintf("%x", t.Id))
}

func TestASetOfSharesThatTheLedgerDoesNotNameServes(t *testing.T) {
	c := scored(t, 1)
	tally, sum := c.Tally(1), c.Sum(1)
	other := &wire.ShareSet{Sum: sum.Bytes()}
	for _, k := range c.keepers {
		k.cannotShare = true
		if k.id > 0 {
			other.Shares = append(other.Shares, c.Share(1, k.id, sum))
		}
	}
	lt.Must(0, c.keepers[3].PutEvidence(tally.Id, wire.Encode(other)))
	c.keepers[1].lies = true

	got, err := c.keepers[0].Shares(t.Context(), tally)
	if err != nil || !slices.Equal(wire.Encode(got), wire.Encode(other)) {
		t.Errorf("it has no set, or the liar's: %v", err)
	}
}

func TestLostSharesAreMadeAgainDespiteALiar(t *testing.T) {
	c := scored(t, 1)
	c.keepers[1].lies, c.keepers[2].cannotShare = true, true
	k := c.keepers[0]
	if _, err := k.Shares(t.Context(), c.Tally(1)); err == nil || *k.verdict.Load() == nil {
		t.Fatal("two good shares made a set, or the loss went unreported")
	}
	c.keepers[2].cannotShare = false
	set, err := k.Shares(t.Context(), c.Tally(1))
	if err == nil {
		err = k.checkShares(c.Tally(1), set)
	}
	if err != nil {
		t.Error(err)
	}
}

func TestRepairFillsAnEmptyDiskAndSaysWhatNobodyHas(t *testing.T) {
	c := scored(t, 3)
	k := c.keepers[0]
	lost := lt.Must(os.ReadFile(c.keepers[1].packOf(c.Tally(2))))
	for _, peer := range c.keepers[1:] {
		lt.Must(0, os.Remove(peer.packOf(c.Tally(2))))
	}
	if err := k.repairOnce(t); err == nil || !k.holdsTally(1) || k.holdsTally(2) || !k.holdsTally(3) {
		t.Fatalf("with the reports of tally 2 lost, its verdict is %v", err)
	}
	lt.Must(0, os.WriteFile(c.keepers[1].packOf(c.Tally(2)), lost, 0o600))
	k.restart(t)
	if err := k.repairOnce(t); err != nil || !k.holdsTally(2) {
		t.Errorf("once a peer has them again, its verdict is %v", err)
	}
}

func TestAStartReadsOnlyTheNewestBlobsAndAScrubAllOfThem(t *testing.T) {
	l := membertest.Backlog(sampledAtStart + 10)
	c := newConsortium(t, l)
	k := c.keepers[0]
	for i := range sampledAtStart + 10 {
		lt.Must(0, c.keepers[1].PutModel(fmt.Append(nil, i)))
	}
	lt.Must(0, k.repairOnce(t))
	setProgress := func(change func(*progress)) {
		r := k.newRepairer(nil)
		r.backlog = backlog{} // as if the tallies had been published
		change(&r.progress)
		lt.Must(0, r.save())
		k.restart(t)
	}
	lose := func(model string) {
		lt.Must(0, os.Remove(filepath.Join(k.Dir, "models", fmt.Sprintf("%x", wire.Hash([]byte(model))))))
	}
	expect := func(what string, fetches int64) {
		t.Helper()
		if err := k.repairOnce(t); err != nil || k.fetches.Load() != fetches {
			t.Errorf("%s: it fetched %d blobs, not %d, and its verdict is %v", what, k.fetches.Load(), fetches, err)
		}
	}

	lose("0")
	setProgress(func(*progress) {})
	expect("a start, with an old blob lost", 0)

	setProgress(func(p *progress) { p.Unscrubbed, p.NextScrub = stepTallies, time.Time{} })
	expect("a start in the middle of a scrub", 1)

	setProgress(func(*progress) {})
	lose("0")
	lose("200")
	expect("a start, with a recent blob lost too", 2)

	// X193: the last scrub ended while the clock was a year ahead.
	setProgress(func(p *progress) { p.NextScrub = time.Now().AddDate(1, 0, 0) })
	r := k.newRepairer(nil)
	lt.Must(0, r.follow())
	if r.Unscrubbed == 0 {
		t.Error("no scrub has begun, and the next is a year off")
	}
}

func TestADamagedBlobIsFetchedOnceForAllWhoAsk(t *testing.T) {
	c := scored(t, 1)
	k, tally := c.keepers[1], c.Tally(1)
	pack := lt.Must(os.ReadFile(k.packOf(tally)))
	pack[100] ^= 1
	lt.Must(0, os.WriteFile(k.packOf(tally), pack, 0o600))

	ref := Evidence(tally.Id, tally.Seal.Reports[0])
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			if blob, err := k.Get(t.Context(), ref); err != nil || !slices.Equal(wire.Hash(blob), tally.Seal.Reports[0]) {
				t.Errorf("it gave no report, or a damaged one: %v", err)
			}
		})
	}
	callers.Wait()
	if k.fetches.Load() != 1 || !k.Holds(ref) {
		t.Errorf("it fetched the report %d times", k.fetches.Load())
	}
}

func TestARebuildFetchesWhatThisMemberVouchedFor(t *testing.T) {
	c := scored(t, 2)
	open := c.Save("ada", "sepsis", "open")
	own, others := c.Keep(open, 0, c.Report(open, 0)), c.Keep(open, 1, c.Report(open, 1))
	offer := &wire.OfferRef{Submission: c.Submission("ada", "sepsis", "offered", ledger.Day(c.At.TimeMs))}
	c.Accept(c.Vouch(0, &wire.Vouch{Reports: []*wire.ReportRef{own}, Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs}), c.Vouch(1, &wire.Vouch{Reports: []*wire.ReportRef{others}}))
	id, k, peer := c.Tally(open).Id, c.keepers[0], c.keepers[1]
	k.catchUp()
	lt.Must(0, peer.PutEvidence(id, c.Blobs[string(own.Hash)], c.Blobs[string(others.Hash)]))
	lt.Must(0, peer.PutModel([]byte("offered")))

	rebuild := k.NewRebuild()
	for _, want := range []string{"2 held, 1 missing", "3 held, 0 missing"} {
		held, missing, err := rebuild.Pass(t.Context())
		c.awaitCalls()
		if got := fmt.Sprintf("%d held, %d missing", held, missing); err != nil || got != want {
			t.Fatalf("%s, and not %s: %v", got, want, err)
		}
		lt.Must(0, peer.PutModel([]byte("open")))
	}
	if !k.Holds(Evidence(id, own.Hash)) || k.Holds(Evidence(id, others.Hash)) || !k.Holds(Model(wire.Hash([]byte("offered")))) {
		t.Error("it lacks what it vouched for, or stored a report on another member's word alone")
	}
}
