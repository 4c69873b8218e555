package membercmd

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) memberAmend() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "amend CHALLENGE",
		Short: "Approve a change to a challenge before its close; it takes f+1 members",
		Long: `Approve a change to a challenge before its close. Members must give the same flags.

An amendment can correct the text, put off the close, raise a limit on models, or withdraw the challenge. It changes no score
and adds no privacy budget, so with noise a later close gives a team no more scores. What was saved is still scored,
unless it was saved only for the final, which a withdrawn challenge does not have.`,
		Args: cobra.ExactArgs(1),
	}
	amendment, flags := new(wire.Amendment), cmd.Flags()
	texts := map[string]**string{"title": &amendment.Title, "description": &amendment.Description, "contact": &amendment.Contact}
	for name := range texts {
		flags.String(name, "", "the new "+name)
	}
	closes := flags.Time("closes", time.Time{}, []string{time.RFC3339}, "a later closing `TIME`, such as 2030-06-30T23:59:00Z")
	flags.Uint32Var(&amendment.MaxModelBytes, "max-model-bytes", 0, "a higher limit on a model's size")
	flags.Uint64Var(&amendment.MaxModelCost, "max-model-cost", 0, "a higher limit on a model's cost")
	flags.BoolVar(&amendment.Withdraw, "withdraw-challenge", false, "close the challenge at once and for good, with no final")
	return a.approving(cmd, "amended", func(ctx context.Context, c *cli.Connection, args []string) ([]*approval, error) {
		admitted, _, err := c.Challenge(ctx, args[0])
		if err != nil {
			return nil, err
		}
		amendment.Challenge, amendment.Revision = args[0], uint32(len(admitted.Amended))+1
		for name, field := range texts {
			if flags.Changed(name) {
				*field = new(flags.Lookup(name).Value.String())
			}
		}
		if !closes.IsZero() {
			amendment.ClosesMs = closes.UnixMilli()
		}
		if _, err := ledger.Amended(admitted.Spec, amendment); err != nil {
			return nil, err
		}
		motion := &wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: amendment}}
		return []*approval{{motion: motion, Name: args[0], Fingerprint: identity.Fingerprint(ledger.MotionID(motion))}}, nil
	})
}
