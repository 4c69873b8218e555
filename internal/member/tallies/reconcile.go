package tallies

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// reviewEvery is how often a member looks for blobs that it lacks and vouches that got lost.
// A blob is fetched only if it is missing twice in a row, since most are just on their way.
const reviewEvery = 250 * time.Millisecond

// At most so many tallies, so many of their reports, and so many hospitals' duties are reviewed in that time.
// A longer queue is gone through less often, so that it costs no more.
const reviewTallies, reviewCandidates, reviewHospitals = 32, 2048, 128

// A reviewer finds what this member has missed. It is for one goroutine.
type reviewer struct {
	*Worker
	urgent, reports retriedFetches
	ticks           int          // since the reports were reviewed
	unfollowed      int          // ticks since the hospitals' duties were
	candidates      int          // how many reports there were
	jobs            *batchHandle // of its last vouch for any
	overdue         *batchHandle // of its last vouch for commitments
}

// reconcile does whatever the ledger's agenda needs from this member and has not had.
func (w *Worker) reconcile(ctx context.Context) {
	r := &reviewer{Worker: w}
	r.urgent.slots, r.reports.slots = offerSlots, reportSlots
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
		d.sealed.Set(t)
		go w.decrypt(d, t)
	}
	return nil
}

func (r *reviewer) review(v *ledger.View, agenda *wire.Agenda) error {
	r.gauge(v, agenda)
	r.unfollowed++
	if r.unfollowed*reviewHospitals >= len(agenda.Owing) {
		r.unfollowed = 0
		if err := r.load.follow(v, agenda); err != nil {
			return err
		}
	} else {
		r.load.skip()
	}
	r.ease()
	r.reviewUrgent(v, agenda)
	if err := errors.Join(r.reviewJobs(v), r.reviewCommitments(v)); err != nil {
		return err
	}
	return r.reviewQueue(v, agenda)
}

// reviewJobs vouches for the waiting jobs that this member has room for. It has one such vouch on its way at a time,
// so that the room which it has promised shows on the ledger before it promises more.
func (r *reviewer) reviewJobs(v *ledger.View) error {
	if !r.jobs.lapsed() {
		return nil
	}
	_, unvouched, err := r.roomForJobs(v)
	if len(unvouched) > 0 {
		r.jobs = r.vouches.add(&wire.Vouch{Jobs: unvouched})
	}
	return err
}

