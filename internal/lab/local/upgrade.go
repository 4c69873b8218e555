package local

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/host/config"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// upgradeUnfinished prepares a folder whose set-up an older program began, so that this one's steps can be taken there.
func (c *Consortium) upgradeUnfinished(ctx context.Context, progress func(step string)) error {
	if c.Trust.Genesis.Rules == version.Rules {
		return nil
	}
	if c.Trust.Genesis.Rules <= 1 {
		for _, n := range c.Hospitals {
			if err := c.addConsents(n); err != nil {
				return err
			}
		}
	}
	if err := c.StartMembers(ctx); err != nil {
		return err
	}
	return c.switchRules(ctx, progress)
}

// addConsents gives the settings that version 1 laid out what a layout states now, and version 1 did not ask for.
func (c *Consortium) addConsents(n *Node) error {
	cfg := new(hospital.Config)
	if err := config.Read(n.Config(), cfg); err != nil { // as written, so that the paths in it stay relative
		return err
	}
	cfg.OneRowPerPatient = true
	for _, joined := range cfg.Challenges {
		acceptBudget(cfg, joined.Training.Epsilon, joined.Training.Delta)
	}
	return cfg.Write(n.Config())
}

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
