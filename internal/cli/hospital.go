package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/sandbox"
)

func (a *app) hospital() *cobra.Command {
	return group("hospital", "Score models on a hospital's own records", a.hospitalInit(), a.hospitalRun(), a.hospitalEnrol(), a.hospitalAudit())
}

func (a *app) hospitalInit() *cobra.Command {
	cfg := new(hospital.Config)
	cmd := &cobra.Command{
		Use:   "init NAME",
		Short: "Write a hospital's settings",
		Long: `Write the settings of the hospital that has NAME on its card. To join another challenge later,
add a [[challenge]] table, with name and records, to that file. A running hospital notices it.`,
		Args: cobra.ExactArgs(1),
	}
	files := nodeFlags(cmd, "hospital")
	joins := cmd.Flags().StringArray("join", nil, "join a challenge with a .csv or .parquet test set, as `CHALLENGE=FILE`; may be repeated")
	cmd.Flags().IntVar(&cfg.Cores, "cores", 0, "how many cores to use (default: all)")
	cmd.Flags().StringVar(&cfg.Routes.Proxy, "proxy", "", proxyUsage)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		_, trust, err := files.read()
		if err != nil {
			return err
		}
		cfg.Name, cfg.Key, cfg.Trust, cfg.Data = args[0], files.fromConfig(files.key), files.fromConfig(files.trust), files.fromConfig(files.data)
		for _, join := range *joins {
			name, path, ok := strings.Cut(join, "=")
			if !ok {
				return fmt.Errorf("--join takes CHALLENGE=FILE, not %q", join)
			}
			if _, err := os.Stat(path); err != nil {
				return fmt.Errorf("the records for %s: %w", name, err)
			}
			cfg.Challenges = append(cfg.Challenges, hospital.Challenge{Name: name, Records: files.fromConfig(path)})
		}
		if err := cfg.Write(*files.config); err != nil {
			return err
		}
		if !sandbox.Probe().Sufficient() {
			a.note("warning: the hospital will not start here: %v", sandbox.ErrUnsupported)
		}
		return a.printInit(files, cfg.Name, trust)
	}
	return cmd
}

func (a *app) hospitalRun() *cobra.Command {
	cmd := &cobra.Command{Use: "run", Short: "Enrol the listed records and report on models, until interrupted", Args: cobra.NoArgs}
	config, log := configFlag(cmd, "hospital"), a.logFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := hospital.ReadConfig(*config)
		if err != nil {
			return err
		}
		return unlessInterrupted(cmd, hospital.Run(cmd.Context(), cfg, log()))
	}
	return cmd
}

func (a *app) hospitalEnrol() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "enrol",
		Short: "Check the listed records, and commit to them on the ledger",
		Long: `Check the listed records, and commit to them on the ledger. "tallyboard hospital run" does this by
itself. This command says at once what is wrong, and is safe to run again.`,
		Args: cobra.NoArgs,
	}
	config, r := configFlag(cmd, "hospital"), new(remote)
	r.timeoutFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := hospital.ReadConfig(*config)
		if err != nil {
			return err
		}
		if len(cfg.Challenges) == 0 {
			return fmt.Errorf("%s lists no challenge; add a [[challenge]] table with name and records", *config)
		}
		ctx, cancel := r.limit(cmd.Context())
		defer cancel()
		enrolments, err := hospital.Enrol(ctx, cfg)
		if len(enrolments) == 0 {
			return err
		}
		return errors.Join(err, a.print(enrolments, func(w io.Writer) {
			fmt.Fprintln(w, "CHALLENGE\tRECORDS\tFROZEN\tCOMMITMENT")
			for _, e := range enrolments {
				fmt.Fprintf(w, "%s\t%d\t%t\t%s\n", e.Challenge, e.Records, e.Open, e.Commitment)
			}
		}))
	}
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
	config, r := configFlag(cmd, "hospital"), new(remote)
	r.timeoutFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg, err := hospital.ReadConfig(*config)
		if err != nil {
			return err
		}
		r.trustFile, r.routes = cfg.Trust, cfg.Routes
		return a.connect(cmd, r, func(ctx context.Context, c *connection) error {
			status, err := findSubmission(ctx, c, args[0])
			if err != nil {
				return err
			}
			// The timeout is for reaching members, and the model may run for longer.
			f, err := hospital.Audit(cmd.Context(), cfg, status.ID)
			if err != nil {
				return err
			}
			return a.print(f, func(w io.Writer) {
				fmt.Fprintf(w, "The report of %s on submission %d was true.\n", cfg.Name, f.Tally)
				fmt.Fprintf(w, "challenge\t%s\nteam\t%s\nmodel\t%s\nreport\t%s\n", f.Challenge, f.Team, f.Model, f.Report)
				fmt.Fprintf(w, "checked\t%d ciphertexts, of which %d lanes, made again from %d records\n", f.Ciphertexts, f.Lanes, f.Records)
			})
		})
	}
	return cmd
}
