package member

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// arrival is a signed report, with what the ledger says about it.
type arrival struct {
	blob      []byte
	hash      blobs.Hash
	hospital  string
	form      *ledger.Form
	sent      tally.SentReport
	inference []byte
}

func (a *arrival) seat() uint32 { return a.form.Enrolment.Seat }

func (a *arrival) ref() []*wire.ReportRef {
	return []*wire.ReportRef{{Tally: a.form.Tally.Number, Seat: a.seat(), Hash: a.hash[:]}}
}

// identify checks a report's signature, and finds its form. It does not check the proof.
func (m *member) identify(ctx context.Context, blob []byte) (*arrival, error) {
	report, author, err := identity.Parse[wire.Report](m.trust.ID, blob)
	if err != nil {
		return nil, err
	}
	a := &arrival{blob: blob, hash: blobs.Hash(wire.Hash(blob)), inference: report.Inference}
	err = m.readTally(ctx, report.Tally, func(v *ledger.View, t *wire.Tally) (err error) {
		if a.hospital, err = hospitalName(v, author); err == nil {
			a.form, err = v.Form(t, a.hospital)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	a.sent, err = a.form.Sent(report, author)
	return a, err
}

// takeReport returns once a report is checked and on disk, or is of no use.
func (m *member) takeReport(a *arrival) error {
	t := a.form.Tally
	if t.Dropped != nil {
		return nil
	}
	if t.Seal != nil && !inSeal(t.Seal, a.seat(), a.hash) {
		return m.takeLateReport(a)
	}
	if t.Result != nil && m.tallyStates.find(t.Number) == nil {
		return m.put(m.evidence, t.Id, a.blob) // no share is due, and the hash says that it is the right one
	}
	var (
		d        *tallyState
		progress *wire.Progress
	)
	err := m.replica.Read(func(v *ledger.View) (err error) {
		if d, err = m.tallyStateFor(v, t); err == nil && t.Seal == nil && d.hasAnother(a.seat(), a.hash) {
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
	held, isNew := d.hold(a.seat(), a.hash, named)
	if held == nil {
		return nil
	}
	if isNew {
		held.err = m.checkAndVouch(d, held, a)
		d.settle(a.hash, held)
	}
	<-held.done
	return held.err
}

// checkAndVouch runs under the tally state's life, not the request's: a hospital that has heard
// from a quorum may hang up, and this member still needs the report for its share.
func (m *member) checkAndVouch(d *tallyState, held *heldReport, a *arrival) error {
	report, err := m.checkReport(d.life, a)
	if _, isFalse := errors.AsType[falseProof](err); isFalse {
		return m.accuseHospital(d, a, err)
	}
	if err != nil {
		return err
	}
	if err := m.put(m.evidence, d.id, a.blob); err != nil {
		return err
	}
	if err := d.add(a.seat(), a.hash, report); err != nil {
		return err
	}
	if a.form.Tally.Seal == nil {
		batchHandle := m.vouches.add(&wire.Vouch{Reports: a.ref()})
		d.mu.Lock()
		held.batchHandle = batchHandle
		d.mu.Unlock()
	}
	return nil
}

// accuseHospital keeps the first false report from a seat as evidence, and returns the refusal.
func (m *member) accuseHospital(d *tallyState, a *arrival, flaw error) error {
	d.mu.Lock()
	first := !d.accused[a.seat()]
	d.accused[a.seat()] = true
	d.mu.Unlock()
	if first {
		m.log.Warn("a hospital signed a false report", "hospital", a.hospital, "tally", d.number, "error", flaw)
		if err := m.put(m.evidence, d.id, a.blob); err != nil {
			return err
		}
		m.vouches.add(&wire.Vouch{FalseReports: a.ref()})
	}
	return wire.Refuse(wire.Reason_REASON_BAD_PROOF, "%v", flaw)
}

// takeLateReport vouches for a report that missed its seal, if that brings a stalled hospital back.
func (m *member) takeLateReport(a *arrival) error {
	t := a.form.Tally
	hospital, err := read(m.replica, func(v *ledger.View) (*wire.Hospital, error) { return v.Hospital(a.hospital) })
	if err != nil || !ledger.WantsLate(ledger.DutyOn(hospital, t.Panel), a.form.Spec, m.faulty(), t.Number) {
		return err
	}
	if err := take(m.limits.lateReports, hospital.Card.Key, 1, "this hospital has sent too many late reports"); err != nil {
		return err
	}
	_, err = m.checkReport(m.life, a)
	if _, isFalse := errors.AsType[falseProof](err); isFalse {
		return wire.Refuse(wire.Reason_REASON_BAD_PROOF, "%v", err)
	}
	if err == nil {
		m.vouches.add(&wire.Vouch{Reports: a.ref()})
	}
	return err
}

// chaseReport takes a report that others have vouched for, and that never came here.
func (m *member) chaseReport(ctx context.Context, tallyID []byte, candidate *wire.Candidate) error {
	blob, err := m.findEvidence(ctx, tallyID, candidate.Hash, candidate.Vouchers)
	if err != nil {
		return err
	}
	a, err := m.identify(ctx, blob)
	if err != nil {
		return err
	}
	return m.takeReport(a)
}

// chaseAccusation joins another member's accusation of a hospital, once it has checked the evidence.
func (m *member) chaseAccusation(ctx context.Context, d *tallyState, a *wire.Accusation) error {
	blob, _, err := m.recheck(ctx, d, a.Accused, blobs.Hash(a.Evidence))
	if _, isFalse := errors.AsType[falseProof](err); !isFalse {
		return cmp.Or(err, errors.New("a member accuses a hospital over a good report"))
	}
	if err := m.put(m.evidence, d.id, blob); err != nil {
		return err
	}
	m.vouches.add(&wire.Vouch{FalseReports: []*wire.ReportRef{{Tally: d.number, Seat: a.Accused, Hash: a.Evidence}}})
	return nil
}

// findEvidence returns a report or shares from this member's disk, or else from a peer.
func (m *member) findEvidence(ctx context.Context, tallyID, hash []byte, holders []uint32) ([]byte, error) {
	blob, err := m.evidence.Get(blobs.Hash(tallyID), blobs.Hash(hash))
	if errors.Is(err, blobs.ErrMissing) {
		return m.mesh.FetchEvidence(ctx, tallyID, hash, holders)
	}
	return blob, err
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
func (d *tallyState) hold(seat uint32, hash blobs.Hash, named bool) (_ *heldReport, isNew bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if held := d.reports[hash]; held != nil || d.seats[seat] > 0 && !named {
		return held, false
	}
	d.reports[hash] = &heldReport{seat: seat, done: make(chan struct{})}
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
