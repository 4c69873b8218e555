package receipt

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A step of a centred round has a receipt of the same form as a score's. Its state proof has every finalist and every earlier step,
// so the verifier works out again what the step had to be. What those decrypted to, and what a finalist carries, rest on their own receipts.

// carriedBytes is about what each of its finalists has there for each hospital.
const carriedBytes = 140

// stepRecords are those that only a step has.
type stepRecords struct {
	view      *state.View
	round     *state.CentredRound
	due       *wire.Tally // what the rules must have begun
	finalists []*wire.Tally
}

func (r *Records) readStep(v *state.View) (err error) {
	if err := form.CheckSpec(r.spec); err != nil {
		return err
	}
	r.view = v
	r.round, err = v.CentredRound(r.panel.Challenge)
	if err != nil {
		return err
	}
	if r.round == nil || !slices.Contains(r.round.Centred.Steps, r.Tally.Number) {
		return errors.New("the tally is no step of its final's centred round")
	}
	r.due, err = v.StepAfter(r.round, slices.Index(r.round.Centred.Steps, r.Tally.Number), r.Tally.Saved.Height)
	for _, number := range r.due.GetStep().GetFinalists() {
		finalist, _ := v.Tally(number) // which StepAfter has read
		r.finalists = append(r.finalists, finalist)
	}
	if err == nil && !proto.Equal(r.due.Step, r.Tally.Step) {
		return errors.New("the step has other finalists or weights than those that follow from the earlier rounds")
	}
	if form.IsSpare(r.Tally) { // whose seal leaves its cohort to the final
		r.Tally = proto.CloneOf(r.Tally)
		r.Tally.Seal.Cohort, r.Tally.Seal.Seats = r.round.Cohort, uint32(len(r.panel.Seats))
	}
	return err
}

// step is in place of the step for a submission.
func (c *check) step() (string, error) {
	t, kind := c.Tally, c.Tally.Step.Kind
	switch {
	case !bytes.Equal(t.Id, c.due.Id) || t.Panel != c.due.Panel || t.NoiseWidth != c.due.NoiseWidth || !proto.Equal(t.Proof, c.due.Proof) || !proto.Equal(t.Sampling, c.due.Sampling):
		return "", errors.New("the step has other noise or proofs than those that the terms call for")
	case !slices.Equal(t.Seal.Cohort, c.round.Cohort):
		return "", errors.New("the step was sealed over another cohort than the final's")
	case kind != wire.Step_KIND_LENGTHS && (c.round.Last().GetNumber() != t.Number || slices.Max(c.round.Centred.Steps) != t.Number):
		return "", errors.New("both the centred sums and the spare were begun and sealed")
	case kind == wire.Step_KIND_LENGTHS:
		return fmt.Sprintf("it counts the patients by how far %d of the %d finalists disagree on them; those are the proved ones that the first round does not show to be far worse than the middle",
			len(c.finalists), len(c.round.Tallies)), nil
	case kind == wire.Step_KIND_SUMS:
		return fmt.Sprintf("it sums the losses of the %d finalists that were kept, less their mean; by the decrypted lengths, classes up to %d keep their whole weight, which leaves about %d records' worth, and one patient moves the sums by at most %d steps",
			len(c.finalists), t.Step.Top, t.Step.Weight, form.RoundOf(c.spec, t).Sensitivity()), nil
	}
	return fmt.Sprintf("it is the spare of %d finalists, and no centred sum was sealed", len(c.finalists)), nil
}

// spareSum is in place of the step for the reports.
func (c *check) spareSum() (string, error) {
	sum, err := c.view.SpareSum(c.key, c.Tally)
	if err != nil {
		return "", err
	}
	c.sum, err = sum.WithNoise(c.Tally.Result.Coin)
	if err != nil {
		return "", err
	}
	c.shareSet = c.stream.next(sharesPart).GetShares()
	return "the sum was recomputed from the ciphertexts that the finalists carry, which their own receipts check against the hospitals' reports", c.stream.end()
}

// ranking is in place of the step for the metrics.
func (c *check) ranking() (_ string, err error) {
	if c.Tally.Step.Kind == wire.Step_KIND_LENGTHS {
		return "", nil
	}
	var scores []*score.Score
	for _, finalist := range c.finalists {
		row, err := state.RowOf(finalist)
		if err != nil {
			return "", err
		}
		s, err := score.ForRanking(c.spec, c.panel, row)
		if err != nil {
			return "", err
		}
		scores = append(scores, s)
	}
	c.pooled, err = score.Pool(c.round, scores)
	return "each finalist's figure was computed here, from those sums and from the scores of the first round", err
}

// carrying returns next, which must give a finalist's reports in order, and a check of what the ledger says that they carry.
// That check is for when they have all held. A tally that is not published carries nothing yet.
func (c *check) carrying(next func() ([]byte, error)) (_ func() ([]byte, error), verdict func() error) {
	if !c.Tally.Carries || c.plaintext != nil {
		return next, func() error { return nil }
	}
	carried, place := new(wire.Carried), 0
	read := func() ([]byte, error) {
		blob, err := next()
		if _, report, flaw := wire.OpenReportInReceipt(blob); flaw == nil {
			_ = c.Forms[place].Carry(carried, report) // a report that it refuses fails its own check too
		}
		place++
		return blob, err
	}
	return read, func() error {
		if c.withoutInference.Load() { // the commitments went with those proofs, and rest on the same quorum's word
			carried.Outcomes = c.Tally.Result.Carried.GetOutcomes()
		}
		if !proto.Equal(carried, c.Tally.Result.Carried) {
			return errors.New("the ledger carries other commitments or ciphertexts to the centred round than these reports have")
		}
		return nil
	}
}