// reviewUrgent is for offers and the timetable, which never wait their turn behind the queue.
func (r *reviewer) reviewUrgent(v *ledger.View, agenda *wire.Agenda) {
	wanted := map[string]retriedFetch{}
	for _, offer := range agenda.Offers {
		if !slices.Contains(offer.Vouchers, r.Replica.Self()) {
			run := func(ctx context.Context) error { return r.fetchOffer(ctx, offer) }
			wanted[string(offer.Submission.Signature)] = retriedFetch{sponsor: r.sponsorOf(offer.Vouchers), run: run}
		}
	}
	for _, next := range ledger.WakingTimes(agenda) {
		if height := v.At().Height; r.Replica.Now().UnixMilli() >= next.DueMs {
			wanted["tick"] = retriedFetch{sponsor: sponsor(r.Replica.Self()), run: func(ctx context.Context) error { return r.tick(ctx, height) }}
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
	r.commitments.forgetSealed(agenda)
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

// tick wakes the ledger for a challenge that is due to open or close, or for a roll call. Every member does, and one is enough.
func (w *Worker) tick(ctx context.Context, height uint64) error {
	entry := &wire.Entry{Step: &wire.Entry_Tick{Tick: &wire.Tick{SeenHeight: height}}}
	_ = w.Submitter.Post(entry).Wait(ctx) // the agenda shows whether another is needed
	return nil
}

func (r *reviewer) failed(err error) { r.Log.Debug("fetching a blob", "error", err) }

// reviewReports vouches again for reports whose vouch did not count, and wants those that only others hold.
func (r *reviewer) reviewReports(v *ledger.View, number uint64, wanted map[string]retriedFetch) error {
	progress, err := v.Fresh().Progress(number) // or the view would keep the whole queue's
	d := r.tallyStates.find(number)
	if err != nil || d == nil && len(progress.Candidates)+len(progress.Accusations) == 0 {
		return err
	}
	r.candidates += len(progress.Candidates)
	t, err := v.Tally(number)
	if err != nil {
		return err
	}
	d, err = r.tallyStateFor(v, t)
	if errors.Is(err, errWidened) {
		return nil // a block later than this view has done that
	}
	if err != nil {
		return err
	}
	r.wantAccusations(d, progress, wanted)
	d.mu.Lock()
	defer d.mu.Unlock()
	r.commitments.forget(number, d.forgetCounted(progress))
	for from := 0; from < len(progress.Candidates); {
		rivals := ledger.Candidates(progress, progress.Candidates[from].Seat)
		r.wantCandidates(d, rivals, wanted)
		from += len(rivals)
	}
	for hash, held := range d.reports {
		if !wait.Closed(held.done) || !held.batchHandle.lapsed() || ledger.Counted(progress, held.seat) != nil {
			continue
		}
		if !slices.Contains(candidateFor(progress, held.seat, hash).GetVouchers(), r.Replica.Self()) {
			ref := &wire.ReportRef{Tally: number, Seat: held.seat, Hash: slices.Clone(hash[:]), NoiseWidth: held.width, AskedAgain: held.askedAgain, WithoutCoin: held.withoutCoin}
			held.batchHandle = r.vouches.add(&wire.Vouch{Reports: []*wire.ReportRef{ref}})
		}
	}
	return nil
}

// wantAccusations wants the evidence against each hospital, up to the first accusation that this member has joined.
// All members so meet at the earliest true one, and keep little else of what a hospital has sent to each.
func (r *reviewer) wantAccusations(d *tallyState, progress *wire.Progress, wanted map[string]retriedFetch) {
	ranks, joined := map[uint32]int{}, map[uint32]bool{} // by seat
	for _, a := range progress.Accusations {
		if a.Role != wire.Role_ROLE_HOSPITAL || joined[a.Accused] || ledger.OnRecord(progress, a.Role, a.Accused, r.Replica.Faulty()) {
			continue
		}
		if slices.Contains(a.Accusers, r.Replica.Self()) {
			joined[a.Accused] = true
			continue
		}
		run := func(ctx context.Context) error {
			_, err := r.joinAccusation(ctx, d.tallyRef, a.Accused, a.Evidence)
			return err
		}
		wanted[fmt.Sprint("accusation", d.number, a.Accused, a.Evidence)] = retriedFetch{sponsor: r.sponsorOf(a.Accusers), rank: ranks[a.Accused], run: run}
		ranks[a.Accused]++
	}
}

// wantCandidates is wantAccusations for one seat's reports: it wants the one that counts, or else those before the first
// that this member holds. The first that an honest member must hold waits behind no other. The caller holds the lock.
func (r *reviewer) wantCandidates(d *tallyState, rivals []*wire.Candidate, wanted map[string]retriedFetch) {
	if seat := rivals[0].Seat; d.isForgotten(seat) || (d.lacks(seat) && r.senders.active(d, seat)) {
		return
	}
	if counted := slices.IndexFunc(rivals, (*wire.Candidate).GetCounted); counted >= 0 {
		rivals = rivals[counted : counted+1]
	}
	sure := slices.IndexFunc(rivals, func(c *wire.Candidate) bool { return r.sponsorOf(c.Vouchers) == honestSponsor })
	for rank, c := range rivals {
		if held := d.reports[blobs.Hash(c.Hash)]; held != nil {
			if held.seat == c.Seat {
				return
			}
			continue // a liar has named another seat's report
		}
		if rank == sure {
			rank = 0
		}
		run := func(ctx context.Context) error { return r.fetchReport(ctx, d.id, c) }
		wanted[fmt.Sprint("report", d.number, c.Seat, c.Hash)] = retriedFetch{sponsor: r.sponsorOf(c.Vouchers), rank: rank, run: run}
	}
}

// sponsorOf returns whose slots pay for something that these members have named, in this order.
func (w *Worker) sponsorOf(members []uint32) sponsor {
	if len(members) == 0 || len(members) > w.Replica.Faulty() {
		return honestSponsor
	}
	return sponsor(members[0])
}
