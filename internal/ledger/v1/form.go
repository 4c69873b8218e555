package v1

import (
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Form is what one hospital must prove for one tally. Every part of it comes from the ledger and
// none from the hospital, which is what keeps a report from being moved, copied or bent.
type Form struct {
	Consortium []byte
	Tally      *wire.Tally
	Job        *wire.Job // if the tally is a round of one
	Spec       *wire.ChallengeSpec
	Enrolment  *wire.Enrolment
	Key        *tally.Key

	sharings *wire.CollectiveKey // every way in which Key has been shared
}

// Form returns the form for a hospital on a tally's panel.
func (v *View) Form(t *wire.Tally, hospital string) (_ *Form, err error) {
	defer catch(&err)
	f := &Form{Consortium: v.at.Consortium, Job: v.jobOf(t), Spec: v.specOf(t.Panel)}
	f.Enrolment, err = v.Enrolment(t.Panel, hospital)
	if err != nil {
		return nil, err
	}
	if f.Enrolment.KeyEpoch != v.keyEpochOf(t) {
		return nil, errEarlierKey(hospital)
	}
	f.Key, err = v.Key(v.keyEpochOf(t))
	if err != nil {
		return nil, err
	}
	f.sharings = keys.must(v, numberID(v.keyEpochOf(t)))
	f.SetTally(t)
	return f, nil
}

// SetTally puts a form, which has its terms and its enrolment, on a tally. The form's copy has the strides of its own seat.
func (f *Form) SetTally(t *wire.Tally) {
	f.Tally = t
	if own := SamplingOfSeat(f.Spec, t, f.Enrolment.GetRecords()); own != t.Sampling {
		f.Tally = proto.CloneOf(t)
		f.Tally.Sampling = own
	}
}

func (v *View) decrypted(t *wire.Tally) int {
	if job := v.jobOf(t); job != nil {
		return v.planOf(job).Decrypted(t.Round)
	}
	return Layout(v.specOf(t.Panel)).Published()
}

func (v *View) keyEpochOf(t *wire.Tally) uint32 {
	return challenges.must(v, ChallengeOf(t.Panel)).KeyEpoch
}
