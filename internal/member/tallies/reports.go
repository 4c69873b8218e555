package tallies

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// arrival is a signed report, with what the ledger says about it.
type arrival struct {
	blob     []byte
	hash     blobs.Hash
	hospital string
	form     *ledger.Form
	sent     tally.SentReport
	report   *wire.Report
}

func (a *arrival) seat() uint32 { return a.form.Enrolment.Seat }

func (a *arrival) ref() []*wire.ReportRef {
	return []*wire.ReportRef{{Tally: a.form.Tally.Number, Seat: a.seat(), Hash: a.hash[:], WithoutCoin: a.form.LacksCoin(a.report)}}
}

// TakeReport returns once a report from the hospital with this key is checked and on disk, or is of no use.
func (w *Worker) TakeReport(ctx context.Context, caller, blob []byte) error {
	// Good reports are bounded by what a hospital owes. Anything else it could send without end.
	if err := link.Throttle(w.limits.badReports, caller, 0, "this hospital has sent too many bad reports"); err != nil {
		return err
	}
	a, err := w.identify(ctx, blob)
	if err == nil {
		end := w.senders.begin(a.hospital)
		err = w.takeDelivery(caller, a)
		end()
	}
	if wire.ReasonOf(err) != wire.Reason_REASON_UNSPECIFIED {
		w.limits.badReports.Take(string(caller), 1)
	}
	return err
}

// takeDelivery is takeReport, within the caller's rate of false reports on which a proof of inference is due.
func (w *Worker) takeDelivery(caller []byte, a *arrival) error {
	if a.form.Tally.Proof == nil {
		return w.takeReport(a)
	}
	if err := link.Throttle(w.limits.badInferences, caller, 0, "this hospital has sent too many false proofs"); err != nil {
		return err
	}
	err := w.takeReport(a)
	if wire.ReasonOf(err) == wire.Reason_REASON_BAD_PROOF {
		w.limits.badInferences.Charge(string(caller))
	}
	return err
}

// identify checks a report's signature, and finds its form. It does not check the proof.
func (w *Worker) identify(ctx context.Context, blob []byte) (*arrival, error) {
	report, author, err := identity.Parse[wire.Report](w.trust.ID, blob)
	if err != nil {
		return nil, err
	}
	a := &arrival{blob: blob, hash: blobs.Hash(wire.Hash(blob)), report: report}
	a.form, a.hospital, err = w.formOf(ctx, report.Tally, author)
	if err != nil {
		return nil, err
	}
	a.sent, err = a.form.Sent(report, author)
	return a, err
}

// formOf returns what the hospital with this key must prove for a tally, and the hospital's name.
func (w *Worker) formOf(ctx context.Context, number uint64, key []byte) (form *ledger.Form, hospital string, err error) {
	err = w.Replica.ReadTally(ctx, number, func(v *ledger.View, t *wire.Tally) (err error) {
		hospital, err = v.HospitalName(key)
		if err == nil {
			form, err = v.Form(t, hospital)
		}
		return err
	})
	return form, hospital, err
}

// takeReport returns once a report is checked and on disk, or is of no use.
func (w *Worker) takeReport(a *arrival) error {
	t := a.form.Tally
	if t.Dropped != nil {
		return nil
	}
	if t.Seal != nil && !inSeal(t.Seal, a.seat(), a.hash) {
		return w.takeLateReport(a)
	}
	if t.Result != nil {
		// No share is due, and the hash says that it is the right one. This is how a slow member catches up.
		return w.Blobs.PutEvidence(t.Id, a.blob)
	}
	var (
		d        *tallyState
		progress *wire.Progress
	)
	err := w.Replica.ReadCached(func(v *ledger.View) (err error) {
		d, err = w.tallyStateFor(v, t)
		if err == nil && t.Seal == nil && d.hasAnother(a.seat(), a.hash) {
			progress, err = v.Progress(t.Number)
		}
		return err
	})
	if err != nil {
		return err
	}
	// One report for each seat is enough, unless other members have vouched for a different one.
	// That bounds what a hospital can make this member store.
	named := t.Seal != nil || progress != nil && isCandidate(progress, a.seat(), a.hash)
	held, isNew := d.hold(a, named)
	if held == nil {
		return nil
	}
	if isNew {
		held.err = w.checkAndVouch(d, held, a)
		d.settle(a.hash, held)
	}
	<-held.done
	if errors.Is(held.err, context.Canceled) {
		return w.keepIfPublished(a, held.err)
	}
	return held.err
}

// keepIfPublished stores a report whose check was given up, if that was because others had published its tally.
func (w *Worker) keepIfPublished(a *arrival, otherwise error) error {
	t, err := replica.Get(w.Replica, func(v *ledger.View) (*wire.Tally, error) { return v.Tally(a.form.Tally.Number) })
	if err != nil || t.Result == nil {
		return otherwise
	}
	a.form.Tally = t
	return w.takeReport(a)
}

