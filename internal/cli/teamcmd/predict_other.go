//go:build !linux || !cgo

package teamcmd

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

func predict(context.Context, *model.Model, *records.Set) ([]model.Prediction, error) {
	return nil, errNoSandbox
}
