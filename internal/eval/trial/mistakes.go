package trial

import (
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// unknownOrder says if a model has several targets, and neither its outputs' names nor the team says that they are in the challenge's order.
func unknownOrder(m *prepare.Model, stated []string) error {
	if m.Original == nil { // an integer model has its terms in it
		return nil
	}
	namesTargets, err := m.Original.NamesItsTargets(stated)
	if err != nil {
		return err
	}
	namesMasks, err := m.Original.NamesItsMasks(stated)
	if err != nil || (namesTargets && namesMasks) {
		return err
	}
	labels := lists.Map(m.Spec.Targets, (*wire.Target).GetLabel)
	return fmt.Errorf("its outputs are not named after the targets. If they are in the challenge's order, "+
		"say so with --outputs %q, or outputs= in Python. Otherwise fit or export it in that order", strings.Join(labels, ","))
}

// lostGaps says if the file's converter is known to have changed where its trees send a missing value.
func lostGaps(m *prepare.Model) error {
	if m.Original == nil {
		return nil
	}
	columns, mayBeMissing := challenge.Schema(m.Spec).Columns, make([]bool, len(m.Spec.Features))
	for i, name := range m.Spec.Features {
		mayBeMissing[i] = columns[name].Missing
	}
	return m.Original.CheckGaps(mayBeMissing)
}

// onTheFence is how near to one half a risk may be to go with either label, since the two are rounded apart.
const onTheFence = 1e-4

// judge notes the mistakes that a model's own predictions on a sample show, and returns them as answers.
func (r *Result) judge(spec *wire.ChallengeSpec, sample *records.Set, predictions []readout.Prediction) answers {
	tables, own, moved := target.Tables(target.WithoutMasks(spec.Targets)), answersOf(spec, predictions), 0
	for i, p := range predictions {
		if t := tables[i%len(tables)]; !p.Failed && len(t.Classes) == 2 && math.Abs(p.Risk-0.5) > onTheFence && (p.Risk > 0.5) != (p.Class == 1) {
			r.Disagreeing++
			if t.HasBins() && t.Threshold == 0 {
				moved++
			}
		}
	}
	r.Failed = max(r.Failed, own.failed)
	if own.failed > 0 {
		r.FarOff = also(r.FarOff, fmt.Errorf("it gave an error or NaN on %d of %d records. Hospitals would count such records as %s, and not tell you. Give every record an answer", own.failed, sample.Len(), Fallback(spec)))
	}
	if moved > 0 {
		r.FarOff = also(r.FarOff, fmt.Errorf("on %d of %d records its label disagrees with risk > 0.5, and hospitals would move each such risk to 0.5. "+
			"Leave the label out, or rescale the risk so that your cut-off lies at 0.5", moved, sample.Len()))
	}
	if rows := sample.Rows(); rows != nil {
		r.FarOff = also(r.FarOff, worseThanChance(tables, rows, own))
	}
	return own
}

// tryPublic looks at the challenge's sample too, for the mistakes that need neither bins nor a second run.
func (r *Result) tryPublic(ctx context.Context, on Machine, m *prepare.Model, set *records.Set) (err error) {
	public, ran := new(Result), new(outcome)
	if m.Original != nil && len(m.Original.Outputs.Masks) > 0 {
		err = public.tryMasks(ctx, on, m.Spec, m.Original, set, ran)
	} else {
		ran.predictions, _, err = public.predictOn(ctx, on, m, set, func(set *records.Set) ([]readout.Prediction, error) { return on.predict(ctx, m.Original, set) })
	}
	if err != nil {
		return err
	}
	if len(ran.predictions) > 0 {
		public.judge(m.Spec, set.WithoutMasks(), ran.predictions)
	}
	if public.FarOff != nil {
		r.FarOff = also(r.FarOff, fmt.Errorf("tried on the challenge's own sample, %w", public.FarOff))
	}
	return nil
}

// tryMadeUp finds, where there is no sample, a model that the runtime cannot load or that answers nothing. It always returns an error.
func (r *Result) tryMadeUp(ctx context.Context, on Machine, m *prepare.Model) error {
	if m.Original == nil || m.Original.Bundle != nil {
		r.answersMadeUp = m.Integer != nil
		return ErrNoSample
	}
	set := &records.Set{Schema: challenge.Schema(m.Spec)}
	for _, spread := range []int{1, 2, 100} {
		for i := range set.Schema.Width() {
			set.Features = append(set.Features, float32(1+i%spread))
		}
	}
	predictions, err := on.predict(ctx, m.Original, set)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrCannotRun, err)
		r.answersMadeUp = m.Integer != nil && !MayPass(err)
		return also(ErrNoSample, err)
	}
	r.answersMadeUp = true
	if answersOf(m.Spec, predictions).failed == set.Len() {
		r.FarOff = also(r.FarOff, fmt.Errorf("it gave an error or NaN on all %d made-up records, and would be scored as always predicting %s. Give a sample if real ones would differ", set.Len(), Fallback(m.Spec)))
	}
	return ErrNoSample
}
