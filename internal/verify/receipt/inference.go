package receipt

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// inferences is what is found out about the proofs of inference while the stream goes by.
type inferences struct {
	model *proving.Model // nil unless the proofs are to be checked
	// checked is set if they are checked here, or were when the verifier first summed these reports.
	checked bool
	// err is about the model. Each of flaws is about the proofs of a batch, at the place where it begins.
	err   error
	flaws []error
}

// prepareInferences makes the integer model, if proofs are due and the verifier has the model's file. A step's needs no file.
func (c *check) prepareInferences() {
	if in := &c.inferences; c.Tally.Step != nil {
		in.flaws, in.checked = make([]error, len(c.Forms)), true
	} else if c.Tally.Proof != nil && c.model != nil {
		in.flaws = make([]error, len(c.Forms))
		in.model, in.err = proving.ModelOf(c.spec, c.Tally, c.model)
		in.checked = in.model != nil
	}
}

// lacksInference reports whether the receipt leaves out proofs of inference that could have been checked.
func (c *check) lacksInference() bool {
	return (c.model != nil || (c.Tally.Step != nil && !c.short)) && c.withoutInference.Load()
}

// checkProofs checks the row proofs of some reports, from a place in the cohort on. If it has the model
// it checks their proofs of inference with them, and leaves that verdict for its own step.
func (c *check) checkProofs(from int, sent []proving.Sent) (reports []*tally.Report, errs []error) {
	if !c.completeForInference(from, sent) {
		return c.key.CheckReports(lists.Map(sent, func(s proving.Sent) tally.SentReport { return s.Row }))
	}
	var flaws []error
	for _, v := range proving.Check(sent) {
		reports, errs, flaws = append(reports, v.Report), append(errs, v.Row), append(flaws, v.Inference)
	}
	c.inferences.flaws[from] = c.blame("report", from, flaws...)
	return reports, errs
}

// completeForInference gives each report the model and its hospital's feature commitments, and says whether it could.
func (c *check) completeForInference(from int, sent []proving.Sent) bool {
	in := &c.inferences
	if !in.checked || c.withoutInference.Load() {
		return false
	}
	for i := range sent {
		features, err := c.decoded.Features(sent[i].Form, func() ([]byte, error) { return c.features[from+i], nil })
		if err != nil {
			in.flaws[from] = c.blame("feature commitments", from+i, err)
			return false
		}
		sent[i].Model, sent[i].Features = in.model, features
		if c.Tally.Step != nil {
			sent[i].Model, err = proving.StepModel(sent[i].Form)
		}
		if err != nil {
			in.flaws[from] = c.blame("report", from+i, err)
			return false
		}
	}
	return true
}

// inference says how much of the proofs of inference held here, and how much they cover.
func (c *check) inference() (string, error) {
	if c.model != nil {
		if err := proving.CheckFile(c.Tally, c.model); err != nil {
			return "", err
		}
	}
	claim := "that its counts are exactly the integer model's results on every record that it enrolled"
	if sampling := form.SamplingOfScore(c.Tally); form.IsSampled(sampling) {
		claim = fmt.Sprintf("that its counts are the totals of results to which it had committed, and that those are the integer model's on a sample of at least one record in %d, drawn by the members' coin", sampling.Stride)
	}
	quorumsWord := "a quorum of members vouched for each hospital's proof " + claim + ". "
	const ranElsewhere, ofRisks = "running the model is not proved, since each hospital did that by itself. ", "that its counts are those of the risks that it enrolled"
	switch err := cmp.Or(c.inferences.err, cmp.Or(c.inferences.flaws...)); {
	case err != nil:
		return "", err
	case c.lacksInference() && c.spec.ExternalModel == nil:
		return "", ErrWithoutInference
	case (c.Tally.Proof == nil) != (c.Tally.Sampling == nil):
		return "", errors.New("the tally says in one place that inference is proved, and in another that it is not")
	case c.Tally.Proof != nil && !boundCovers(c.Tally.Sampling):
		return "", errors.New("the tally's strides are not ones that the ledger's rule can give, so the score's bound would not hold")
	case !proto.Equal(c.Tally.Seal.Sampling, form.SamplingOfCohort(c.spec, c.panel, c.Tally, c.Tally.Seal.Cohort)):
		return "", errors.New("the seal does not state the longest strides in its cohort, so the score's bound would not hold")
	case form.IsSpare(c.Tally):
		return "", nil
	case c.Tally.Step != nil && !c.short:
		return fmt.Sprintf("each of the %d hospitals proved every patient's class of length, and any weight, from the bins to which it had committed in the finalists' own reports", len(c.Forms)), nil
	case c.Tally.Proof == nil && c.spec.Inference == wire.Inference_INFERENCE_REQUIRED:
		return "", errors.New("the challenge requires proofs of inference, and this score has none")
	case c.Tally.Proof == nil:
		return "not proved for this score, so the hospitals' word is taken that they ran the model", nil
	case c.spec.ExternalModel != nil && (c.short || c.withoutInference.Load()):
		return ranElsewhere + "A quorum of members vouched for each one's proof " + ofRisks + ", which this receipt leaves out", nil
	case c.spec.ExternalModel != nil:
		return ranElsewhere + "Each one's proof " + ofRisks + " was checked here", nil
	case c.short:
		return quorumsWord + "A short receipt does not hold those proofs", nil
	case c.withoutInference.Load():
		return quorumsWord + "This receipt leaves them out, so the proofs were not checked here: that takes the model's file, which is the team's to share, and the whole receipt", nil
	case !c.inferences.checked:
		return quorumsWord + "The receipt holds them, but the proofs were not checked here: that takes the model's file, which is the team's to share", nil
	case c.Tally.Proof.Version > 1:
		return fmt.Sprintf("this is the integer model that was submitted, and each of the %d hospitals proved %s. An ONNX file from which it was made may behave otherwise", len(c.Forms), claim), nil
	}
	return fmt.Sprintf("the model's file gives the integer model that a quorum named, and each of the %d hospitals proved %s. The file itself is not proved, and may behave otherwise", len(c.Forms), claim), nil
}

// boundCovers reports whether a score's bound holds for these strides. It is worked out from the stride
// behind the front, so the front must be sampled at least as densely.
func boundCovers(sampling *wire.Sampling) bool {
	return sampling.RareStride >= 1 && sampling.RareStride <= sampling.Stride
}
