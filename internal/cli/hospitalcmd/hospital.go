package hospitalcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/cli/doctor"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
)

func (a *app) hospital() *cobra.Command {
	return cli.Group("hospital", "Score models on a hospital's own records", a.hospitalAsk(), a.hospitalInit(), a.hospitalCheck(), a.hospitalRun(), a.hospitalEnrol(), a.hospitalWithdraw(), a.hospitalRejoin(), a.hospitalResults(), a.hospitalAudit(), a.worker())
}

// configFlag adds --config, and --proxy, which replaces the proxy in that file.
func configFlag(cmd *cobra.Command) *string {
	cmd.Flags().String("proxy", "", cli.ProxyUsage)
	return cli.ConfigFlag(cmd, "hospital")
}

func readConfig(cmd *cobra.Command, path string) (*hospital.Config, error) {
	cfg, err := settings.ReadConfig(path)
	if err == nil {
		cfg.Routes.Proxy = cmp.Or(cmd.Flag("proxy").Value.String(), cfg.Routes.Proxy)
	}
	return cfg, err
}

// patienceFlag adds --timeout to a command whose own work grows with the records. Only each wait for the members counts.
func patienceFlag(cmd *cobra.Command) (patience func() time.Duration) {
	return waitFlag(cmd, 20*time.Second, "keep trying members with each question")
}

func waitFlag(cmd *cobra.Command, usual time.Duration, toDo string) (patience func() time.Duration) {
	const forEver = 365 * 24 * time.Hour
	timeout := cmd.Flags().Duration("timeout", usual, "how long to "+toDo+"; 0 for no limit")
	return func() time.Duration { return cmp.Or(max(*timeout, 0), forEver) }
}

// timeoutFlag adds --timeout. The settings say how to reach the members.
func timeoutFlag(cmd *cobra.Command) *cli.Remote {
	r := new(cli.Remote)
	r.TimeoutFlag(cmd)
	return r
}

// withConfig gives a command the flags of [configFlag], and an action that reads the hospital's settings and then calls run.
func withConfig(cmd *cobra.Command, run func(args []string, cfg *hospital.Config) error) *cobra.Command {
	path := configFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		cfg, err := readConfig(cmd, *path)
		if err != nil {
			return err
		}
		return run(args, cfg)
	}
	return cmd
}

// connectAs connects to the consortium with the trust file and the routes in a hospital's settings.
func (a *app) connectAs(cfg *hospital.Config, cmd *cobra.Command, r *cli.Remote, use func(context.Context, *cli.Connection) error) error {
	r.TrustFile, r.Routes = cfg.Trust, cfg.Routes
	return a.Connect(cmd, r, use)
}

func (a *app) hospitalRun() *cobra.Command {
	cmd := &cobra.Command{Use: "run", Short: "Report on models with the enrolled records, until interrupted", Args: cobra.NoArgs}
	log := a.LogFlag(cmd)
	return withConfig(cmd, func(_ []string, cfg *hospital.Config) error {
		hospital.FitProcess(cfg)
		return cli.UnlessInterrupted(cmd, hospital.Run(cmd.Context(), cfg, log()))
	})
}

func (a *app) hospitalEnrol() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "enrol",
		Short: "Put the listed records and their policies into effect, on the ledger",
		Long: `Check the listed records, and commit to them on the ledger, each set together with its approved teams or its policy
for training. Run it after every change to those, whether or not the node is running. It succeeds once the ledger
has everything, and is safe to run again.

New or corrected records, and a larger budget for training, need --accept with the fingerprint of the page that
"tallyboard hospital check" writes for their challenge.`,
		Args: cobra.NoArgs,
	}
	patience := patienceFlag(cmd)
	accepted := cmd.Flags().StringArray("accept", nil, "accept the page with this `FINGERPRINT`; give one for each challenge, in one list or by repeating the flag")
	thenRun := a.RunFlag(cmd)
	return withConfig(cmd, func(_ []string, cfg *hospital.Config) error {
		if len(cfg.Challenges) == 0 {
			return fmt.Errorf("%s lists no challenge; add a [[challenge]] table with name and records", cfg.Path)
		}
		cfg.Patience = patience()
		fingerprints := strings.Fields(strings.ToLower(strings.ReplaceAll(strings.Join(*accepted, " "), ",", " ")))
		enrolments, err := enrolment.Enrol(cmd.Context(), cfg, fingerprints, func(e *enrolment.Exposure) {
			for _, note := range e.Notes {
				a.Note("%s: %s.", e.Panel, note)
			}
			for _, warning := range e.Warnings {
				a.Note("warning: %s: %s.", e.Panel, warning)
			}
		})
		if len(enrolments) == 0 || (a.JSON && err != nil) { // as in hospitalCheck
			return err
		}
		return thenRun(errors.Join(err, a.Print(enrolments, func(w io.Writer) {
			fmt.Fprintln(w, "CHALLENGE\tRECORDS\tUSE\tFROZEN\tEPSILON SPENT\tCOMMITMENT")
			for _, e := range enrolments {
				spent := "-"
				if e.EpsilonSpent != nil {
					spent = fmt.Sprintf("%.3g", *e.EpsilonSpent)
				}
				fmt.Fprintf(w, "%s\t%d\t%s\t%t\t%s\t%s\n", e.Challenge, e.Records, e.Use, e.Open, spent, e.Commitment)
			}
		})))
	})
}

