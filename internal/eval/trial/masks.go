package trial

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/segment"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// runWithMasks tries a model on any other targets as if those were all, and then on the masks.
func (on Machine) runWithMasks(ctx context.Context, m *prepare.Model, o Options) (r *Result, err error) {
	r, others, sample := &Result{Warnings: []string{}}, *m, o.Sample
	others.Spec, o.Sample = proto.CloneOf(m.Spec), sample.WithoutMasks()
	others.Spec.Targets = target.WithoutMasks(m.Spec.Targets)
	if len(others.Spec.Targets) > 0 {
		r, err = on.run(ctx, &others, o)
	}
	isKnown, misnamed := m.Original.NamesItsMasks(o.Outputs)
	switch {
	case r == nil:
		return nil, err
	case err == nil && sample == nil:
		err = ErrNoSample
	case err == nil:
		var isShown bool
		guarded := new(outcome)
		isShown, err = r.tryMasks(ctx, on, m.Spec, m.Original, sample, guarded)
		isKnown = isKnown || isShown
		if err == nil {
			err = r.compareWithElsewhere(ctx, on, m, sample, guarded)
		}
	}
	r.FarOff = cmp.Or(r.FarOff, misnamed)
	if r.FarOff == nil && !isKnown {
		r.FarOff = unknownOrder(m.Spec)
	}
	return r, err
}

// tryMasks also reports whether the sample shows the masks to be in the challenge's order.
func (r *Result) tryMasks(ctx context.Context, on Machine, spec *wire.ChallengeSpec, m *model.Model, sample *records.Set, into *outcome) (_ bool, err error) {
	swaps, isShown := swapsOf(m, sample)
	var (
		judge = sample.NewJudge()
		mu    sync.Mutex
		drawn = map[int]bool{}
	)
	into.predictions, err = on.predictJudged(ctx, m, sample, func(patient int, masks [][]byte) error {
		if !slices.ContainsFunc(masks, func(mask []byte) bool { return mask == nil }) {
			mu.Lock()
			drawn[patient] = true
			mu.Unlock()
		}
		if err := into.noteMasks(patient, masks); err != nil || judge == nil {
			return err
		}
		err := judge.Score(patient, masks)
		for _, s := range swaps {
			err = cmp.Or(err, s.score(patient, masks))
		}
		return err
	})
	if err != nil {
		return false, fmt.Errorf("%w: %w", ErrCannotRun, err)
	}
	failed := sample.Len() - len(drawn)
	r.Records, r.Failed = sample.Len(), max(r.Failed, failed)
	if failed > 0 {
		r.warn("the model gave an error, NaN or an unknown label for the masks of %d of %d patients. Hospitals give those the worst scores, and will not tell you.", failed, r.Records)
	}
	if failed == r.Records {
		r.FarOff = cmp.Or(r.FarOff, fmt.Errorf("it drew no usable mask for any of the %d patients; if submitted, it would use quota and get the worst scores", failed))
	}
	if judge == nil {
		return isShown, nil
	}
	regions, err := regionsOf(spec, judge, r.Records)
	if err != nil {
		return false, err
	}
	for _, s := range swaps {
		swapped, err := regionsOf(spec, s.Judge, r.Records)
		if err != nil {
			return false, err
		}
		isBetter, wrong := s.judge(m, regions, swapped)
		isShown, r.FarOff = isShown && isBetter, cmp.Or(r.FarOff, wrong)
	}
	r.Tables, r.Classes, r.Matrix = append(r.Tables, regions...), nil, nil
	r.Metrics = new(r.Tables.Overall())
	return isShown, nil
}

func regionsOf(spec *wire.ChallengeSpec, judge *segment.Judge, patients int) (metrics.Tables, error) {
	others := len(target.Tables(target.WithoutMasks(spec.Targets)))
	layout := counts.Layout{Tables: target.Tables(spec.Targets)[others:], Integers: judge.Integers()}
	layout.Binning = make([]*binning.Bins, len(layout.Tables))
	counted, err := layout.CountFunc(make([]int, patients*len(layout.Tables)), nil, nil)
	if err != nil {
		return nil, err
	}
	regions, _, err := figuresOf(layout, counted)
	return regions, err
}
