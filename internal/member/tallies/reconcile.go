package tallies

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// reviewEvery is how often a member looks for blobs that it lacks and vouches that got lost.
// A blob is fetched only if it is missing twice in a row, since most are just on their way.
const reviewEvery = 250 * time.Millisecond

// At most so many tallies, and so many of their reports, are reviewed in that time.
// A longer queue is gone through less often, so that it costs no more.
const reviewTallies, reviewCandidates = 32, 2048

// A reviewer finds what this member has missed. It is for one goroutine.
type reviewer struct {
	*Worker
	urgent, reports retriedFetches
	ticks           int // since the reports were reviewed
	candidates      int // how many there were
}

// reconcile does whatever the ledger's agenda needs from this member and has not had.
func (w *Worker) reconcile(ctx context.Context) {
	r := &reviewer{Worker: w}
	for tick, review := time.Tick(reviewEvery), true; ; {
		advanced := w.Replica.Advanced()
		err := w.Replica.Read(func(v *ledger.View) error {
			agenda, err := v.Agenda()
			if err != nil {
				return err
			}
			if err := w.startDecrypters(v, agenda); err != nil || !review {
				return err
			}
			return r.review(v, agenda)
		})
		if err != nil {
			w.Fail(err) // the member's own state cannot be read
		}
		select {
		case <-advanced:
			review = false
		case <-tick:
			review = true
		case <-ctx.Done():
			return
		}
	}
}

func (w *Worker) startDecrypters(v *ledger.View, agenda *wire.Agenda) error {
	w.tallyStates.notePublished(agenda)
	for _, number := range agenda.Decrypting {
		if d := w.tallyStates.find(number); d != nil && d.decrypting {
			continue
		}
		t, err := v.Tally(number)
		if err != nil {
			return err
		}
		d, err := w.tallyStateFor(v, t)
		if err != nil {
			return err
		}
		d.decrypting = true
		go w.decrypt(d, t)
	}
	return nil
}

func (r *reviewer) review(v *ledger.View, agenda *wire.Agenda) error {
	r.gauge(v.At(), agenda)
	if err := r.load.follow(v, agenda); err != nil {
		return err
	}
	r.ease()
	r.reviewUrgent(v, agenda)
	return r.reviewQueue(v, agenda)
}

// reviewUrgent is for offers and the timetable, which never wait their turn behind the queue.
func (r *reviewer) reviewUrgent(v *ledger.View, agenda *wire.Agenda) {
	wanted := map[string]retriedFetch{}
	for _, offer := range agenda.Offers {
		if !slices.Contains(offer.Vouchers, r.Replica.Self()) {
			wanted[string(offer.Submission.Signature)] = func(ctx context.Context) error { return r.fetchOffer(ctx, offer) }
		}
	}
	for _, next := range agenda.Timetable {
		if height := v.At().Height; r.Replica.Now().UnixMilli() >= next.DueMs {
			wanted["tick"] = func(ctx context.Context) error { return r.tick(ctx, height) }
		}
	}
	r.urgent.want(r.life, wanted, r.failed)
}

func (r *reviewer) reviewQueue(v *ledger.View, agenda *wire.Agenda) error {
	r.ticks++
	// With a thousand hospitals, one tally's record takes a millisecond to parse.
	if r.ticks*reviewTallies < len(agenda.Collecting) || r.ticks*reviewCandidates < r.candidates {
		return nil
	}
	r.ticks, r.candidates = 0, 0
	r.tallyStates.retire(agenda)
	if err := r.commitments.forgetSealed(v); err != nil {
		return err
	}
	wanted := map[string]retriedFetch{}
	for _, number := range agenda.Collecting {
		if err := r.reviewReports(v, number, wanted); err != nil {
			return err
		}
	}
	if err := r.reviewDisputes(v, agenda, wanted); err != nil {
		return err
	}
	r.reports.want(r.life, wanted, r.failed)
	return r.load.countPanels(v, agenda)
}