func (a *app) hospitalAudit() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit SUBMISSION",
		Short: "Show, on the hospital's premises, that a past report was true",
		Long: `Run a submission's model on the enrolled records again, encrypt the counts again, and compare
every ciphertext with the report that the ledger sealed. No count is printed. For a finalist in a centred
round, that round's reports are checked too, which runs every finalist in it.`,
		Args: cobra.ExactArgs(1),
	}
	r := timeoutFlag(cmd)
	return withConfig(cmd, func(args []string, cfg *hospital.Config) error {
		return a.connectAs(cfg, cmd, r, func(ctx context.Context, c *cli.Connection) error {
			status, err := cli.FindSubmission(ctx, c, args[0])
			if err != nil {
				return err
			}
			// The timeout is for reaching members, and the model may run for longer.
			f, err := hospital.Audit(cmd.Context(), cfg, status.ID)
			if err != nil {
				return err
			}
			return a.Print(f, func(w io.Writer) {
				fmt.Fprintf(w, "The report of %s on submission %d was true.\n", cfg.Name, f.Tally)
				fmt.Fprintf(w, "challenge\t%s\nteam\t%s\nmodel\t%s\nreport\t%s\n", f.Challenge, f.Team, f.Model, f.Report)
				fmt.Fprintf(w, "checked\t%d ciphertexts, of which %d lanes, made again from %d records\n", f.Ciphertexts, f.Lanes, f.Records)
				if f.Withdrawn > 0 {
					fmt.Fprintf(w, "left out\t%d of those, whose patients had withdrawn\n", f.Withdrawn)
				}
				for _, step := range f.Steps {
					fmt.Fprintf(w, "centred round\t%d ciphertexts of tally %d were true too, in report %s\n", step.Ciphertexts, step.Tally, step.Report)
				}
			})
		})
	})
}

func (a *app) doctorHospital() *cobra.Command {
	cmd := &cobra.Command{Use: "hospital", Short: "Check a hospital's machine", Args: cobra.NoArgs}
	return withConfig(cmd, func(_ []string, cfg *hospital.Config) error {
		replies, err := cli.Survey(cmd.Context(), cfg.Trust, cfg.Routes, cfg.Data)
		if err != nil {
			return err
		}
		confinement := doctor.Sandbox()
		if cfg.RunModelsWithoutASandbox {
			confinement = confinement.Optional("the settings let models run without one")
		}
		return a.PrintFindings(append([]doctor.Finding{
			doctor.Runtime(), confinement, doctor.Key(cfg.Key), doctor.Disk(cfg.Data, doctor.HospitalDisk),
			doctor.Clock(replies, nil).Optional(cli.OnlyMembersKeepTime), doctor.Reachability(replies), doctor.Recovery(replies),
			doctor.Line(cmd.Context(), replies, cfg.Routes, nil, doctor.HospitalLine),
		}, a.exclusions(cmd, cfg, replies)...))
	})
}

// exclusions finds the sets that the ledger keeps out of all further sums. It finds none for a hospital that is not admitted, or without members.
func (a *app) exclusions(cmd *cobra.Command, cfg *hospital.Config, replies []*doctor.Reply) (found []doctor.Finding) {
	if doctor.Reachability(replies).Verdict == doctor.Fail {
		return nil
	}
	_ = a.connectAs(cfg, cmd, &cli.Remote{Timeout: 5 * time.Second}, func(ctx context.Context, c *cli.Connection) error {
		record, err := c.Hospital(ctx, cfg.Name)
		for _, duty := range record.GetDuties() {
			if why := enrolment.Exclusion(duty); why != "" {
				found = append(found, doctor.Finding{Check: "exposure", Verdict: doctor.Warn, Detail: duty.Panel + ": " + why})
			}
		}
		return err
	})
	return found
}
