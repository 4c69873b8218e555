package hospitalcmd

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
)

func (a *app) hospitalRejoin() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rejoin CHALLENGE",
		Short: "Report again on a challenge that the hospital has retired",
		Long: `Report again on a challenge that report = false, a fork or a recovery has retired. Take that line out of the settings first,
and run this on the node's machine. It succeeds once the ledger has it, and is safe to run again.
After a fork or a recovery, do so only if no score was lost: the ledger has forgotten what a lost one spent of the privacy budget.`,
		Args: cobra.ExactArgs(1),
	}
	patience := patienceFlag(cmd)
	return withConfig(cmd, func(args []string, cfg *hospital.Config) error {
		cfg.Patience = patience()
		wasRetired, err := enrolment.Rejoin(cmd.Context(), cfg, args[0])
		if err != nil {
			return err
		}
		defer a.Note(`Run "tallyboard hospital enrol" too, which shows anything else in its way, and posts any policy for training again.`)
		return a.Print(map[string]any{"challenge": args[0], "was_retired": wasRetired}, func(w io.Writer) {
			if wasRetired {
				fmt.Fprintf(w, "%s has rejoined %s.\n", cfg.Name, args[0])
			} else {
				fmt.Fprintf(w, "%s is not retired at %s.\n", args[0], cfg.Name)
			}
		})
	})
}
