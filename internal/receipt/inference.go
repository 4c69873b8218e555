package receipt

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/proving"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// inference checks as much of the proofs of inference as it can. Without the model, that is the columns alone.
func (c *check) inference() (string, error) {
	if c.model != nil {
		if err := proving.CheckFile(c.Tally, c.model); err != nil {
			return "", err
		}
	}
	if c.Tally.Proof == nil && c.spec.Inference == wire.Inference_INFERENCE_REQUIRED {
		return "", errors.New("the challenge requires proofs of inference, and this score has none")
	}
	if c.Tally.Proof == nil {
		return "not proved for this score, so the hospitals' word is taken that they ran the model", nil
	}
	columns, err := c.columns()
	if err != nil {
		return "", err
	}
	if c.model == nil {
		return "a quorum of members checked each hospital's proof that its counts are this model's results on its records. " +
			"The commitments to those records were checked here, but the proofs were not: that takes the model's file, which is the team's to share", nil
	}
	model, err := proving.ModelOf(c.spec, c.Tally, c.model)
	if err != nil {
		return "", err
	}
	for i := range c.inferences {
		c.inferences[i].Model, c.inferences[i].Columns = model, columns[i]
	}
	for from := 0; from < len(c.inferences); from += batchSize {
		if err := c.blameFirst("report", from, proving.Check(c.inferences[from:min(from+batchSize, len(c.inferences))])); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("the model's file gives the integer model that a quorum named, and each of the %d hospitals proved that its counts are exactly that model's results on every record that it enrolled",
		len(c.Forms)), nil
}

func (c *check) columns() (all []*proving.Columns, _ error) {
	for from := 0; from < len(c.Forms); from += batchSize {
		var enrolments []*wire.Enrolment
		for _, form := range c.Forms[from:min(from+batchSize, len(c.Forms))] {
			enrolments = append(enrolments, form.Enrolment)
		}
		columns, errs := c.verified.Check(c.spec, enrolments, c.receipt.Columns[from:][:len(enrolments)])
		if err := c.blameFirst("columns", from, errs); err != nil {
			return nil, err
		}
		all = append(all, columns...)
	}
	return all, nil
}

// checkColumnsCount allows columns exactly where they are used, so that no byte of a receipt goes unchecked.
func (c *check) checkColumnsCount() error {
	if due := c.Tally.Proof != nil; due && len(c.receipt.Columns) != len(c.Forms) || !due && len(c.receipt.Columns) > 0 {
		return errors.New("there must be columns for each hospital if inference was proved, and otherwise none")
	}
	return nil
}

// blameFirst names the first hospital with an error, of those from a place in the cohort on.
func (c *check) blameFirst(what string, from int, errs []error) error {
	err := cmp.Or(errs...)
	if err == nil {
		return nil
	}
	return fmt.Errorf("the %s of %s: %w", what, c.panel.Seats[c.Tally.Seal.Cohort[from+slices.Index(errs, err)]].Hospital, err)
}
