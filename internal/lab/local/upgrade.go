package local

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// switchRules has the members switch a ledger that older programs made to this program's rules.
func (c *Consortium) switchRules(ctx context.Context, progress func(step string)) error {
	awaited := func(ctx context.Context) (string, error) {
		view, err := c.Client.Consortium(ctx)
		if err != nil || view.At().Rules == version.Rules {
			return "", err
		}
		return "the switch of rules", nil
	}
	return c.step(ctx, func(ctx context.Context, _ *errgroup.Group) error {
		if due, err := awaited(ctx); due == "" {
			return err
		}
		progress(fmt.Sprintf("switching the ledger to version %d of its rules", version.Rules))
		if err := c.Pass(ctx, &wire.Motion{To: &wire.Motion_SwitchRules{SwitchRules: &wire.RulesSwitch{Version: version.Rules}}}); err != nil {
			return err
		}
		return poll(ctx, func() (string, error) { return awaited(ctx) })
	})
}
