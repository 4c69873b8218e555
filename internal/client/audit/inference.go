package audit

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var errNoModel = errors.New("the audit was not given this model")

func (r *Record) proofsDue(scores []*wire.Tally) Check {
	c := Check{Name: "proofs due", Claim: "a proof of inference was due on every model in a challenge that requires one, and on none in a challenge that has them off"}
	for _, t := range scores {
		spec := r.challenges[submissionOf(t).Challenge].GetSpec()
		if setting := spec.GetInference(); t.Proof == nil && setting == wire.Inference_INFERENCE_REQUIRED || t.Proof != nil && setting == wire.Inference_INFERENCE_OFF {
			c.find("tally %d is not on the terms of %s", t.Number, spec.GetName())
		}
	}
	return c
}

func (a *auditor) modelOf(t *wire.Tally) []byte {
	submission, _ := form.SubmissionOf(t) // the replay has read it
	if t.Step != nil {
		return nil
	}
	return a.Client.HeldModel(a.record.challenges[submission.GetChallenge()].GetSpec(), submission.GetModel())
}

// inferenceClaim says whose word the proofs of inference rest on, if there are any.
func (a *auditor) inferenceClaim(published []*wire.Tally) string {
	proved, held, external, claim := 0, 0, 0, ""
	for _, t := range published {
		switch {
		case t.Proof == nil || t.Step != nil:
		case a.record.challenges[submissionOf(t).Challenge].GetSpec().GetExternalModel() != nil:
			external++
		case a.modelOf(t) != nil:
			proved, held = proved+1, held+1
		default:
			proved++
		}
	}
	if external > 0 {
		claim = fmt.Sprintf("; running the model is not proved for %d, since the hospitals did that themselves", external)
	}
	if proved == 0 {
		return claim
	}
	return claim + fmt.Sprintf("; inference is proved for %d, of which this audit had the models to check %d, and a quorum vouched for the rest", proved, held)
}

// checkInference checks a report's proof of inference, or returns errNoModel.
func (a *auditor) checkInference(hospital string, sent proving.Sent) (err error) {
	form := sent.Form
	switch file := a.modelOf(form.Tally); {
	case form.Tally.Step != nil:
		sent.Model, err = proving.StepModel(form)
	case file == nil:
		return errNoModel
	default:
		sent.Model, err = proving.ModelOf(form.Spec, form.Tally, file)
	}
	if err != nil {
		return err
	}
	sent.Features, err = proving.NewCache().Features(form, func() ([]byte, error) { return a.view().FeatureCommitments(form.Tally.Panel, hospital) })
	if err != nil {
		return err
	}
	return proving.Check([]proving.Sent{sent})[0].Inference
}
