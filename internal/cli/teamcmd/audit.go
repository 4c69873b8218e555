package teamcmd

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/client/audit"
)

func (a *app) audit() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Replay the whole public record, and check every score and promise in it",
		Long: `Replay the whole public record, and check every score and promise in it.

It needs only the trust file, and trusts no member. It fetches and checks the evidence for every
score, so it can take a long time. --timeout applies to each piece of evidence, not to the whole.
Proofs of inference can be checked only for the models that it is given.

With --progress it goes on from where the last audit with that folder ended or was stopped. It then
does not notice if members have lost evidence that it checked before.`,
		Args: cobra.NoArgs,
	}
	// For when to give the model, see the same flag of "tallyboard verify".
	models := cmd.Flags().StringArray("model", nil, "a submitted `FILE`, whose proofs of inference are then checked too; may be repeated")
	// This makes an audit take only as long as what is new. It is off because the folder grows with the ledger, and old evidence is not
	// asked for again. Give it for an audit that is repeated, or that may be interrupted. See journal/2027-01-08-scale.md.
	progress := cmd.Flags().String("progress", "", "a `FOLDER` of your own in which the audit keeps what it has done, to go on from there")
	var r *cli.Remote
	r = a.Online(cmd, "", func(_ context.Context, c *cli.Connection, _ []string) error {
		for _, path := range *models {
			file, err := readModel(path)
			if err != nil {
				return err
			}
			c.HoldModel(file)
		}
		a.Note("Replaying the ledger of %s and checking every score's evidence.", c.Founding.Genesis.Name)
		report, err := audit.Run(cmd.Context(), audit.Config{Trust: c.Founding, Client: c.Client, Patience: max(r.Timeout, 0), Progress: *progress})
		if err != nil {
			return fmt.Errorf("the audit could not be finished: %w", err)
		}
		var failed error
		if !report.Passed {
			failed = errors.New("the audit failed; keep this output, and show it to the members")
		}
		result := struct {
			*audit.Report
			*cli.Failure
		}{report, a.FailureOf(failed)}
		err = a.Print(result, func(w io.Writer) {
			writeChecks(w, report.Checks)
			if report.ResumedAt > 0 || report.CheckedEarlier > 0 {
				fmt.Fprintf(w, "\nEarlier audits had replayed %d blocks, and checked the evidence for %d scores, jobs and lies. None of that was fetched again.\n", report.ResumedAt, report.CheckedEarlier)
			}
			if report.Passed {
				fmt.Fprintf(w, "\nThe record of %s is in order up to height %d (%s).\n", c.Founding.Genesis.Name, report.Height, report.Time.Format(cli.TimeFormat))
				fmt.Fprintln(w, "An audit cannot show that records are real, or that a hospital really ran a model whose inference is not proved.")
			}
		})
		return errors.Join(failed, err)
	})
	return cmd
}

func writeChecks(w io.Writer, checks []audit.Check) {
	const most = 10
	for _, check := range checks {
		if len(check.Findings) == 0 {
			cli.Wrap(w, fmt.Sprintf("ok    %-13s", check.Name), check.Claim)
		}
		for _, finding := range check.Findings[:min(len(check.Findings), most)] {
			cli.Wrap(w, fmt.Sprintf("FAIL  %-13s", check.Name), finding)
		}
		if more := len(check.Findings) - most; more > 0 {
			cli.Wrap(w, fmt.Sprintf("FAIL  %-13s", check.Name), fmt.Sprintf("and %d more, which --json lists", more))
		}
	}
}
