package tallies

import (
	"context"
	"errors"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// withSum calls use with the sum of exactly the reports in a tally's seal, each of whose row proofs this member has
// checked itself. As a rule they are on the tally state's accumulator already, and nothing else is.
// Other tallies wait for use, so it must wait for no peer.
func (w *Worker) withSum(ctx context.Context, d *tallyState, t *wire.Tally, use func(*tally.Sum) error) error {
	defer steps.Time("sum")()
	if form.IsSpare(t) {
		return w.withSpare(ctx, d, t, use)
	}
	d.summing.Lock()
	defer d.summing.Unlock()
	d.mu.Lock()
	d.seal = t.Seal
	d.closeGroup()
	accumulated := maps.Clone(d.accumulated)
	d.mu.Unlock()

	// Strays go first, so that the seat of one is free for the report that the seal names.
	strays := newBatch()
	for seat, hash := range accumulated {
		if !inSeal(t.Seal, seat, hash) {
			strays.Go(func() error { return w.unaccumulate(ctx, d, seat, hash) })
		}
	}
	if err := strays.Wait(); err != nil {
		d.giveUpTotal() // it cannot be put right, so the next try starts afresh
		return err
	}
	for i, seat := range t.Seal.Cohort {
		d.settled(seat, blobs.Hash(t.Seal.Reports[i])) // which can take minutes, so no room is held for it
	}
	useSum := func() error {
		sum, err := d.sealedSum(form.SumContext(w.trust.ID, t))
		if err != nil {
			return err
		}
		return use(sum)
	}
	err := w.totals.inTurn(ctx, d, useSum)
	if !errors.Is(err, errNotTheSeal) {
		return err
	}
	// A report that is slow to come, or that nobody gives, must not keep the room from other sums.
	if err := forEachLacking(ctx, d, t.Seal, w.fetchSealed); err != nil {
		return err
	}
	return w.totals.complete(ctx, d, len(t.Seal.Cohort), func() error {
		if err := forEachLacking(ctx, d, t.Seal, w.accumulate); err != nil {
			return err
		}
		return useSum()
	})
}

var errNotTheSeal = errors.New("the accumulator of reports is not the sealed cohort")

// sealedSum returns the accumulator's sum, if that is of exactly the seal.
func (d *tallyState) sealedSum(sumContext []byte) (*tally.Sum, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.sum != nil {
		return d.sum, nil
	}
	if !d.accumulatorIsSeal() {
		return nil, errNotTheSeal
	}
	sum, err := d.accumulator.Sum(sumContext)
	d.sum = sum
	d.chargeTotal()
	return sum, err
}

// sumAgain returns that sum for a tally whose state may be gone, and for the shares that count now, or that counted
// when t was published. Any noise has yet to be added to it.
func (w *Worker) sumAgain(ctx context.Context, t *wire.Tally) (_ *tally.Sum, err error) {
	d := w.tallyStates.find(t.Number)
	if d == nil || d.attempt != form.AttemptOf(t) {
		if err := w.totals.again.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer w.totals.again.Release(1)
		d, err = replica.Get(w.Replica, func(v *ledger.View) (*tallyState, error) { return newTallyState(v, t) })
		if err != nil {
			return nil, err
		}
	}
	var sum *tally.Sum
	err = w.withSum(ctx, d, t, func(made *tally.Sum) error {
		sum = made
		return nil
	})
	if err != nil {
		return nil, err
	}
	terms, err := replica.Get(w.Replica, func(v *ledger.View) (form.Terms, error) { return v.Terms(t) })
	if err != nil {
		return nil, err
	}
	return sum.Reshared(terms.Key)
}

func newBatch() *errgroup.Group {
	batch := new(errgroup.Group)
	batch.SetLimit(2 * maxBatch)
	return batch
}

// accumulatorIsSeal is the last look before a share can exist. The caller holds the lock.
func (d *tallyState) accumulatorIsSeal() bool {
	for seat, hash := range d.accumulated {
		if !inSeal(d.seal, seat, hash) {
			return false
		}
	}
	return len(d.accumulated) == len(d.seal.Cohort)
}

// All tallies together work on only a few sealed reports at once, so a member that has fallen behind does not ask its peers for its
// whole backlog. Fetches cannot take every slot, or a sum in the room would wait for other tallies' peers after all.
const sealedSlots, sealedFetches = 2 * maxBatch, 3 * maxBatch / 2

// forEachLacking runs work on each sealed report that is not on the accumulator.
func forEachLacking(ctx context.Context, d *tallyState, seal *wire.Seal, work func(context.Context, *tallyState, uint32, blobs.Hash) error) error {
	batch := newBatch()
	for i, seat := range seal.Cohort {
		hash := blobs.Hash(seal.Reports[i])
		batch.Go(func() error {
			if d.settled(seat, hash) {
				return nil
			}
			return work(ctx, d, seat, hash)
		})
	}
	return batch.Wait()
}

// fetchSealed leaves a sealed report on the disk. It is not checked yet, but the seal has its hash. After a restart it may have to be fetched again.
func (w *Worker) fetchSealed(ctx context.Context, d *tallyState, seat uint32, hash blobs.Hash) error {
	ref := blobs.Evidence(d.id, hash[:])
	if w.Blobs.Holds(ref) {
		return nil
	}
	for _, slots := range []*semaphore.Weighted{w.fetching, w.sealed} {
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer slots.Release(1)
	}
	if d.settled(seat, hash) {
		return nil
	}
	blob, err := w.Blobs.Find(ctx, ref)
	if err != nil {
		return err
	}
	return w.Blobs.AppendEvidence(d.id, blob)
}

// accumulate puts a sealed report on the accumulator and on the disk.
func (w *Worker) accumulate(ctx context.Context, d *tallyState, seat uint32, hash blobs.Hash) error {
	if err := w.sealed.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.sealed.Release(1)
	if d.settled(seat, hash) {
		return nil
	}
	a, report, err := w.recheck(ctx, d.tallyRef, seat, hash)
	if err != nil {
		return err
	}
	if a.form.Tally.Result != nil {
		err = w.keepSealed(a.form.Tally, a)
	} else {
		err = w.Blobs.PutEvidence(d.id, a.blob)
	}
	if err != nil {
		return err
	}
	return d.add(seat, hash, report)
}

// settled reports whether a report is on the accumulator. If it is being checked, it waits for that first.
func (d *tallyState) settled(seat uint32, hash blobs.Hash) bool {
	d.mu.Lock()
	held := d.reports[hash]
	d.mu.Unlock()
	if held != nil {
		<-held.done
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.accumulated[seat] == hash
}

// awaitSenders waits a little for the reports of a seal that their hospitals are still sending.
// Those need not be fetched, and a member that is short of cores should not check them twice.
func (w *Worker) awaitSenders(ctx context.Context, d *tallyState, seal *wire.Seal) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for seats := seal.Cohort; len(seats) > 0 && ctx.Err() == nil; {
		d.mu.Lock()
		_, came := d.came.Get()
		lacks, left := d.lacks(seats[0]), w.senders.activeFor(d, seats[0])
		d.mu.Unlock()
		if !lacks || left <= 0 {
			seats = seats[1:]
			continue
		}
		select {
		case <-came:
		case <-time.After(left):
		case <-ctx.Done():
		}
	}
}

func (w *Worker) unaccumulate(ctx context.Context, d *tallyState, seat uint32, hash blobs.Hash) error {
	if !d.settled(seat, hash) {
		return nil // it has proved false. Otherwise it is on the disk now
	}
	a, err := w.reread(ctx, d.tallyRef, seat, hash)
	if err != nil {
		return err
	}
	report, err := w.checkRow(ctx, a) // only for its points
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.accumulated[seat] != hash {
		return nil // the total has given way meanwhile
	}
	delete(d.accumulated, seat)
	return d.accumulator.Remove(report)
}

// recheck finds a report by its hash, and checks it as that of this seat and tally.
func (w *Worker) recheck(ctx context.Context, t tallyRef, seat uint32, hash blobs.Hash) (*arrival, *tally.Report, error) {
	a, err := w.reread(ctx, t, seat, hash)
	if err != nil {
		return nil, nil, err
	}
	a.mayRepeat = true
	report, err := w.checkReport(ctx, a)
	return a, report, err
}

// reread is recheck without the proofs.
func (w *Worker) reread(ctx context.Context, t tallyRef, seat uint32, hash blobs.Hash) (*arrival, error) {
	blob, err := w.Blobs.Find(ctx, blobs.Evidence(t.id, hash[:]))
	if err != nil {
		return nil, err
	}
	a, err := w.identify(ctx, blob)
	if err != nil {
		return nil, err
	}
	if a.form.Tally.Number != t.number || a.seat() != seat {
		return nil, errors.New("the ledger names a report from another seat or tally")
	}
	return a, w.authenticate(a)
}
