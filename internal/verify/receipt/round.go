package receipt

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Round is one of a job's that has been checked.
type Round struct {
	Tally   *wire.Tally
	Records []uint64 // of each hospital in its cohort
	Caution *Step    // if fewer members than its threshold can use its key
}

// VerifyRound checks the receipt for a round of a job as fully as that for a score, given the
// roster that vouched for the job, and the weights that the round must start from. Its error is a [*Failure].
func (v *Verifier) VerifyRound(data []byte, roster uint32, job *state.Training, round uint32, weights []int64) (*Round, error) {
	c := v.newCheck(bytes.NewReader(data), Options{})
	place := func() (string, error) {
		if c.roster.Epoch < roster {
			return "", errors.New("the round is signed by members who had handed over")
		}
		t := c.Tally
		if !bytes.Equal(t.Job, job.Job.Id) || t.Round != round || !bytes.Equal(t.Id, state.RoundID(t.Job, round, weights)) {
			return "", errors.New("this is not the job's next round, on the weights that the earlier ones give")
		}
		// The round's receipt is fetched after the job's, and the challenge may have been amended in between.
		if t.Panel != form.TrainingPanel(c.spec.Name) || !form.SameButForAmendments(c.spec, job.Spec) || !proto.Equal(c.job.Spec, job.Job.Spec) {
			return "", errors.New("the round ran on other terms than the job's")
		}
		return "", form.CheckSpec(c.spec)
	}
	passed, err := c.take(nil, step{"ledger", c.ledger})
	if err == nil {
		_, err = c.take(passed, c.steps(step{"place", place})...)
	}
	if err != nil {
		return nil, err
	}
	checked := &Round{Tally: c.Tally, Records: state.CohortRecords(c.panel, c.Tally)}
	if c.least < c.key.Threshold() {
		checked.Caution = &Step{Name: "key", Detail: "the key " + c.whoCanDecrypt()}
	}
	return checked, nil
}
