package hospitalcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/cli/doctor"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital"
)

func (a *app) hospital() *cobra.Command {
	return cli.Group("hospital", "Score models on a hospital's own records", a.hospitalInit(), a.hospitalCheck(), a.hospitalRun(), a.hospitalEnrol(), a.hospitalWithdraw(), a.hospitalResults(), a.hospitalAudit(), a.worker())
}

// configFlag adds --config, and --proxy, which replaces the proxy in that file.
func configFlag(cmd *cobra.Command) *string {
	cmd.Flags().String("proxy", "", cli.ProxyUsage)
	return cli.ConfigFlag(cmd, "hospital")
}

func readConfig(cmd *cobra.Command, path string) (*hospital.Config, error) {
	cfg, err := hospital.ReadConfig(path)
	if err == nil {
		cfg.Routes.Proxy = cmp.Or(cmd.Flag("proxy").Value.String(), cfg.Routes.Proxy)
	}
	return cfg, err
}

// patienceFlag adds --timeout to a command whose own work grows with the records. Only each wait for the members counts.
func patienceFlag(cmd *cobra.Command) (patience func() time.Duration) {
	const forEver = 365 * 24 * time.Hour
	timeout := cmd.Flags().Duration("timeout", 20*time.Second, "how long to keep trying members with each question; 0 for no limit")
	return func() time.Duration { return cmp.Or(max(*timeout, 0), forEver) }
}

// timeoutFlag adds --timeout. The settings say how to reach the members.
func timeoutFlag(cmd *cobra.Command) *cli.Remote {
	r := new(cli.Remote)
	r.TimeoutFlag(cmd)
	return r
}

// withConfig returns a command's action, which reads the hospital's settings from path and then calls run.
func withConfig(path *string, run func(*cobra.Command, []string, *hospital.Config) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		cfg, err := readConfig(cmd, *path)
		if err != nil {
			return err
		}
		return run(cmd, args, cfg)
	}
}

// connectAs connects to the consortium with the trust file and the routes in a hospital's settings.
func (a *app) connectAs(cfg *hospital.Config, cmd *cobra.Command, r *cli.Remote, use func(context.Context, *cli.Connection) error) error {
	r.TrustFile, r.Routes = cfg.Trust, cfg.Routes
	return a.Connect(cmd, r, use)
}

