package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// scrubEvery is the pause between two readings of every blob.
const scrubEvery = 6 * time.Hour

// sweep fetches the blobs of new tallies that went by without this member.
func (m *member) sweep(ctx context.Context) {
	var (
		next    uint64
		waiting []uint64
	)
	for ok := true; ok; ok = sleep(ctx, 2*time.Second) {
		agenda, err := read(m.replica, (*ledger.View).Agenda)
		if err != nil {
			continue
		}
		if next == 0 { // older ones are for scrub
			next, waiting = agenda.Tallies+1, slices.Concat(agenda.Collecting, agenda.Decrypting)
		}
		for ; next <= agenda.Tallies; next++ {
			waiting = append(waiting, next)
		}
		waiting = slices.DeleteFunc(waiting, func(number uint64) bool {
			if ctx.Err() != nil || m.tallyStates.find(number) != nil {
				return false // a tally state means that the tally is still being worked on
			}
			published, err := m.complete(ctx, number)
			return published && err == nil
		})
	}
}

// scrub reads every blob that the ledger names, newest first, and fetches again what is missing or
// damaged. It runs at each start, which is how an empty disk gets its older blobs, and takes at most half a core.
func (m *member) scrub(ctx context.Context) {
	for failed := 0; ctx.Err() == nil; failed = 0 {
		each := func(count uint64, repair func(context.Context, uint64) error) {
			for number := count; number > 0 && ctx.Err() == nil; number-- {
				uncheckedGauge.Set(float64(number))
				began := time.Now()
				if err := repair(ctx, number); err != nil {
					failed++
				}
				sleep(ctx, min(time.Since(began), time.Second))
			}
		}
		directory, _ := read(m.replica, (*ledger.View).Directory)
		agenda, _ := read(m.replica, (*ledger.View).Agenda)
		each(directory.GetLies(), m.completeLie)
		if m.completeColumns(ctx, map[string]bool{}) != nil {
			failed++
		}
		each(agenda.GetTallies(), func(ctx context.Context, number uint64) error {
			_, err := m.complete(ctx, number)
			return err
		})
		if ctx.Err() != nil {
			return
		}
		if uncheckedGauge.Set(float64(failed)); failed > 0 {
			m.whole.note(&m.whole.blobs, errBlobsMissing)
			m.log.Warn("some blobs are missing here, and no member gave them", "tallies", failed)
			sleep(ctx, 10*time.Second)
		} else {
			m.whole.note(&m.whole.blobs, nil)
			sleep(ctx, scrubEvery)
		}
	}
}

// complete leaves on this member's disk a tally's model and, if it is published, its evidence.
func (m *member) complete(ctx context.Context, number uint64) (final bool, err error) {
	t, err := read(m.replica, func(v *ledger.View) (*wire.Tally, error) { return v.Tally(number) })
	if err != nil {
		return false, err
	}
	if t.Job == nil {
		_, err = m.savedModel(ctx, t)
	}
	if t.Result != nil {
		_, _, evidenceErr := m.evidenceOf(ctx, t)
		err = errors.Join(err, evidenceErr)
	}
	if err != nil && ctx.Err() == nil {
		m.log.Debug("fetching a tally's blobs", "tally", number, "error", err)
	}
	return t.Result != nil || t.Dropped != nil, err
}

func (m *member) completeLie(ctx context.Context, number uint64) error {
	var (
		lie *wire.Lie
		t   *wire.Tally
	)
	err := m.replica.Read(func(v *ledger.View) (err error) {
		if lie, err = v.Lie(number); err == nil && lie.Tally != 0 {
			t, err = v.Tally(lie.Tally)
		}
		return err
	})
	if t == nil {
		return err // its evidence is on the ledger itself
	}
	blob, err := m.findEvidence(ctx, t.Id, lie.Evidence, nil)
	if err != nil {
		return err
	}
	return m.put(m.evidence, t.Id, blob)
}

// evidenceOf returns the reports and shares of a published tally. It fetches and stores
// any that are missing or damaged here.
func (m *member) evidenceOf(ctx context.Context, t *wire.Tally) ([][]byte, *wire.ShareSet, error) {
	reports, set, err := m.readEvidence(t)
	if !errors.Is(err, blobs.ErrMissing) {
		return reports, set, err
	}
	if _, err := once(ctx, m, string(t.Id), func() (bool, error) { return true, m.repair(m.life, t) }); err != nil {
		return nil, nil, err
	}
	return m.readEvidence(t)
}

