package trial

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// runWithMasks tries a model on any other targets as if those were all, and then on the masks.
func runWithMasks(ctx context.Context, m *prepare.Model, o Options) (r *Result, err error) {
	r, others, sample := &Result{Warnings: []string{}}, *m, o.Sample
	others.Spec, o.Sample = proto.CloneOf(m.Spec), sample.WithoutMasks()
	others.Spec.Targets = target.WithoutMasks(m.Spec.Targets)
	if len(others.Spec.Targets) > 0 {
		r, err = Run(ctx, &others, o)
	}
	switch {
	case err != nil:
		return r, err
	case sample == nil:
		return r, ErrNoSample
	}
	return r, r.tryMasks(ctx, m, sample)
}

func (r *Result) tryMasks(ctx context.Context, m *prepare.Model, sample *records.Set) error {
	var (
		judge = sample.NewJudge()
		mu    sync.Mutex
		drawn = map[int]bool{}
	)
	_, err := predictInSandbox(ctx, m.Original, sample, func(patient int, masks [][]byte) error {
		if !slices.ContainsFunc(masks, func(mask []byte) bool { return mask == nil }) {
			mu.Lock()
			drawn[patient] = true
			mu.Unlock()
		}
		if judge == nil {
			return nil
		}
		return judge.Score(patient, masks)
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCannotRun, err)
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
		return nil
	}
	layout := counts.Layout{Tables: target.Tables(m.Spec.Targets)[len(r.Tables):], Integers: judge.Integers()}
	layout.Binning = make([]*binning.Bins, len(layout.Tables))
	counted, err := layout.CountFunc(make([]int, r.Records*len(layout.Tables)), nil, nil)
	if err != nil {
		return err
	}
	regions, _, err := figuresOf(layout, counted)
	r.Tables, r.Classes, r.Matrix = append(r.Tables, regions...), nil, nil
	r.Metrics = new(r.Tables.Overall())
	return err
}
