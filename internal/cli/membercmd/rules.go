package membercmd

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
)

// memberRules stays because released guides have operators run it after they install.
func (a *app) memberRules() *cobra.Command {
	cmd := &cobra.Command{Use: "rules VERSION", Short: "Wait until the members have upgraded the ledger, which takes no approval", Args: cobra.ExactArgs(1), Hidden: true}
	return a.asMember(cmd, func(ctx context.Context, c *cli.Connection, _ *member.Config, args []string) error {
		if args[0] != strconv.Itoa(version.Rules) {
			return fmt.Errorf("this program runs only version %d of the rules; members come to other rules by starting the program that has them", version.Rules)
		}
		view, err := c.Consortium(ctx)
		if err != nil {
			return err
		}
		rules := view.At().Rules
		return a.Print(map[string]uint32{"rules": rules}, func(w io.Writer) { fmt.Fprintf(w, "version %d of the rules is in force\n", rules) })
	})
}
