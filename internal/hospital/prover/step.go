package prover

import (
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	ww "github.com/tallyboard/tallyboard/internal/hospital/workerwire"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// mostSharedBins is for how many bins the shared prover takes a step of a centred round. Each takes about 30 bytes there.
const mostSharedBins = 1 << 20

// A step is what a prover keeps of one until it commits.
type step struct {
	form form.Form
	bins []int32
}

// withoutOutcome leaves out of a finalist what grows with its cohort, or a message might have no room for them all.
func withoutOutcome(t *wire.Tally) *wire.Tally {
	return &wire.Tally{Id: t.Id, Panel: t.Panel, Submission: t.Submission, Entered: t.Entered, Proof: t.Proof, Sampling: t.Sampling, ReportFormat: t.ReportFormat}
}

func (c *conversation) admitStep(a *ww.Admit, bins recordset.Bins) (err error) {
	if a.OnlySmall && len(bins) > mostSharedBins {
		return proving.ErrLarge
	}
	c.step = &step{bins: bins.ByRecord(len(a.Finalists))}
	c.step.form, err = a.Step.Parse()
	if err != nil {
		return err
	}
	c.step.form.Finalists = a.Finalists
	c.model, err = proving.StepModel(&c.step.form)
	return err
}
