package receipt

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// VerifyRound checks the receipt for a round of a job as fully as that for a score, given the
// roster that vouched for the job, and the weights that the round must start from. It returns the round's
// tally, and the number of records of each hospital in its cohort. Its error is a [*Failure].
func (v *Verifier) VerifyRound(data []byte, roster uint32, job *ledger.JobStatus, round uint32, weights []int64) (*wire.Tally, []uint64, error) {
	c := v.newCheck(bytes.NewReader(data), Options{})
	place := func() (string, error) {
		if c.roster.Epoch < roster {
			return "", errors.New("the round is signed by members who had handed over")
		}
		t := c.Tally
		if !bytes.Equal(t.Job, job.Job.Id) || t.Round != round || !bytes.Equal(t.Id, ledger.RoundID(t.Job, round, weights)) {
			return "", errors.New("this is not the job's next round, on the weights that the earlier ones give")
		}
		// The round's receipt is fetched after the job's, and the challenge may have been amended in between.
		if t.Panel != ledger.TrainingPanel(c.spec.Name) || !ledger.SameButForAmendments(c.spec, job.Latest.Spec) || !proto.Equal(c.job.Spec, job.Job.Spec) {
			return "", errors.New("the round ran on other terms than the job's")
		}
		return "", ledger.CheckAdmittedSpec(c.spec)
	}
	if _, err := c.take(c.steps(step{"place", place})); err != nil {
		return nil, nil, err
	}
	return c.Tally, ledger.CohortRecords(c.panel, c.Tally), nil
}