// sharesOf is evidenceOf without the reports.
func (m *member) sharesOf(ctx context.Context, t *wire.Tally) (*wire.ShareSet, error) {
	set, err := m.readShareSet(t)
	if errors.Is(err, blobs.ErrMissing) {
		_, set, err = m.evidenceOf(ctx, t)
	}
	return set, err
}

// sealedReport returns a report that t's seal names. One that is missing here is fetched once,
// however many ask for it.
func (m *member) sealedReport(ctx context.Context, t *wire.Tally, hash []byte) ([]byte, error) {
	blob, err := m.evidence.Get(blobs.Hash(t.Id), blobs.Hash(hash))
	if !errors.Is(err, blobs.ErrMissing) {
		return blob, err
	}
	if _, err := once(ctx, m, string(hash), func() (bool, error) { return true, m.repairReports(m.life, t, [][]byte{hash}) }); err != nil {
		return nil, err
	}
	return m.evidence.Get(blobs.Hash(t.Id), blobs.Hash(hash))
}

// repairReports leaves these reports on the disk, or as many as anyone gives, with one sync.
func (m *member) repairReports(ctx context.Context, t *wire.Tally, hashes [][]byte) error {
	found, batch := make([][]byte, len(hashes)), newBatch()
	for i, hash := range hashes {
		batch.Go(func() (err error) {
			found[i], err = m.findEvidence(ctx, t.Id, hash, nil)
			return err
		})
	}
	err := batch.Wait()
	return errors.Join(m.put(m.evidence, t.Id, slices.DeleteFunc(found, func(blob []byte) bool { return blob == nil })...), err)
}

func (m *member) readEvidence(t *wire.Tally) (reports [][]byte, set *wire.ShareSet, err error) {
	reports = make([][]byte, len(t.Seal.Reports))
	for i, hash := range t.Seal.Reports {
		if reports[i], err = m.evidence.Get(blobs.Hash(t.Id), blobs.Hash(hash)); err != nil {
			return nil, nil, err
		}
	}
	set, err = m.readShareSet(t)
	return reports, set, err
}

// readShareSet finds a set of shares in a tally's pack. Only checked ones are ever put there,
// but one may be from before a resharing.
func (m *member) readShareSet(t *wire.Tally) (*wire.ShareSet, error) {
	hashes, err := m.evidence.List(blobs.Hash(t.Id))
	if err != nil {
		return nil, err
	}
	for _, hash := range slices.Backward(hashes) {
		if blob, err := m.evidence.Get(blobs.Hash(t.Id), hash); err == nil {
			if set, err := wire.Decode[wire.ShareSet](blob); err == nil && sharingOf(set) == t.Result.Sharing {
				return set, nil
			}
		}
	}
	return nil, blobs.ErrMissing
}

func sharingOf(set *wire.ShareSet) uint32 {
	if len(set.Shares) == 0 {
		return 0
	}
	share, _ := wire.Decode[wire.Share](set.Shares[0].GetPayload())
	return share.GetSharing()
}

func (m *member) repair(ctx context.Context, t *wire.Tally) error {
	if err := m.repairReports(ctx, t, t.Seal.Reports); err != nil {
		return err
	}
	if _, err := m.readShareSet(t); !errors.Is(err, blobs.ErrMissing) {
		return err
	}
	return m.fetchShareSet(ctx, t)
}

// fetchShareSet stores one of the sets that the ledger names. A liar may have named a false one,
// so each is checked. Its t members signed the sum, which spares checking every report again for it.
func (m *member) fetchShareSet(ctx context.Context, t *wire.Tally) error {
	terms, err := read(m.replica, func(v *ledger.View) (ledger.Terms, error) { return v.Terms(t) })
	if err != nil {
		return err
	}
	blob, err := link.Hedge(ctx, t.Result.ShareSets, resendAfter, func(ctx context.Context, hash []byte) ([]byte, error) {
		blob, err := m.mesh.FetchEvidence(ctx, t.Id, hash, nil)
		if err != nil {
			return nil, err
		}
		set, err := wire.Decode[wire.ShareSet](blob)
		if err != nil {
			return nil, err
		}
		sum, err := terms.Key.QuotedSum(ledger.SumContext(m.trust.ID, t), set.Sum)
		if err == nil {
			_, err = receipt.CheckShares(m.trust.ID, m.replica.Roster(), t, sum, set)
		}
		return blob, err
	})
	if err != nil {
		return fmt.Errorf("no member gave the shares of tally %d: %v", t.Number, err)
	}
	return m.put(m.evidence, t.Id, blob)
}
