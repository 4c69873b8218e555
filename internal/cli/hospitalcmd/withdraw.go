package hospitalcmd

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
)

func (a *app) hospitalWithdraw() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "withdraw [ID...]",
		Short: "Leave patients out of all later scores and training, for good",
		Long: `Leave the patients with these ids out of every report that has yet to leave this machine, in all of the
hospital's sets and for good. Nobody outside is told. Keep their rows in the enrolled files, which are frozen.
It is in force at once, and needs no member for that. It succeeds once any report that was on its way has left, and the
node's next routine memo has put the withdrawal on the ledger, sealed, where it outlasts this machine. That takes about
a minute at most. It takes all of them or none, and is safe to run again. With no id, it says how many more can withdraw.`,
	}
	patience := waitFlag(cmd, enrolment.WithdrawalPatience, "wait for the withdrawal to be saved")
	return withConfig(cmd, func(ids []string, cfg *hospital.Config) error {
		for i, id := range ids {
			ids[i] = strings.TrimSpace(id)
			if ids[i] == "" || strings.ContainsAny(ids[i], "\r\n") {
				return errors.New("give each id as an argument of its own")
			}
		}
		cfg.Patience = patience()
		withdrawals, err := enrolment.Withdraw(cmd.Context(), cfg, ids)
		if err != nil {
			return err
		}
		if len(ids) > 0 {
			defer a.Note("Keep their rows in the files of open challenges. Back up %s, and the list that it names as withdrawn.", cfg.Path)
		}
		for _, set := range withdrawals {
			if set.Unchecked && set.Withdrawn > 0 {
				a.Note(`The node has not yet served the %s set of %s. If that challenge has not opened, delete these patients from the set and run "tallyboard hospital enrol".`, set.Use, set.Challenge)
			}
		}
		return a.Print(withdrawals, func(w io.Writer) {
			fmt.Fprintln(w, "CHALLENGE\tUSE\tWITHDRAWN\tAT MOST")
			for _, set := range withdrawals {
				most := fmt.Sprint(set.Most)
				if set.Unchecked {
					most = "unknown; beyond it, the node stops reporting on this set"
				}
				fmt.Fprintf(w, "%s\t%s\t%d\t%s\n", set.Challenge, set.Use, set.Withdrawn, most)
			}
		})
	})
}