// tick wakes the ledger for a challenge that is due to open or close. Every member does, and one is enough.
func (w *Worker) tick(ctx context.Context, height uint64) error {
	entry := &wire.Entry{Step: &wire.Entry_Tick{Tick: &wire.Tick{SeenHeight: height}}}
	_ = w.Submitter.Post(entry).Wait(ctx) // the agenda shows whether another is needed
	return nil
}

func (r *reviewer) failed(err error) { r.Log.Debug("fetching a blob", "error", err) }

// reviewReports vouches again for reports whose vouch did not count, and wants those that only others hold.
func (r *reviewer) reviewReports(v *ledger.View, number uint64, wanted map[string]retriedFetch) error {
	progress, err := v.Progress(number)
	d := r.tallyStates.find(number)
	if err != nil || d == nil && len(progress.Candidates)+len(progress.Accusations) == 0 {
		return err
	}
	r.candidates += len(progress.Candidates)
	if d == nil {
		t, err := v.Tally(number)
		if err != nil {
			return err
		}
		d, err = r.tallyStateFor(v, t)
		if err != nil {
			return err
		}
	}
	for _, a := range progress.Accusations {
		if a.Role == wire.Role_ROLE_HOSPITAL && !slices.Contains(a.Accusers, r.Replica.Self()) && !ledger.OnRecord(progress, a.Role, a.Accused, r.Replica.Faulty()) {
			wanted[fmt.Sprint("accusation", number, a.Accused, a.Evidence)] = func(ctx context.Context) error {
				_, err := r.joinAccusation(ctx, d.tallyRef, a.Accused, a.Evidence)
				return err
			}
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range progress.Candidates {
		isHere := d.reports[blobs.Hash(c.Hash)] != nil || d.unread[c.Seat] == blobs.Hash(c.Hash)
		if isComing := d.seats[c.Seat] == 0 && !d.grouped[c.Seat] && r.senders.active(d, c.Seat); isHere || isComing {
			continue
		}
		if counted := ledger.Counted(progress, c.Seat); counted == nil || counted == c {
			wanted[string(d.id)+string(c.Hash)] = func(ctx context.Context) error { return r.fetchReport(ctx, d.id, c) }
		}
	}
	for hash, held := range d.reports {
		if !wait.Closed(held.done) || !held.batchHandle.lapsed() || ledger.Counted(progress, held.seat) != nil {
			continue
		}
		if !r.hasVouched(d, held, candidateFor(progress, held.seat, hash)) {
			held.batchHandle = r.vouches.add(&wire.Vouch{Reports: held.ref})
		}
	}
	r.reviewUnchecked(d, progress, wanted)
	return nil
}

type retriedFetch func(context.Context) error

// retriedFetches runs fetches in the background: each at most once at a time, a bounded number in all,
// and ever more rarely for one that keeps failing, as that of a blob which a liar made up does.
type retriedFetches struct {
	mu    sync.Mutex
	known map[string]*retriedFetchState
	slots *semaphore.Weighted
}

type retriedFetchState struct {
	running  bool
	failures int
	due      time.Time
}

// want replaces the list of retried fetches, and starts those that were on the last one too.
func (e *retriedFetches) want(ctx context.Context, wanted map[string]retriedFetch, failed func(error)) {
	const maxRunning = 64
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.slots == nil {
		e.slots = semaphore.NewWeighted(maxRunning)
	}
	known := make(map[string]*retriedFetchState, len(wanted))
	for name, run := range wanted {
		state := e.known[name]
		if state == nil {
			known[name] = new(retriedFetchState)
			continue
		}
		known[name] = state
		if state.running || time.Now().Before(state.due) || !e.slots.TryAcquire(1) {
			continue
		}
		state.running = true
		go func() {
			err := run(ctx)
			e.slots.Release(1)
			e.mu.Lock()
			defer e.mu.Unlock()
			state.running, state.due = false, time.Now().Add(wait.Backoff(state.failures, 2*resendAfter, 8*resendAfter))
			if err != nil {
				state.failures++
				failed(err)
			}
		}()
	}
	e.known = known
}
