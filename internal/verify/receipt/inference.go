package receipt

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// inferences is what is found out about the proofs of inference while the stream goes by.
type inferences struct {
	model   *proving.Model     // nil unless the proofs are to be checked
	columns []*proving.Columns // in the cohort's order
	// err is about the model or the columns. Each of flaws is about the proofs of a batch, at the place where it begins.
	err   error
	flaws []error
}

var errColumnsCount = errors.New("there must be columns for each hospital if inference was proved, and otherwise none")

// readColumns allows columns exactly where they are used, so that no byte of a receipt goes unchecked.
func (c *check) readColumns() error {
	if c.Tally.Proof != nil {
		if err := c.checkColumns(); err != nil {
			return err
		}
	}
	if c.stream.next(columnsPart) != nil {
		return errColumnsCount
	}
	return nil
}

func (c *check) checkColumns() error {
	in := &c.inferences
	in.columns, in.flaws = make([]*proving.Columns, len(c.Forms)), make([]error, len(c.Forms))
	next := func() ([]byte, error) {
		if field := c.stream.next(columnsPart); field != nil {
			return field.Columns[0], nil
		}
		return nil, errColumnsCount
	}
	err := c.inBatches(next, func(b batch) error {
		var enrolments []*wire.Enrolment
		for _, form := range c.Forms[b.from:][:len(b.blobs)] {
			enrolments = append(enrolments, form.Enrolment)
		}
		columns, errs := c.verified.Check(c.spec, enrolments, b.blobs)
		copy(in.columns[b.from:], columns)
		in.flaws[b.from] = c.blame("columns", b.from, errs...)
		return nil
	})
	if in.err = cmp.Or(in.flaws...); err == nil && in.err == nil && c.model != nil {
		in.model, in.err = proving.ModelOf(c.spec, c.Tally, c.model)
	}
	return err
}

// checkInferences checks the proofs of some reports, from a place in the cohort on, if it has the model.
func (c *check) checkInferences(from int, sent []proving.Sent) {
	in := &c.inferences
	if in.model == nil || in.err != nil {
		return
	}
	for i := range sent {
		sent[i].Model, sent[i].Columns = in.model, in.columns[from+i]
	}
	in.flaws[from] = c.blame("report", from, proving.Check(sent)...)
}

// inference says how much of the proofs of inference held. Without the model, that is the columns alone.
func (c *check) inference() (string, error) {
	if c.model != nil {
		if err := proving.CheckFile(c.Tally, c.model); err != nil {
			return "", err
		}
	}
	const quorumsWord = "a quorum of members checked each hospital's proof that its counts are this model's results on its records. "
	switch err := cmp.Or(c.inferences.err, cmp.Or(c.inferences.flaws...)); {
	case err != nil:
		return "", err
	case c.Tally.Proof == nil && c.spec.Inference == wire.Inference_INFERENCE_REQUIRED:
		return "", errors.New("the challenge requires proofs of inference, and this score has none")
	case c.Tally.Proof == nil:
		return "not proved for this score, so the hospitals' word is taken that they ran the model", nil
	case c.short:
		return quorumsWord + "A short receipt does not hold those proofs", nil
	case c.inferences.model == nil:
		return quorumsWord + "The commitments to those records were checked here, but the proofs were not: that takes the model's file, which is the team's to share", nil
	}
	return fmt.Sprintf("the model's file gives the integer model that a quorum named, and each of the %d hospitals proved that its counts are exactly that model's results on every record that it enrolled",
		len(c.Forms)), nil
}
