package teamcmd

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) train() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "train JOB.toml",
		Short: "Train a small model across hospitals",
		Long: `Start the training job that a file describes, follow its rounds, check its receipt and save its model.
"tallyboard train template" prints a file to start from.

The job runs on the ledger, and goes on if this command ends. Giving the same file again starts
nothing new, and carries on following it.`,
		Args: cobra.ExactArgs(1),
	}
	files := trainedFlags(cmd)
	// This frees the terminal while the job runs. It is off because the command then neither checks the receipt nor saves the model. Give it for a long
	// job, and run "tallyboard train wait" later. The gain was not measured, and no journal entry covers it.
	detach := cmd.Flags().Bool("no-wait", false, "return once the job has started")
	a.Online(cmd, "team", func(ctx context.Context, c *cli.Connection, args []string) error {
		plan, err := readJob(ctx, c, args[0])
		if err != nil {
			return err
		}
		job, err := c.Train(ctx, plan.Spec)
		if err != nil {
			return err
		}
		if *detach {
			defer a.Note("Follow it with \"tallyboard train wait\".")
			return a.printJob(job)
		}
		a.Confirm("job %s: %d parameters, %d hospitals", job.Job, plan.Parameters, job.Hospitals)
		return a.awaitModel(cmd.Context(), c, job.ID, files)
	})
	cmd.AddCommand(a.trainTemplate(), a.trainCheck(), a.trainStatus(), a.trainWait(), a.trainStop())
	return cmd
}

func readJob(ctx context.Context, c *cli.Connection, path string) (*training.Plan, error) {
	file, err := jobfile.Read(path)
	if err != nil {
		return nil, err
	}
	if file.Challenge == "" {
		return nil, fmt.Errorf("%s: give challenge, the name of the one whose training records the job uses", path)
	}
	challenge, _, err := c.Challenge(ctx, file.Challenge)
	if err != nil {
		return nil, err
	}
	plan, err := file.Plan(challenge.Spec)
	if err == nil {
		err = prepare.CheckJob(plan, challenge.Spec)
	}
	var public sample
	if err == nil {
		public, err = loadSample(ctx, c, challenge.Spec, "", false)
	}
	if err == nil && public.set != nil {
		err = prepare.CheckScaling(plan, public.set)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return plan, nil
}

func (a *app) trainTemplate() *cobra.Command {
	return &cobra.Command{
		Use:   "template",
		Short: "Print a job file with every setting explained",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return a.Print(map[string]string{"template": jobfile.Template}, func(w io.Writer) { io.WriteString(w, jobfile.Template) })
		},
	}
}

func (a *app) trainCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check JOB.toml",
		Short: "Check a job file, and print the id by which hospitals can allow it",
		Args:  cobra.ExactArgs(1),
	}
	a.Online(cmd, "team", func(ctx context.Context, c *cli.Connection, args []string) error {
		plan, err := readJob(ctx, c, args[0])
		if err != nil {
			return err
		}
		id := hex.EncodeToString(state.JobID(c.Founding.ID, c.Key.Public(), plan.Spec))
		return a.Print(map[string]any{"job": id, "parameters": plan.Parameters, "rounds": plan.Spec.Rounds}, func(w io.Writer) {
			fmt.Fprintf(w, "job\t%s\nparameters\t%d\nrounds\t%d\n", id, plan.Parameters, plan.Spec.Rounds)
		})
	})
	return cmd
}

// onJob makes cmd act on the job that its argument names, or else on the team's latest.
func (a *app) onJob(cmd *cobra.Command, find jobFinder, run func(ctx context.Context, c *cli.Connection, id []byte) error) *cobra.Command {
	cmd.Use, cmd.Args = cmd.Use+" [JOB]", cobra.MaximumNArgs(1)
	r := a.Online(cmd, "", func(ctx context.Context, c *cli.Connection, args []string) error {
		id, err := find(ctx, c, args)
		if err != nil {
			return err
		}
		return run(ctx, c, id)
	})
	cmd.Flags().StringVar(&r.KeyFile, "key", "", "the team's key `FILE`; JOB is then by default its latest (or TALLYBOARD_KEY)")
	return cmd
}

