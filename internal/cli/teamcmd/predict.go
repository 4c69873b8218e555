package teamcmd

import (
	"context"
	"encoding/csv"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/trial"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) modelPredict() *cobra.Command {
	var nameOrFile, samplePath, against string
	var scored bool
	cmd := &cobra.Command{
		Use:   "predict MODEL.onnx --challenge NAME",
		Short: "Show what the hospitals' runtime makes of each sample record",
		Long: `Run a model on sample records on this machine, and print its predictions as CSV, to hold against your own library's.
A column such as "grade:class" has the number of the predicted class, and the others have risks or numbers.
These are the file's own outputs, and not those of its integer model.`,
		Args: cobra.ExactArgs(1),
	}
	r := challengeFlags(cmd, &nameOrFile)
	cmd.Flags().StringVar(&samplePath, "sample", "", "a .csv, .parquet or .npz `FILE` of records (default: the challenge's sample)")
	// These two are for the Python package's check of a conversion.
	cmd.Flags().BoolVar(&scored, "scored", false, "add the answers and the order of the form that is scored")
	cmd.Flags().StringVar(&against, "against", "", "the `MODEL` with which it would be compared, on which that form depends")
	cmd.Flags().MarkHidden("scored")
	cmd.Flags().MarkHidden("against")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := readModel(args[0])
		if err != nil {
			return err
		}
		spec, sample, err := a.findSpec(cmd, r, nameOrFile, samplePath, false)
		if err != nil {
			return err
		}
		if sample.set == nil {
			return errors.New("the challenge has no sample; give some records with --sample")
		}
		var p *trial.Predictions
		if scored {
			p, err = predictScored(cmd.Context(), spec, file, against, sample)
		} else {
			p, err = here.Predict(cmd.Context(), spec, file, sample.set)
		}
		if err != nil {
			return err
		}
		return a.Print(p, func(w io.Writer) { csv.NewWriter(w).WriteAll(p.Lines()) })
	}
	return cmd
}

func predictScored(ctx context.Context, spec *wire.ChallengeSpec, file []byte, against string, s sample) (_ *trial.Predictions, err error) {
	var models [2]*prepare.Model
	if against == "" {
		models[0], err = prepare.Convert(spec, file)
	} else {
		other, errRead := readModel(against)
		if errRead != nil {
			return nil, errRead
		}
		models, err = prepare.ConvertPair(spec, file, other)
	}
	if err != nil {
		return nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "the model would be refused: %v", err)
	}
	return here.PredictScored(ctx, models[0], s.set)
}
