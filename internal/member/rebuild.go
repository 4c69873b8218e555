package member

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// rebuildFile is there from when a member finds its disk old or empty until it may vote again.
	rebuildFile = "rebuilding"
	// recentTallies is how many a member fetches before it votes, beside the open ones: a day's worth at a deadline.
	recentTallies = 5000
	// longAbsence makes a disk count as old though no peer recalls a later vote: they may all have restarted.
	longAbsence = 10 * time.Minute

	// Tallies are fetched several at once, each from all peers: up to so many, and about so many reports in all.
	rebuildTallies = 32
	rebuildReports = 2048
	// rebuildPatience is how long a member waits for a block or a tally's blobs, while none comes.
	rebuildPatience = 10 * time.Second
	// rebuildPasses bounds the chase after tallies that were saved during the pass before.
	rebuildPasses = 4
)

// beginRebuild records that the disk is old or empty. The next start could no longer tell.
func (m *member) beginRebuild() error {
	if m.mustRebuild() {
		return nil
	}
	return durable.WriteFile(m.path(rebuildFile), nil, 0o600)
}

func (m *member) mustRebuild() bool {
	_, err := os.Stat(m.path(rebuildFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// rebuild returns once this member has the ledger up to a decided height, and the blobs of its open and
// recent tallies. The ledger may be waiting for its vote, so nothing here needs a new block, and it goes
// on without the blobs that no member gives.
func (m *member) rebuild(decided uint64) error {
	m.log.Info("fetching the ledger and its recent blobs; this member neither votes nor answers until it has them")
	began := time.Now()
	m.awaitHeight(decided)
	stock := &stock{held: map[uint64]bool{}, columns: map[string]bool{}}
	for pass := range rebuildPasses {
		passBegan, had := time.Now(), len(stock.held)
		if err := m.refetch(stock); err != nil {
			return err
		}
		if stock.missing == 0 && time.Since(passBegan) < time.Second || pass > 0 && len(stock.held) == had {
			break
		}
		// A member that was cut off must not take that for a sign that nobody has a blob.
		if stock.missing > 0 {
			if _, err := m.askPeers(); err != nil {
				return err
			}
		}
	}
	if stock.missing > 0 {
		m.log.Warn("no member gave some recent blobs; going on without them, and asking again in the background", "tallies", stock.missing)
	}
	m.log.Info("the recent blobs are back", "tallies", len(stock.held), "took", time.Since(began).Round(time.Millisecond))
	return os.Remove(m.path(rebuildFile)) // if a crash brings it back, the next start only reads them again
}

// awaitHeight waits for as long as blocks come, until this member has caught up.
func (m *member) awaitHeight(decided uint64) {
	for {
		advanced := m.replica.Advanced()
		if m.replica.Head().Height >= decided && m.replica.Behind() <= fetchLag {
			return
		}
		select {
		case <-advanced:
		case <-time.After(rebuildPatience):
			if _, err := m.askPeers(); err != nil || !closed(advanced) && !m.fetchBlocks(m.life) {
				return
			}
		case <-m.life.Done():
			return
		}
	}
}

// stock is how far a rebuild has come.
type stock struct {
	mu      sync.Mutex
	held    map[uint64]bool // tallies whose blobs were all fetched; it is true if no more can come
	missing int             // how many tallies lacked one in the last pass

	columns map[string]bool // by hash; one fetch owns it
}

// refetch makes one pass over what a rebuild needs, and ends it early once nothing more is coming.
func (m *member) refetch(s *stock) error {
	agenda, err := read(m.replica, (*ledger.View).Agenda)
	if err != nil {
		return err
	}
	directory, err := read(m.replica, (*ledger.View).Directory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(m.life)
	defer cancel()
	stall := time.AfterFunc(rebuildPatience, cancel)
	defer stall.Stop()

	var fetches errgroup.Group
	fetches.SetLimit(min(2+rebuildReports/(1+len(directory.Hospitals)), rebuildTallies))
	wanted := slices.DeleteFunc(neededFirst(agenda), func(number uint64) bool { return s.held[number] })
	s.missing = len(wanted)
	fetches.Go(func() error { return m.completeColumns(ctx, s.columns) })
	for _, offer := range agenda.Offers {
		fetches.Go(func() error { return m.refetchOffer(ctx, offer) })
	}
	for _, number := range wanted {
		fetches.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			final, err := m.complete(ctx, number)
			if err == nil && !final {
				err = m.completeOpen(ctx, number)
			}
			if err == nil {
				stall.Reset(rebuildPatience)
				s.add(number, final)
			}
			return err
		})
	}
	_ = fetches.Wait() // the stock shows what is missing
	return m.life.Err()
}

func (s *stock) add(number uint64, final bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held[number] = final
	s.missing--
	uncheckedGauge.Set(float64(s.missing))
}

// neededFirst returns the open and the recent tallies, newest first.
func neededFirst(agenda *wire.Agenda) []uint64 {
	numbers := slices.Concat(agenda.Collecting, agenda.Decrypting)
	for back := range min(agenda.Tallies, recentTallies) {
		numbers = append(numbers, agenda.Tallies-back)
	}
	slices.Sort(numbers)
	slices.Reverse(numbers)
	return slices.Compact(numbers)
}

// refetchOffer fetches a model that is not saved yet, if this member's word for it is on the ledger.
func (m *member) refetchOffer(ctx context.Context, offer *wire.Offer) error {
	submission, err := wire.Decode[wire.Submission](offer.Submission.GetPayload())
	if err != nil || !slices.Contains(offer.Vouchers, m.replica.Self()) {
		return err
	}
	file, err := m.findModel(ctx, submission.Model, offer.Vouchers)
	if err != nil {
		return err
	}
	return m.keepOffered(submission, file)
}

// completeOpen fetches the reports of an unpublished tally that count, or that this member has vouched for.
func (m *member) completeOpen(ctx context.Context, number uint64) error {
	var (
		t        *wire.Tally
		progress *wire.Progress
	)
	err := m.replica.Read(func(v *ledger.View) (err error) {
		if t, err = v.Tally(number); err == nil {
			progress, err = v.Progress(number)
		}
		return err
	})
	if err != nil {
		return err
	}
	hashes := slices.Clone(t.Seal.GetReports())
	for _, c := range progress.Candidates {
		if c.Counted || slices.Contains(c.Vouchers, m.replica.Self()) {
			hashes = append(hashes, c.Hash)
		}
	}
	return m.repairReports(ctx, t, hashes)
}