func (a *app) hospitalInit() *cobra.Command {
	cfg := new(hospital.Config)
	cmd := &cobra.Command{
		Use:   "init NAME",
		Short: "Write a hospital's settings",
		Long: `Write the settings of the hospital that has NAME on its card. To join another challenge later,
add a [[challenge]] table, with name and records, to that file, and run "tallyboard hospital enrol".`,
		Args: cobra.ExactArgs(1),
	}
	files := cli.NodeFlags(cmd, "hospital")
	joins := cmd.Flags().StringArray("join", nil, "join a challenge with a .csv, .parquet or .npz test set, or a folder of images, as `CHALLENGE=FILE`; may be repeated")
	finals := cmd.Flags().StringArray("final", nil, "enrol a test set for a challenge's final, apart from the others, as `CHALLENGE=FILE`; may be repeated")
	// See Training in [hospital.Challenge].
	trains := cmd.Flags().StringArray("train", nil, "enrol a training set, apart from the test set, as `CHALLENGE=FILE`; may be repeated")
	var policy hospital.Training
	cmd.Flags().StringSliceVar(&policy.Teams, "train-for", nil, "the `TEAMS` whose training jobs the hospital joins, or * for all")
	cmd.Flags().Float64Var(&policy.Epsilon, "epsilon", 0, "each training set's privacy budget, over all jobs")
	cmd.Flags().Float64Var(&policy.Delta, "delta", 0, "the delta of that budget, such as 1e-6")
	cmd.MarkFlagsRequiredTogether("train", "train-for", "epsilon", "delta")
	// For what the next eight gain, why they are off and when to set them, see their fields in [settings.Limits].
	cmd.Flags().BoolVar(&cfg.AllowExactCounts, "allow-exact-counts", false, "also join challenges without noise, from whose scores a team can read patients' records")
	cmd.Flags().BoolVar(&cfg.AllowUnprovedModels, "allow-unproved-models", false, "also join challenges that admit models with no proof of inference, which could signal past the noise what records are here")
	cmd.Flags().BoolVar(&cfg.AllowRecognisableRecords, "allow-recognisable-records", false, "also enrol records that can be told from the public sample, or cannot be compared with one, so that a model could read this hospital's overall result")
	cmd.Flags().BoolVar(&cfg.AllowLookAlikeRecords, "allow-look-alike-records", false, "also enrol a set that seems to hold patients of another under other ids")
	cmd.Flags().Float64Var(&cfg.MaxEpsilon, "max-epsilon", 0, "enrol no test or training set with a larger privacy budget (default 8)")
	cmd.Flags().Float64Var(&cfg.MaxDelta, "max-delta", 0, "nor with a larger delta (default 1e-6)")
	cmd.Flags().StringVar(&cfg.IDColumn, "id-column", "", "the `NAME` of the column of patients' ids (default: id)")
	cmd.Flags().BoolVar(&cfg.OneRowPerPatient, "one-row-per-patient", false, "also enrol sets with no ids: you state that every row, in all sets, is another patient")
	cmd.Flags().IntVar(&cfg.Cores, "cores", 0, "how many cores to use (default: all)")
	// For when to use a proxy, see Proxy in [link.Routes].
	cmd.Flags().StringVar(&cfg.Routes.Proxy, "proxy", "", cli.ProxyUsage)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		for flag, limit := range map[string]float64{"max-epsilon": cfg.MaxEpsilon, "max-delta": cfg.MaxDelta} {
			if cmd.Flags().Changed(flag) && limit == 0 {
				return fmt.Errorf("--%s must be above 0; leave it out for the default", flag)
			}
		}
		_, trust, err := files.Read()
		if err != nil {
			return err
		}
		cfg.Name, cfg.Key, cfg.Trust, cfg.Data = args[0], files.FromConfig(files.Key), files.FromConfig(files.Trust), files.FromConfig(files.Data)
		cfg.Monitor = files.Monitor
		for i, set := range slices.Concat(*joins, *finals, *trains) {
			name, path, ok := strings.Cut(set, "=")
			if !ok {
				return fmt.Errorf("--join, --final and --train take CHALLENGE=FILE, not %q", set)
			}
			if _, err := os.Stat(path); err != nil {
				return fmt.Errorf("the records for %s: %w", name, err)
			}
			path = files.FromConfig(path)
			if i < len(*joins) {
				cfg.Challenges = append(cfg.Challenges, hospital.Challenge{Name: name, Records: path})
			} else if i < len(*joins)+len(*finals) {
				cfg.AddFinal(name, path)
			} else {
				policy.Records = path
				cfg.AddTraining(name, policy)
			}
		}
		if err := cfg.Write(*files.Config); err != nil {
			return err
		}
		if !sandbox.Probe().Sufficient() {
			a.Note("warning: the hospital will not start here: %v", sandbox.ErrUnsupported)
		}
		return a.PrintInit(files, cfg.Name, trust)
	}
	return cmd
}

func (a *app) hospitalRun() *cobra.Command {
	cmd := &cobra.Command{Use: "run", Short: "Report on models with the enrolled records, until interrupted", Args: cobra.NoArgs}
	config, log := configFlag(cmd), a.LogFlag(cmd)
	cmd.RunE = withConfig(config, func(cmd *cobra.Command, _ []string, cfg *hospital.Config) error {
		hospital.FitProcess(cfg)
		return cli.UnlessInterrupted(cmd, hospital.Run(cmd.Context(), cfg, log()))
	})
	return cmd
}

