package membercmd

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) memberRules() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rules VERSION",
		Short: "Approve a switch to a later version of the ledger's rules; it takes a quorum",
		Long: `Approve a switch to a later version of the ledger's rules. Members must give the same version and height.

First upgrade this member, and make sure that the hospitals have upgraded: from the switch on, a node
or a client that is too old stops, and says so. Giving the present version calls off a switch that has not taken effect.`,
		Args: cobra.ExactArgs(1),
	}
	height := cmd.Flags().Uint64("height", 0, "the first block under the new rules (default: the one after the motion passes)")
	return a.approving(cmd, changePassed, func(_ context.Context, _ *cli.Connection, args []string) ([]*approval, error) {
		number, err := strconv.ParseUint(args[0], 10, 32)
		if err != nil {
			return nil, fmt.Errorf("%q is not a version; \"tallyboard --version\" lists those that this program knows", args[0])
		}
		if err := version.CheckRules(uint32(number)); err != nil {
			return nil, err
		}
		motion := &wire.Motion{To: &wire.Motion_SwitchRules{SwitchRules: &wire.RulesSwitch{Version: uint32(number), Height: *height}}}
		return []*approval{{motion: motion, Name: "rules " + args[0], Fingerprint: identity.Fingerprint(ledger.MotionID(motion))}}, nil
	})
}
