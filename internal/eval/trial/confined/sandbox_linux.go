//go:build cgo

package confined

import (
	"context"
	"errors"
	"runtime"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
)

// Predict runs a model on some records. Any judge is given each patient's masks.
func Predict(ctx context.Context, m *model.Model, set *records.Set, judge func(patient int, masks [][]byte) error) ([]readout.Prediction, error) {
	features, err := featuresOf(m, set)
	if err != nil {
		return nil, err
	}
	defer features.Close()
	pool, err := startPool(sandbox.NewPool)
	if err != nil {
		return nil, absent{err, errors.Is(err, sandbox.ErrNoStart)}
	}
	defer pool.Close()
	result, err := pool.RunJudged(ctx, m, features, runtime.GOMAXPROCS(0), judge)
	if err != nil {
		return nil, err
	}
	predictions := make([]readout.Prediction, result.Len())
	for i := range predictions {
		predictions[i] = result.At(i)
	}
	return predictions, nil
}

// startPool tries a few times, so that one process which was killed does not pass for a machine with no sandbox.
// A model gets other bins on such a machine, and with them it is another submission.
func startPool(start func(sandbox.Options) (*sandbox.Pool, error)) (pool *sandbox.Pool, err error) {
	for range 3 {
		pool, err = start(sandbox.Options{Foreground: true})
		if err == nil {
			break
		}
	}
	return pool, err
}

func featuresOf(m *model.Model, set *records.Set) (*sandbox.Features, error) {
	if stored := set.Stored; stored != nil {
		defer runtime.KeepAlive(stored)
		if m.Bundle != nil {
			return sandbox.OpenBundles(stored.File, set.Len())
		}
		return sandbox.OpenFeatures(stored.File, set.Len(), set.Schema.Width(), stored.ValueBytes)
	}
	return sandbox.NewFeatures(set.Features, set.Schema.Width())
}
