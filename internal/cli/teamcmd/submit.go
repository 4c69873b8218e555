package teamcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) submit() *cobra.Command {
	var challenge, title, keep, beside, against string
	cmd := &cobra.Command{
		Use:   "submit [MODEL.onnx] --challenge NAME",
		Short: "Submit a model to a challenge",
		Long: `Submit a model to a challenge. The command returns once the submission is saved on the ledger,
or with --wait once it has a score. Sending the same model again, with the same sample, is safe and takes no more quota.
One that is saved only for the challenge's final gets no score before the close, so the command then returns at once, and says which one counts.

The model first runs here on sample records, to try it and to fit the bins that it brings.
They are the challenge's own, or else those of --sample, and stay on this machine.
A model is not sent if the trial finds a mistake in it, if nothing here has run it, or if it needs bins and has no records to fit them to.
The refusal lists every reason. --force overrules those, and prints each as a warning. Beside --risks, it overrules no mistake.

If its inference can be proved, the model is converted here, and its integer model is what is sent and scored.
That is saved beside the receipt, as CHALLENGE-NUMBER.model. Keep the two together.

If the challenge names an external model, which its hospitals run themselves, give no file.`,
		Args: cobra.MaximumNArgs(1),
	}
	cli.RequiredFlag(cmd, &challenge, "challenge", "the challenge's `NAME`")
	cmd.Flags().StringVar(&title, "title", "", "a few words for the leaderboard")
	cmd.Flags().StringVar(&keep, "keep", "", "the `FILE` for the integer model that is scored (default: the receipt's name, ending in .model)")
	// Python waits with a second command, and so cannot give this one its --receipt.
	cmd.Flags().StringVar(&beside, "keep-beside", "", "the `FILE` that the receipt will have")
	cmd.Flags().MarkHidden("keep-beside")
	options := binFlags(cmd)
	// This sends a model that the trial would stop. The gain was not measured. It is off because the score can then be far off or lack figures, and
	// still takes quota: in bins that did not fit, an AUROC of 0.85 was once given as 0.5000. Give it if the trial is wrong, or those figures do not
	// matter. See journal/bugs/W5-guessed-bins.md.
	cmd.Flags().BoolVar(&options.force, "force", false, "send the model despite the reasons that its refusal lists")
	// On hard cases this won back up to 0.04 of average precision. It is off because it needs a score, and takes quota like any submission. Give it
	// if a score's figure lies low within its bounds without bins. See journal/2027-01-08-the-team-submits-the-step-model.md.
	cmd.Flags().StringVar(&options.refit, "refit", "", "move the cuts between the bins to where the score of submission `NUMBER` shows that they are needed")
	cmd.MarkFlagsMutuallyExclusive("refit", "bins")
	cmd.Flags().StringVar(&against, "against", "", "compare the model with the one in this `FILE`, patient by patient; that takes one submission, which is not ranked")
	for _, ofBins := range []string{"bins", "risks", "refit"} {
		cmd.MarkFlagsMutuallyExclusive("against", ofBins)
	}
	wait := waitFlags(cmd)
	var remote *cli.Remote
	remote = a.Online(cmd, "team", func(ctx context.Context, c *cli.Connection, args []string) error {
		model, bins, err := modelToSubmit(ctx, c, challenge, args)
		if err != nil {
			return err
		}
		if len(args) == 0 && slices.ContainsFunc([]string{"against", "bins", "risks", "refit", "sample", "keep"}, cmd.Flags().Changed) {
			return errors.New("the terms fix an external model's bins, so leave out --against, --bins, --risks, --refit, --sample and --keep")
		}
		stretches := remote.Timeout > 0 && !cmd.Flags().Changed("timeout")
		if len(model) > wire.LargeModelBytes && stretches {
			// It has to be tried here, sent to one member, and fetched from there by the others.
			remote.Timeout += 5 * client.UploadTime(len(model))
			var cancel context.CancelFunc
			ctx, cancel = remote.Limit(cmd.Context())
			defer cancel()
		}
		sources := [][]byte{model}
		if cmd.Flags().Changed("against") {
			second, err := readModel(against)
			if err != nil {
				return err
			}
			sources = append(sources, second)
		}
		if len(sources) > 1 {
			model, bins, err = a.preparePair(ctx, c, challenge, model, sources[1], options)
		} else if len(args) > 0 {
			model, bins, err = a.prepare(ctx, c, challenge, model, options)
		}
		if err != nil {
			return err
		}
		if stretches {
			var cancel context.CancelFunc
			ctx, cancel = remote.LimitUpload(cmd.Context(), len(model), c.LastProgress)
			defer cancel()
		}
		sending := progress.Begin(ctx, "sending the model, until a quorum has saved it", 0)
		status, err := c.Send(ctx, c.Key, challenge, model, bins, title, sources...)
		sending.End()
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("%w\nThe submission may yet be saved. Send it again to find out; it counts only once", err)
		}
		if err != nil {
			return err
		}
		a.warnIfNotEntered(status)
		receipt := cmp.Or(wait.receipt, beside, fmt.Sprintf("%s-%d", status.Challenge, status.Tally))
		if len(args) > 0 {
			a.keepIntegerModel(status.File, keep, receipt, []string{args[0], against})
		}
		if status.Stage == ledger.Entered { // its score may be months away, so even --wait ends here
			defer a.Note("It has no score before the final. \"tallyboard status %d --wait\" waits for that.", status.Tally)
			return a.printStatus(status)
		}
		if wait.on {
			a.Confirm("saved as submission %d; %s", status.Tally, status.Allowance.Words)
			return a.await(cmd.Context(), c, status, wait)
		}
		defer a.Note("Follow it with \"tallyboard status %d --wait\".", status.Tally)
		return a.printStatus(status)
	})
	return cmd
}

