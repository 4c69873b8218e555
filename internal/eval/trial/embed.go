package trial

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Embed runs a challenge's frozen encoder, which [model.AdmitEncoder] has admitted, on records that have its [model.EncoderInputs].
// It is the organiser's file, so it runs in the sandbox. Each embedding is scaled to a length of 1, and rounded to its scale.
func (on Machine) Embed(ctx context.Context, e *wire.Encoder, m *model.Model, set *records.Set) (*Predictions, error) {
	values, err := on.predictInSandbox(ctx, m, set, nil)
	if _, absent := err.(noSandbox); absent {
		err = fmt.Errorf("%w: %w, and only the sandbox runs an encoder", ErrNoRuntime, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCannotRun, err)
	}
	embedded, steps := &Predictions{Columns: form.EmbeddingColumns(e)}, math.Pow10(int(form.EmbeddingScale().Decimals))
	for vector := range slices.Chunk(values, int(e.Width)) {
		var squares float64
		for _, value := range vector {
			squares += value.Risk * value.Risk
		}
		if squares == 0 || slices.ContainsFunc(vector, func(p readout.Prediction) bool { return p.Failed || math.Abs(p.Risk) == math.MaxFloat32 }) {
			return nil, fmt.Errorf("the encoder gives no usable embedding for record %d", len(embedded.Rows)+1)
		}
		row := lists.Map(vector, func(value readout.Prediction) float32 {
			return float32(math.RoundToEven(value.Risk/math.Sqrt(squares)*steps) / steps)
		})
		embedded.Rows = append(embedded.Rows, row)
	}
	return embedded, nil
}