type jobFinder func(ctx context.Context, c *cli.Connection, args []string) ([]byte, error)

// findJobToStop first voids any job that timed out, which could otherwise start after the one before it had been stopped.
func findJobToStop(ctx context.Context, c *cli.Connection, args []string) ([]byte, error) {
	if len(args) == 0 {
		if err := c.VoidJobs(ctx); err != nil {
			return nil, fmt.Errorf("the latest job is not certain, so give the id of the one to stop: %w", err)
		}
	}
	return findJob(ctx, c, args)
}

func findJob(ctx context.Context, c *cli.Connection, args []string) ([]byte, error) {
	if len(args) > 0 {
		id, err := hex.DecodeString(args[0])
		if err != nil || len(id) != wire.HashSize {
			return nil, fmt.Errorf("%.80q is not a job; give the id that \"tallyboard train\" printed", args[0])
		}
		return id, nil
	}
	if c.Key == nil {
		return nil, errors.New("give a job's id, or --key for the team's latest job")
	}
	team, err := c.Team(ctx, c.Key.Public())
	if err == nil && team.LatestJob == nil {
		err = wire.Refuse(wire.Reason_REASON_NOT_FOUND, "%s has started no training job", team.Card.Name)
	}
	return team.GetLatestJob(), err
}

func (a *app) trainStatus() *cobra.Command {
	return a.onJob(&cobra.Command{Use: "status", Short: "Show how far a job has come"}, findJob, a.showJob)
}

func (a *app) trainWait() *cobra.Command {
	cmd := &cobra.Command{Use: "wait", Short: "Follow a job to its end, check its receipt and save its model"}
	files := trainedFlags(cmd)
	return a.onJob(cmd, findJob, func(ctx context.Context, c *cli.Connection, id []byte) error {
		if _, err := c.Job(ctx, id); err != nil {
			return err
		}
		return a.awaitModel(cmd.Context(), c, id, files)
	})
}

func (a *app) trainStop() *cobra.Command {
	cmd := a.onJob(&cobra.Command{Use: "stop", Short: "Stop a job, which keeps its finished rounds"}, findJobToStop, func(ctx context.Context, c *cli.Connection, id []byte) error {
		if err := c.StopJob(ctx, id); err != nil {
			return err
		}
		return a.showJob(ctx, c, id)
	})
	cmd.MarkFlagRequired("key")
	return cmd
}

func (a *app) showJob(ctx context.Context, c *cli.Connection, id []byte) error {
	job, err := c.Job(ctx, id)
	if err != nil {
		return err
	}
	if job.HasWeights && !job.Ended.IsZero() {
		defer a.Note("\"tallyboard train wait\" saves its model.")
	}
	return a.printJob(job)
}

func (a *app) printJob(job *client.Job) error {
	return a.Print(job, func(w io.Writer) {
		fmt.Fprintf(w, "job\t%s\nchallenge\t%s\nteam\t%s\nhospitals\t%d\n", job.Job, job.Challenge, job.Team, job.Hospitals)
		fmt.Fprintf(w, "started\t%s\nfinished\t%d of %d rounds\nstage\t%s\n", job.Started.Format(cli.TimeFormat), job.Rounds, job.Planned, jobStage(job))
	})
}

func jobStage(job *client.Job) string {
	switch {
	case job.Stopped != "":
		return "stopped: " + job.Stopped
	case !job.Ended.IsZero():
		return "done"
	}
	round := fmt.Sprintf("round %d of %d", job.Round, job.Planned)
	if job.Round == 0 {
		round = "drawing the first weights"
	}
	return fmt.Sprintf("%s: %s, %s", round, job.Stage, cmp.Or(job.Held, job.WaitsFor))
}
