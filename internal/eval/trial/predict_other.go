//go:build !linux || !cgo

package trial

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

func predict(context.Context, *model.Model, *records.Set) ([]model.Prediction, error) {
	return nil, ErrNoSandbox
}
