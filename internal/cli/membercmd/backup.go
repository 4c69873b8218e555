package membercmd

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/member/backup"
)

func (a *app) memberBackup() *cobra.Command {
	cmd := &cobra.Command{Use: "backup FOLDER", Short: "Copy the data of a member, running or stopped, to a new folder", Args: cobra.ExactArgs(1)}
	cmd.Long = `Copy the data of a member, running or stopped, to a new folder, as it was at one block. Run it on the member's
machine, as its user. The copy is read back in full. It has the archive's evidence, but not the key or the settings.

To restore it, stop the member, and put a copy of FOLDER in the place of its data folder.`
	withoutArchive := cmd.Flags().Bool("without-archive", false, "leave out the archive's evidence, which you copy yourself; the backup then counts as incomplete")
	return withConfig(cmd, func(cfg *member.Config, args []string) error {
		return a.printBackup(member.Backup(cmd.Context(), cfg, args[0], *withoutArchive))
	})
}

func (a *app) memberCheckBackup() *cobra.Command {
	cmd := &cobra.Command{Use: "check-backup FOLDER", Short: "Check that a backup is whole and unchanged; it needs no key", Args: cobra.ExactArgs(1)}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return a.printBackup(backup.Check(cmd.Context(), args[0]))
	}
	return cmd
}

func (a *app) printBackup(m *backup.Manifest, err error) error {
	if err != nil {
		return err
	}
	incomplete := m.Incomplete()
	result := struct {
		backup.Summary
		*cli.Failure
	}{m.Summary, a.FailureOf(incomplete)}
	return errors.Join(incomplete, a.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "consortium\t%s\nlast block\t%d, at %s\ntallies\t%d\n", m.Consortium, m.Height, m.Time.Format(time.RFC3339), m.Tallies)
		if m.Archived > 0 && m.WithArchive {
			fmt.Fprintf(w, "archived\t%d, whose evidence is here too\n", m.Archived)
		}
		if incomplete == nil && m.Checksum == "" {
			fmt.Fprintln(w, "\nThe backup's files are unchanged. Version 2 took it, and did not check that it can bring the ledger back alone, so take a new one.")
		} else if incomplete == nil {
			fmt.Fprintln(w, "\nThe backup is sound.")
		}
	}))
}