func (a *app) hospitalCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Say what scores could show of the listed test sets, and enrol nothing",
		Long: `Say what scores could show of each listed test set: the challenge's privacy budget, whether the features can be
told from the public sample's and by which columns, and how many other records hide them in the worst cohort.
It enrols nothing, and nothing about the records leaves this machine. Run it before "tallyboard hospital enrol".`,
		Args: cobra.NoArgs,
	}
	config, patience := configFlag(cmd), patienceFlag(cmd)
	cmd.RunE = withConfig(config, func(cmd *cobra.Command, _ []string, cfg *hospital.Config) error {
		cfg.Patience = patience()
		exposures, err := hospital.Assess(cmd.Context(), cfg)
		if len(exposures) == 0 || (a.JSON && err != nil) { // stdout takes one JSON value, and a failure's is its error
			return cmp.Or(err, fmt.Errorf("%s lists no test set; add a [[challenge]] table with name and records", *config))
		}
		return errors.Join(err, a.Print(exposures, func(w io.Writer) {
			for _, e := range exposures {
				fmt.Fprintln(w, e.Panel)
				for _, note := range e.Notes {
					cli.Wrap(w, "  - ", note+".")
				}
				for _, warning := range e.Warnings {
					cli.Wrap(w, "  - ", "WARNING: "+warning+".")
				}
			}
		}))
	})
	return cmd
}

func (a *app) hospitalEnrol() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "enrol",
		Short: "Put the listed records and their policies into effect, on the ledger",
		Long: `Check the listed records, and commit to them on the ledger, each set together with its approved teams or its policy
for training. Run it after every change to those, whether or not the node is running. It succeeds once the ledger
has everything, and is safe to run again.`,
		Args: cobra.NoArgs,
	}
	config, patience := configFlag(cmd), patienceFlag(cmd)
	cmd.RunE = withConfig(config, func(cmd *cobra.Command, _ []string, cfg *hospital.Config) error {
		if len(cfg.Challenges) == 0 {
			return fmt.Errorf("%s lists no challenge; add a [[challenge]] table with name and records", *config)
		}
		cfg.Patience = patience()
		enrolments, err := hospital.Enrol(cmd.Context(), cfg, func(e *hospital.Exposure) {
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
		return errors.Join(err, a.Print(enrolments, func(w io.Writer) {
			fmt.Fprintln(w, "CHALLENGE\tRECORDS\tUSE\tFROZEN\tEPSILON SPENT\tCOMMITMENT")
			for _, e := range enrolments {
				spent := "-"
				if e.EpsilonSpent != nil {
					spent = fmt.Sprintf("%.3g", *e.EpsilonSpent)
				}
				fmt.Fprintf(w, "%s\t%d\t%s\t%t\t%s\t%s\n", e.Challenge, e.Records, e.Use, e.Open, spent, e.Commitment)
			}
		}))
	})
	return cmd
}

func (a *app) hospitalAudit() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit SUBMISSION",
		Short: "Show, on the hospital's premises, that a past report was true",
		Long: `Run a submission's model on the enrolled records again, encrypt the counts again, and compare
every ciphertext with the report that the ledger sealed. No count is printed.`,
		Args: cobra.ExactArgs(1),
	}
	config, r := configFlag(cmd), timeoutFlag(cmd)
	cmd.RunE = withConfig(config, func(cmd *cobra.Command, args []string, cfg *hospital.Config) error {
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
			})
		})
	})
	return cmd
}

func (a *app) doctorHospital() *cobra.Command {
	cmd := &cobra.Command{Use: "hospital", Short: "Check a hospital's machine", Args: cobra.NoArgs}
	config := configFlag(cmd)
	cmd.RunE = withConfig(config, func(cmd *cobra.Command, _ []string, cfg *hospital.Config) error {
		replies, err := cli.Survey(cmd.Context(), cfg.Trust, cfg.Routes)
		if err != nil {
			return err
		}
		confinement := doctor.Sandbox()
		if cfg.RunModelsWithoutASandbox {
			confinement = confinement.Optional("the settings let models run without one")
		}
		return a.PrintFindings([]doctor.Finding{
			doctor.Runtime(), confinement, doctor.Key(cfg.Key), doctor.Disk(cfg.Data, doctor.HospitalDisk),
			doctor.Clock(replies, nil).Optional(cli.OnlyMembersKeepTime), doctor.Reachability(replies), doctor.Recovery(replies),
			doctor.Line(cmd.Context(), replies, cfg.Routes, nil, doctor.HospitalLine),
		})
	})
	return cmd
}
