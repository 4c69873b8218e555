package state

import (
	"errors"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Form returns the form for a hospital on a tally's panel.
func (v *View) Form(t *wire.Tally, hospital string) (_ *form.Form, err error) {
	defer Catch(&err)
	if err := errors.Join(version.Reports.Check(t.ReportFormat), version.Figures.Check(t.Figures)); err != nil {
		return nil, err
	}
	f := &form.Form{Consortium: v.at.Consortium, Job: v.JobOf(t), Spec: v.SpecOf(t.Panel), Generation: v.at.Generation}
	f.Enrolment, err = v.Enrolment(t.Panel, hospital)
	if err != nil {
		return nil, err
	}
	if f.Enrolment.KeyEpoch != v.KeyEpochOf(t) {
		return nil, UnderEarlierKey(hospital)
	}
	f.Key, err = v.Key(v.KeyEpochOf(t))
	if err != nil {
		return nil, err
	}
	f.Sharings = Keys.Must(v, NumberID(v.KeyEpochOf(t)))
	f.Finalists = v.Numbered(t.Step.GetFinalists())
	f.SetTally(t)
	return f, nil
}

// UnderEarlierKey returns the refusal of a hospital whose enrolment is not under its challenge's key.
func UnderEarlierKey(hospital string) error {
	return wire.Refuse(wire.Reason_REASON_NOT_OPEN, "%s enrolled under an earlier key, and must enrol again", hospital)
}

// Terms returns the terms of a tally. Until it is published, the sharing of its key can change.
func (v *View) Terms(t *wire.Tally) (terms form.Terms, err error) {
	defer Catch(&err)
	terms = form.Terms{Epoch: v.KeyEpochOf(t), Decrypted: v.Decrypted(t), Centred: t.Job != nil || t.Step.GetKind() == wire.Step_KIND_SUMS}
	if t.Result != nil {
		terms.Key, err = v.KeyAsShared(terms.Epoch, t.Result.Sharing)
	} else {
		terms.Key, err = v.Key(terms.Epoch)
	}
	return terms, err
}

// Decrypted returns how many of a tally's counts are decrypted.
func (v *View) Decrypted(t *wire.Tally) int {
	if job := v.JobOf(t); job != nil {
		return v.PlanOf(job).Decrypted(t.Round)
	}
	if t.Step != nil {
		return form.RoundOf(v.SpecOf(t.Panel), t).Totals()
	}
	return form.ShapeOf(v.SpecOf(t.Panel), t).Published()
}

// KeyEpochOf returns the epoch of the key under which a tally's reports are encrypted.
func (v *View) KeyEpochOf(t *wire.Tally) uint32 {
	return Challenges.Must(v, form.ChallengeOf(t.Panel)).KeyEpoch
}
