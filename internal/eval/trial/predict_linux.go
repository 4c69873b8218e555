//go:build cgo

package trial

import (
	"context"
	"runtime"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
)

// predict runs a model on records in the sandbox that hospitals use.
func predict(ctx context.Context, m *model.Model, set *records.Set) ([]model.Prediction, error) {
	features, err := sandbox.NewFeatures(set.Features, len(set.Schema.Features))
	if err != nil {
		return nil, err
	}
	defer features.Close()
	pool, err := sandbox.NewPool(sandbox.Options{})
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	result, err := pool.Run(ctx, m, features, runtime.GOMAXPROCS(0))
	if err != nil {
		return nil, err
	}
	predictions := make([]model.Prediction, result.Len())
	for i := range predictions {
		predictions[i] = result.At(i)
	}
	return predictions, nil
}