// modelToSubmit reads the file that is named. With none, it returns all that is sent for the challenge's external model.
func modelToSubmit(ctx context.Context, c *cli.Connection, challenge string, paths []string) ([]byte, *wire.Bins, error) {
	if len(paths) > 0 {
		model, err := readModel(paths[0])
		return model, nil, err
	}
	terms, err := c.Terms(ctx, challenge)
	if err != nil {
		return nil, nil, err
	}
	if terms.ExternalModel == nil {
		return nil, nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "give the model to submit, since %s names none that its hospitals run themselves", challenge)
	}
	return stepmodel.External(), form.ExternalBins(terms.ExternalModel), nil
}

// warnIfNotEntered is for a model that does not go to the final: the team has chosen another, or has sent this one before and another since.
func (a *app) warnIfNotEntered(status *client.Status) {
	if f := status.Final; f != nil && f.Counts != status.Tally {
		a.Note("warning: submission %d is the team's entry for the final, and this is submission %d. To send this one, run \"tallyboard final choose %[2]d\".", f.Counts, status.Tally)
	}
}

func readModel(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("reading the model: %w", err)
	}
	defer file.Close()
	model, err := io.ReadAll(io.LimitReader(file, form.MaxModelBytes+1))
	if len(model) > form.MaxModelBytes {
		return nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%s is too large: no challenge allows a model of more than %d MiB", path, form.MaxModelBytes>>20)
	}
	return model, err
}

type waiting struct {
	on      bool
	receipt string
}

func waitFlags(cmd *cobra.Command) *waiting {
	w := new(waiting)
	// This gets the score and checks its receipt in the same command. It is off because the wait has no limit. Give it when the next step needs the
	// score. The gain was not measured, and no journal entry covers it.
	cmd.Flags().BoolVar(&w.on, "wait", false, "wait for the score, however long it takes, then check and save its receipt")
	cmd.Flags().StringVar(&w.receipt, "receipt", "", "with --wait, the `FILE` for the receipt (default CHALLENGE-NUMBER.receipt)")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if w.receipt != "" && !w.on {
			return errors.New("there is no receipt until there is a score; add --wait, or leave out --receipt")
		}
		return nil
	}
	return w
}

func (a *app) await(ctx context.Context, c *cli.Connection, saved *client.Status, wait *waiting) error {
	var (
		latest  = saved
		checked *savedReceipt
		shown   error
	)
	// People see the score at once. The command ends, and prints any JSON, only when other commands would show the score too.
	receipt, err := c.WaitAndShow(ctx, saved.ID, func(s *client.Status) {
		latest = s
		a.Confirm("%s", stage(s))
	}, func(receipt *client.Receipt) {
		checked, shown = a.saveReceipt(c, receipt, wait.receipt)
		if shown == nil && !a.JSON {
			shown = a.Print(nil, checked.write)
			if latest.Stage != ledger.Published {
				a.Note("This score is final, and is on its way to the board.")
			}
		}
	})
	if err := cmp.Or(err, shown); err != nil || !a.JSON {
		return err
	}
	latest.Score = receipt.Score
	result := struct {
		*client.Status
		Receipt          string   `json:"receipt"`
		InferenceChecked bool     `json:"inference_checked"`
		NotProved        []string `json:"not_proved"`
	}{latest, checked.File, receipt.InferenceChecked, receipt.NotProved}
	return a.Print(result, checked.write)
}
