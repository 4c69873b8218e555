package teamcmd

import (
	"encoding/csv"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/eval/trial"
)

func (a *app) modelPredict() *cobra.Command {
	var nameOrFile, samplePath string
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
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := readModel(args[0])
		if err != nil {
			return err
		}
		spec, sample, err := a.findSpec(cmd, r, nameOrFile, samplePath)
		if err != nil {
			return err
		}
		if sample.set == nil {
			return errors.New("the challenge has no sample; give some records with --sample")
		}
		p, err := trial.Predict(cmd.Context(), spec, file, sample.set)
		if err != nil {
			return err
		}
		return a.Print(p, func(w io.Writer) { csv.NewWriter(w).WriteAll(p.Lines()) })
	}
	return cmd
}
