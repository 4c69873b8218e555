//go:build !linux || !cgo

package confined

import (
	"context"
	"errors"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

// Predict says that there is no sandbox.
func Predict(context.Context, *model.Model, *records.Set, func(int, [][]byte) error) ([]readout.Prediction, error) {
	return nil, absent{error: errors.New("the hospitals' sandbox exists only on Linux")}
}
