package tallies

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Twelve members that each check every proof of inference run out of cores in a rush, and the ledger needs
// only f+1 of them to. So the first f+2 in a tally's rotation are its checkers, and a member that comes later
// checks only the row proof, which is what protects privacy, and says so in its vouch. An idle member checks everything.
//
// Leaving a proof only puts its check off. If the checkers are late, the others step in one after another.
// If the report is in the end left out of its tally, whoever took it unchecked checks it then, so a false
// proof goes on record whichever members it was sent to.

const (
	// A member is idle while checking proofs has taken less than this part of one core lately. The bound is low, since
	// no score waits longer for a proof that is left to its checkers, and the cores may be needed by other programs.
	idleBelow = 0.1
	// checkersPatience is how long the first member after the checkers gives them. Each further one waits half as long again.
	checkersPatience = time.Second
)

// A depth says whether a report's proof of inference is checked.
type depth int

const (
	everyProof depth = iota
	unlessBusy
	// rowProofOnly is for a report that is being taken out of a sum, whose proof of inference may be why.
	rowProofOnly
)

// rankAfterCheckers returns 0 for the first member after a tally's checkers, 1 for the next, and a negative number for a checker.
func (w *Worker) rankAfterCheckers(d *tallyState) int { return d.place - (w.Replica.Faulty() + 2) }

// leavesInference reports whether this member leaves a report's proof of inference to the others.
func (w *Worker) leavesInference(ctx context.Context, d *tallyState, a *arrival) bool {
	if d == nil || d.idle {
		return false
	}
	d.mu.Lock()
	suspect := d.accused[a.seat()] || d.seats[a.seat()] > 1 // it has lied, or has sent two reports
	d.mu.Unlock()
	return (w.rankAfterCheckers(d) >= 0 && !suspect) || w.isCounted(ctx, a)
}

// isCounted reports whether the ledger has counted a report.
func (w *Worker) isCounted(ctx context.Context, a *arrival) (counts bool) {
	err := w.Replica.ReadTally(ctx, a.form.Tally.Number, func(v *ledger.View, t *wire.Tally) error {
		if t.Seal != nil {
			counts = inSeal(t.Seal, a.seat(), a.hash)
			return nil
		}
		progress, err := v.Progress(t.Number)
		counts = err == nil && bytes.Equal(ledger.Counted(progress, a.seat()).GetHash(), a.hash[:])
		return err
	})
	return err == nil && counts
}

// reviewUnchecked adds to wanted a check of each proof of inference that this member left to the checkers,
// if they are late with it. The caller holds the lock.
func (r *reviewer) reviewUnchecked(d *tallyState, progress *wire.Progress, wanted map[string]retriedFetch) {
	// A member that stepped in while all are short of cores would only make the checkers later still.
	_, slack := r.load.slack()
	patience := (checkersPatience + 2*slack) * time.Duration(2+max(r.rankAfterCheckers(d), 0)) / 2
	if r.load.isFull(r.Cores) {
		patience *= longestStandby
	}
	for hash, held := range d.reports {
		if held.leftAt.IsZero() || time.Since(held.leftAt) < patience {
			continue
		}
		if checkers := candidateFor(progress, held.seat, hash).GetCheckers(); len(checkers) <= r.Replica.Faulty() {
			wanted[fmt.Sprint("inference", d.number, hash)] = func(context.Context) error { return r.checkLeft(d, held, hash) }
		}
	}
}

// checkLeft checks a proof of inference that this member has vouched for unchecked, and says what it finds.
func (w *Worker) checkLeft(d *tallyState, held *heldReport, hash blobs.Hash) error {
	a, _, err := w.recheck(d.needed, d.tallyRef, held.seat, hash, everyProof)
	if _, isFalse := errors.AsType[falseProof](err); isFalse {
		// The seat is freed first. A report that came once the accusation was out would otherwise be acknowledged, and dropped.
		d.mu.Lock()
		if d.reports[hash] == held {
			delete(d.reports, hash)
			d.seats[held.seat]--
		}
		d.mu.Unlock()
		return w.accuseHospital(d, a, err)
	}
	if err != nil {
		return err
	}
	checkedLate.Inc()
	vouch := w.vouches.add(&wire.Vouch{Reports: a.ref()})
	d.mu.Lock()
	defer d.mu.Unlock()
	held.ref, held.leftAt, held.batchHandle = a.ref(), time.Time{}, vouch
	return nil
}

// checkLeftOut checks the reports that this member took without checking them in full, and that a tally's seal
// has left out. It is for when the tally's state has ended. Such reports are rare, and no score waits for this.
func (w *Worker) checkLeftOut(d *tallyState) {
	seats := map[blobs.Hash]uint32{}
	d.mu.Lock()
	for seat, hash := range d.unread {
		seats[hash] = seat
	}
	for hash, held := range d.reports {
		if !held.leftAt.IsZero() {
			seats[hash] = held.seat
		}
	}
	d.mu.Unlock()
	if len(seats) == 0 || w.life.Err() != nil {
		return
	}
	t, err := replica.Get(w.Replica, func(v *ledger.View) (*wire.Tally, error) { return v.Tally(d.number) })
	if err != nil || t.Seal == nil {
		return
	}
	maps.DeleteFunc(seats, func(hash blobs.Hash, seat uint32) bool { return inSeal(t.Seal, seat, hash) })
	for hash, seat := range seats {
		a, _, err := w.recheck(w.life, d.tallyRef, seat, hash, everyProof)
		if _, isFalse := errors.AsType[falseProof](err); isFalse {
			_ = w.accuseHospital(d, a, err) // its hospital is no longer waiting for an answer
		}
	}
}

// hasVouched reports whether the ledger shows all that this member has to say of a report.
func (r *reviewer) hasVouched(d *tallyState, held *heldReport, c *wire.Candidate) bool {
	if d.proved && held.leftAt.IsZero() {
		return slices.Contains(c.GetCheckers(), r.Replica.Self())
	}
	return slices.Contains(c.GetVouchers(), r.Replica.Self())
}
