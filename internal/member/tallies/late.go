package tallies

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// accusesWithin is how long after a score or a set-aside a false report is kept as evidence. A liar could otherwise leave one for every score there has been.
const accusesWithin = time.Hour

// takeLateReport vouches for a report that missed its seal, if that brings a stalled hospital back.
func (w *Worker) takeLateReport(a *arrival) error {
	t := a.form.Tally
	hospital, err := replica.Get(w.Replica, func(v *ledger.View) (*wire.Hospital, error) { return v.Hospital(a.hospital) })
	if err != nil {
		return err
	}
	if !ledger.WantsLate(ledger.DutyOn(hospital, t.Panel), a.form.Spec, w.Replica.Faulty(), t.Number) {
		return w.checkSpareReport(a)
	}
	if err := link.Throttle(w.limits.lateReports, hospital.Card.Key, 1, "this hospital has sent too many late reports"); err != nil {
		return err
	}
	err = w.checkLate(a)
	if err == nil {
		w.vouches.add(&wire.Vouch{Reports: a.ref()})
	}
	return err
}

// checkSpareReport checks a report that nothing needs, since a false one must go on record all the same.
// Those can come without end, so only a few are checked, and nothing but a false proof is an error.
func (w *Worker) checkSpareReport(a *arrival) error {
	if !w.mayAccuse(a) || w.limits.spareReports.Take(a.hospital, 1) > 0 {
		return nil
	}
	a.mayRepeat = true
	if err := w.checkLate(a); wire.ReasonOf(err) == wire.Reason_REASON_BAD_PROOF {
		return err
	}
	return nil
}

// checkLate checks a report that can be in no sum, and accuses its hospital if it is false.
func (w *Worker) checkLate(a *arrival) error {
	// Checks of one large circuit hold the large room for as long as they overlap, and a late report can be sent again without end.
	if w.inference.models.needsLargeRoom(a.form.Tally) {
		if _, isChecking := w.limits.largeLate.LoadOrStore(a.hospital, nil); isChecking {
			return link.Busy("another late report of this hospital is being checked", time.Second)
		}
		defer w.limits.largeLate.Delete(a.hospital)
	}
	_, flaw := w.checkReport(w.life, a)
	if _, isFalse := errors.AsType[falseProof](flaw); !isFalse {
		return flaw
	}
	if w.mayAccuse(a) {
		if wasAccused, _ := w.cleared.ContainsOrAdd(fmt.Sprint("late ", a.form.Tally.Number, a.seat()), struct{}{}); !wasAccused {
			if err := w.accuseOver(a, flaw); err != nil {
				return err
			}
		}
	}
	return wire.Refuse(wire.Reason_REASON_BAD_PROOF, "%v", flaw)
}

// mayAccuse is false for a report that may have been good in blocks that were given up, for one on an old score, and where the rules would not count it.
func (w *Worker) mayAccuse(a *arrival) bool {
	t, head := a.form.Tally, w.Replica.Head()
	ended := cmp.Or(t.Result.GetAt(), t.Dropped)
	isRecent := ended == nil || head.TimeMs-ended.TimeMs <= accusesWithin.Milliseconds()
	return isRecent && ledger.TakesAccusations(t) &&
		form.AttemptOf(a.report) == form.AttemptOf(t) && bytes.Equal(a.report.Generation, w.Replica.Generation().ID())
}
