package audit

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
)

func TestAnAuditorsOwnFullDiskIsNoFinding(t *testing.T) {
	ctx, giveUp := context.WithCancelCause(t.Context())
	a, check := &auditor{giveUp: giveUp}, new(Check)
	a.each(ctx, check, 1, func(context.Context, int) error { return fmt.Errorf("the score of tally 1: %w", client.ErrOwnDisk) })
	if len(check.Findings) > 0 || !errors.Is(context.Cause(ctx), client.ErrOwnDisk) {
		t.Errorf("it found %q, and ended with %v", check.Findings, context.Cause(ctx))
	}
}
