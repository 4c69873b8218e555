package teamcmd

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel/steponnx"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// exportReport says what was written.
type exportReport struct {
	File      string `json:"file"`
	Challenge string `json:"challenge"`
	// IntegerModel is the digest that the ledger keeps of a submission with this file and these bins.
	IntegerModel string `json:"integer_model"`
}

func (a *app) modelExport() *cobra.Command {
	var out, nameOrFile, submission string
	cmd := &cobra.Command{
		Use:   "export MODEL.onnx --out FILE (--submission NUMBER | --challenge NAME)",
		Short: "Save as ONNX the integer model that is scored and proved in place of yours",
		Long: `A proved score is that of the model's integer form. This writes that form as a file for any ONNX runtime,
which gives every record exactly the class and the bin of risk that hospitals count, and that bin's risk.
It takes your ONNX file, or the integer model that "tallyboard submit" saved.
With --submission, it is checked against the ledger, and has that submission's bins.`,
		Args: cobra.ExactArgs(1),
	}
	r, options := new(cli.Remote), new(binOptions)
	cli.RequiredFlag(cmd, &out, "out", "the `FILE` to write")
	cmd.Flags().StringVar(&submission, "submission", "", "the `NUMBER` under which the model was submitted")
	cmd.Flags().StringVar(&nameOrFile, "challenge", "", "the challenge's `NAME`, or its .toml file to work offline")
	cmd.Flags().StringVar(&options.bins, "bins", "", "with --challenge, the bins of risk in a JSON `FILE`, as a score shows them (default: bins that are not fitted to it)")
	cmd.Flags().StringVar(&r.TrustFile, "trust", "", cli.TrustUsage+", to find a submission or a challenge")
	r.LinkFlags(cmd)
	cmd.MarkFlagsOneRequired("submission", "challenge")
	cmd.MarkFlagsMutuallyExclusive("submission", "bins")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := readModel(args[0])
		if err != nil {
			return err
		}
		var spec *wire.ChallengeSpec
		var m *proving.Model
		if submission != "" {
			err = a.Connect(cmd, r, func(ctx context.Context, c *cli.Connection) (err error) {
				spec, m, err = certifiedModel(ctx, c, submission, file)
				return err
			})
		} else {
			spec, m, err = a.integerModel(cmd, r, nameOrFile, options, file)
		}
		if err != nil {
			return err
		}
		if m.IsPair() {
			return wire.Refuse(wire.Reason_REASON_MALFORMED, "submission %s compares two models; export each from a submission of its own", submission)
		}
		if err := durable.WriteFile(out, steponnx.Export(m.Model, model.TaskOf(spec).Shape, form.Scales(spec)), 0o644); err != nil {
			return fmt.Errorf("saving the integer model: %w", err)
		}
		report := &exportReport{File: out, Challenge: spec.Name, IntegerModel: hex.EncodeToString(m.Due.IntegerModel)}
		return a.Print(report, report.write)
	}
	return cmd
}

// certifiedModel returns the integer model whose digest the ledger holds for a submission.
func certifiedModel(ctx context.Context, c *cli.Connection, submission string, file []byte) (*wire.ChallengeSpec, *proving.Model, error) {
	status, err := cli.FindSubmission(ctx, c, submission)
	if err != nil {
		return nil, nil, err
	}
	return c.IntegerModel(ctx, status.Tally, file)
}

func (a *app) integerModel(cmd *cobra.Command, r *cli.Remote, nameOrFile string, options *binOptions, file []byte) (*wire.ChallengeSpec, *proving.Model, error) {
	spec, _, err := a.findSpec(cmd, r, nameOrFile, "", false)
	if err != nil {
		return nil, nil, err
	}
	given, err := options.given(spec)
	if err != nil {
		return nil, nil, err
	}
	m, err := prepare.Convert(spec, file)
	if err != nil {
		return nil, nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "the model would be refused: %v", err)
	}
	if m.Integer == nil {
		return nil, nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "the model has no integer form, and would be scored as it is: %v", m.Why)
	}
	a.warnOfDoubt(m)
	entry, err := prepare.InBins(spec, m.File, given.Bins)
	if err != nil {
		return nil, nil, err
	}
	return spec, entry.Proved, nil
}

func (r *exportReport) write(w io.Writer) {
	fmt.Fprintf(w, "The integer model for %s is in %s. Its digest is %s.\n", r.Challenge, r.File, r.IntegerModel)
}
