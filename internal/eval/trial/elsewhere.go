package trial

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// A hospital's guards against timing can change a file's answers: see [model.Model.Unguarded]. So a file that hospitals will run is tried without those too.

// An outcome is all that one run made of a sample.
type outcome struct {
	predictions []readout.Prediction
	mu          sync.Mutex
	masks       map[int][][sha256.Size]byte // by patient
}

// noteMasks is a judge that keeps only their digests.
func (o *outcome) noteMasks(patient int, masks [][]byte) error {
	digests := lists.Map(masks, sha256.Sum256)
	o.mu.Lock()
	defer o.mu.Unlock()
	lists.Put(&o.masks, patient, digests)
	return nil
}

// compareWithElsewhere takes what the file made of a sample as hospitals run it, and adds to FarOff if any other runtime would answer otherwise.
func (r *Result) compareWithElsewhere(ctx context.Context, on Machine, m *prepare.Model, sample *records.Set, guarded *outcome) error {
	plain, err := m.Original.Unguarded(m.File, model.TaskOf(m.Spec))
	if err != nil {
		return err
	}
	elsewhere := new(outcome)
	if len(plain.Outputs.Masks) > 0 {
		elsewhere.predictions, err = on.predictJudged(ctx, plain, sample, elsewhere.noteMasks)
	} else {
		elsewhere.predictions, err = on.predict(ctx, plain, sample)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCannotRun, err)
	}
	if n := guarded.differsIn(elsewhere, sample.Len()); n > 0 {
		r.FarOff = also(r.FarOff, fmt.Errorf("on %d of %d records, hospitals would run it otherwise than your own runtime does. They take a number under 1e-38 as 0, "+
			"and an index outside its axis as the nearest inside, and let one NaN spoil a whole transposed convolution of a volume. "+
			"Rescale such numbers, clamp the indices, or replace each NaN beforehand", n, sample.Len()))
	}
	return nil
}

// differsIn counts the records with another class, mask or failure, or with a risk that is off by [unchanged] of its table's greatest.
func (o *outcome) differsIn(other *outcome, records int) (n int) {
	tables := len(o.predictions) / max(records, 1)
	greatest := make([]float64, tables)
	for i, p := range other.predictions {
		greatest[i%tables] = max(greatest[i%tables], math.Abs(p.Risk))
	}
	for record := range records {
		isSame := slices.Equal(o.masks[record], other.masks[record])
		for t := range tables {
			a, b := o.predictions[record*tables+t], other.predictions[record*tables+t]
			isSame = isSame && a.Class == b.Class && a.Failed == b.Failed && math.Abs(a.Risk-b.Risk) <= unchanged*greatest[t]
		}
		if !isSame {
			n++
		}
	}
	return n
}