// checkAndVouch runs under the tally state's life, not the request's: a hospital that has heard
// from a quorum may hang up, and this member still needs the report for its share.
func (w *Worker) checkAndVouch(d *tallyState, held *heldReport, a *arrival) error {
	report, err := w.checkReport(d.needed, a, unlessBusy)
	if _, isFalse := errors.AsType[falseProof](err); isFalse {
		return w.accuseHospital(d, a, err)
	}
	if err != nil {
		return err
	}
	// It is summed first, so that its decoded points need not be kept while it waits for its group.
	if err := d.add(a.seat(), a.hash, report); err != nil {
		return err
	}
	vouch, err := w.storeAndVouch(d, a)
	d.mu.Lock()
	defer d.mu.Unlock()
	held.batchHandle = vouch
	return err
}

// accuseHospital keeps the first false report from a seat as evidence, and returns the refusal.
func (w *Worker) accuseHospital(d *tallyState, a *arrival, flaw error) error {
	d.mu.Lock()
	first := !d.accused[a.seat()]
	d.accused[a.seat()] = true
	d.mu.Unlock()
	if first {
		w.Log.Warn("a hospital signed a false report", "hospital", a.hospital, "tally", d.number, "error", flaw)
		if err := w.Blobs.PutEvidence(d.id, a.blob); err != nil {
			return err
		}
		w.vouches.add(&wire.Vouch{FalseReports: a.ref()})
	}
	return wire.Refuse(wire.Reason_REASON_BAD_PROOF, "%v", flaw)
}

// takeLateReport vouches for a report that missed its seal, if that brings a stalled hospital back.
func (w *Worker) takeLateReport(a *arrival) error {
	t := a.form.Tally
	hospital, err := replica.Get(w.Replica, func(v *ledger.View) (*wire.Hospital, error) { return v.Hospital(a.hospital) })
	if err != nil || !ledger.WantsLate(ledger.DutyOn(hospital, t.Panel), a.form.Spec, w.Replica.Faulty(), t.Number) {
		return err
	}
	if err := link.Throttle(w.limits.lateReports, hospital.Card.Key, 1, "this hospital has sent too many late reports"); err != nil {
		return err
	}
	_, err = w.checkReport(w.life, a, everyProof)
	if _, isFalse := errors.AsType[falseProof](err); isFalse {
		return wire.Refuse(wire.Reason_REASON_BAD_PROOF, "%v", err)
	}
	if err == nil {
		w.vouches.add(&wire.Vouch{Reports: a.ref()})
	}
	return err
}

// chaseReport takes a report that others have vouched for, and that never came here.
func (w *Worker) chaseReport(ctx context.Context, tallyID []byte, candidate *wire.Candidate) error {
	blob, err := w.Blobs.Find(ctx, blobs.Evidence(tallyID, candidate.Hash), candidate.Vouchers...)
	if err != nil {
		return err
	}
	a, err := w.identify(ctx, blob)
	if err != nil {
		return err
	}
	return w.takeReport(a)
}

// chaseAccusation joins another member's accusation of a hospital, once it has checked the evidence.
func (w *Worker) chaseAccusation(ctx context.Context, d *tallyState, a *wire.Accusation) error {
	blob, _, err := w.recheck(ctx, d, a.Accused, blobs.Hash(a.Evidence), everyProof)
	if _, isFalse := errors.AsType[falseProof](err); !isFalse {
		return cmp.Or(err, errors.New("a member accuses a hospital over a good report"))
	}
	if err := w.Blobs.PutEvidence(d.id, blob); err != nil {
		return err
	}
	w.vouches.add(&wire.Vouch{FalseReports: []*wire.ReportRef{{Tally: d.number, Seat: a.Accused, Hash: a.Evidence}}})
	return nil
}

func isCandidate(progress *wire.Progress, seat uint32, hash blobs.Hash) bool {
	return slices.ContainsFunc(ledger.Candidates(progress, seat), func(c *wire.Candidate) bool { return bytes.Equal(c.Hash, hash[:]) })
}

// hasAnother reports whether a seat has sent some report, and not this one.
func (d *tallyState) hasAnother(seat uint32, hash blobs.Hash) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.seats[seat] > 0 && d.reports[hash] == nil
}

// hold claims a report for checking, or returns the earlier claim. It returns nil for a seat's
// second report, unless the ledger names it.
func (d *tallyState) hold(a *arrival, named bool) (_ *heldReport, isNew bool) {
	seat, hash := a.seat(), a.hash
	d.mu.Lock()
	defer d.mu.Unlock()
	if held := d.reports[hash]; held != nil || d.seats[seat] > 0 && !named {
		return held, false
	}
	d.reports[hash] = &heldReport{seat: seat, ref: a.ref(), done: make(chan struct{})}
	d.seats[seat]++
	return d.reports[hash], true
}

// settle ends a claim. A report that failed leaves its seat free.
func (d *tallyState) settle(hash blobs.Hash, held *heldReport) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if held.err != nil {
		delete(d.reports, hash)
		d.seats[held.seat]--
	}
	close(held.done)
}
