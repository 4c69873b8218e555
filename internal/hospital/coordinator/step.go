package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/centred"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A rerun is the coordinator of a finalist that a step of a centred round runs again. The ledger asks for no report on that, so it claims nothing.
type rerun struct{ *assignment }

func (rerun) Claim(bool) {}

// Finalists notes the step's question for good, before any record is read for it.
func (a *assignment) Finalists(ctx context.Context) ([]worker.Job, error) {
	t := a.form.Tally
	_, finalists, err := a.coordinator.Site.ReadStep(ctx, t.Number)
	if err == nil {
		finalists, err = checkStep(&a.form, finalists)
	}
	if err == nil {
		err = a.coordinator.History.Answer(t.Panel, t.Step.Kind.String(), wire.Digest("question", t.Id, wire.Encode(t.Step), fmt.Append(nil, t.NoiseWidth)))
	}
	if err != nil {
		return nil, fmt.Errorf("staying out of the centred round of %s: %w", a.form.Spec.Name, err)
	}
	return lists.Map(finalists, func(finalist *wire.Tally) worker.Job {
		own := &assignment{coordinator: a.coordinator, form: *a.form.OfFinalist(finalist), set: a.set}
		return worker.Job{Coordinator: rerun{own}, Form: own.form, Set: a.set, Turn: a.turn}
	}), nil
}

// checkStep holds a step against the terms that the hospital accepted, and returns its own among all the finalists. It adds the charges up
// from the noise that is asked for, and takes the ledger's word for none. Whichever finalists and top class are named, the hospital's weights bound its vectors.
func checkStep(f *form.Form, all []*wire.Tally) (named []*wire.Tally, _ error) {
	spec, t := f.Spec, f.Tally
	named = slices.DeleteFunc(slices.Clone(all), func(own *wire.Tally) bool {
		return own.Result == nil || own.Proof == nil || !slices.Contains(t.Step.Finalists, own.Number)
	})
	if !spec.CentredRound || len(named) == 0 || !slices.Equal(lists.Map(named, (*wire.Tally).GetNumber), t.Step.Finalists) {
		return nil, errors.New("the terms have none, or the step is not on proved finalists that have been published")
	}
	cohort, left := named[0].Seal.GetCohort(), form.OwnBudget(spec.Noise)*centred.FirstPercent/100
	for _, finalist := range all {
		if finalist.Seal == nil {
			continue
		}
		cost := form.SealCost(spec, finalist, len(cohort))
		if cost > left || !slices.Equal(finalist.Seal.Cohort, cohort) || len(cohort) < int(spec.MinHospitals) {
			return nil, errors.New("the first round took more than its share of the budget, or had no one cohort")
		}
		left -= cost
	}
	percent := map[wire.Step_Kind]uint64{wire.Step_KIND_LENGTHS: centred.LengthsPercent, wire.Step_KIND_SUMS: centred.WeighedPercent}[t.Step.Kind]
	if t.Step.Top >= centred.Classes || form.SealCost(spec, t, len(cohort)) > form.OwnBudget(spec.Noise)*percent/100 {
		return nil, errors.New("the step has less noise than its share of the budget pays for")
	}
	return named, nil
}
