//go:build !linux || !cgo

package trial

import (
	"context"
	"errors"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

func predictInSandbox(context.Context, *model.Model, *records.Set, func(int, [][]byte) error) ([]model.Prediction, error) {
	return nil, noSandbox{error: errors.New("the hospitals' sandbox exists only on Linux")}
}
