package membercmd

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) memberSetAside() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set-aside SUBMISSION... --reason REASON",
		Short: "Approve leaving submissions unscored, for good; it takes f+1 members",
		Long: `Approve leaving submissions unscored, for good. Give each by its number or its id. One that is
sealed can no longer be set aside. It stays on the ledger, and its team does not get the quota back.
Its finalist is set aside with it, unless that is sealed.

Members must give the same reason, which is public:

  overrun    its model runs far longer than its cost says
  hostile    its model was built to harm hospitals or to probe their records
  requested  its team asked for that`,
		Args: cobra.MinimumNArgs(1),
	}
	reason := cmd.Flags().String("reason", "", "overrun, hostile or requested")
	return a.approving(cmd, "set aside", func(ctx context.Context, c *cli.Connection, args []string) (approvals []*approval, _ error) {
		grounds := wire.Grounds(wire.Grounds_value["GROUNDS_"+strings.ToUpper(*reason)])
		if grounds == wire.Grounds_GROUNDS_UNSPECIFIED {
			return nil, errors.New("give --reason overrun, hostile or requested")
		}
		for _, arg := range args {
			status, err := cli.FindSubmission(ctx, c, arg)
			if err != nil {
				return nil, err
			}
			approvals = append(approvals, &approval{
				motion:      &wire.Motion{To: &wire.Motion_SetAside{SetAside: &wire.SetAside{Submission: status.ID, Grounds: grounds}}},
				Name:        fmt.Sprintf("submission %d of %s", status.Tally, status.Team),
				Fingerprint: identity.Fingerprint(status.ID),
			})
		}
		return approvals, nil
	})
}
