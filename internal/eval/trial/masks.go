package trial

import (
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

// runWithMasks tries a model on the targets that are not masks as if those were all, and then on any masks.
func (r *Result) runWithMasks(ctx context.Context, on Machine, m *prepare.Model, o Options) error {
	if len(target.WithoutMasks(m.Spec.Targets)) == len(m.Spec.Targets) {
		return r.run(ctx, on, m, o)
	}
	others, sample := *m, o.Sample
	others.Spec, o.Sample = proto.CloneOf(m.Spec), sample.WithoutMasks()
	others.Spec.Targets = target.WithoutMasks(m.Spec.Targets)
	if len(others.Spec.Targets) > 0 {
		if err := r.run(ctx, on, &others, o); err != nil {
			return err
		}
	}
	if sample == nil {
		return ErrNoSample
	}
	guarded := new(outcome)
	if err := r.tryMasks(ctx, on, m.Spec, m.Original, sample, guarded); err != nil {
		return err
	}
	return r.compareWithElsewhere(ctx, on, m, sample, guarded)
}

func (r *Result) tryMasks(ctx context.Context, on Machine, spec *wire.ChallengeSpec, m *model.Model, sample *records.Set, into *outcome) (err error) {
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
		return judge.Score(patient, masks)
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCannotRun, err)
	}
	failed := sample.Len() - len(drawn)
	r.Records, r.Failed = sample.Len(), max(r.Failed, failed)
	if failed > 0 {
		r.FarOff = also(r.FarOff, fmt.Errorf("it drew no usable mask for %d of %d patients, but gave an error, NaN or an unknown label. Hospitals would give those the worst scores, and not tell you", failed, r.Records))
	}
	if judge == nil {
		return nil
	}
	regions, err := regionsOf(spec, judge, r.Records)
	if err != nil {
		return err
	}
	r.Tables, r.Classes, r.Matrix = append(r.Tables, regions...), nil, nil
	r.Metrics = new(r.Tables.Overall())
	return nil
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
