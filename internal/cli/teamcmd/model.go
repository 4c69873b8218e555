package teamcmd

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) model() *cobra.Command {
	return cli.Group("model", "Try a model before submitting it", a.modelCheck())
}

// modelReport is the result of a check that passed.
type modelReport struct {
	Challenge string `json:"challenge"`
	Model     string `json:"model_sha256"`
	Bytes     int    `json:"bytes"`
	MaxBytes  uint32 `json:"max_bytes"`
	Cost      uint64 `json:"cost"`
	MaxCost   uint64 `json:"max_cost"`
	Trial     *trial `json:"trial"`

	Inference *inferenceReport `json:"inference"`
}

func (a *app) modelCheck() *cobra.Command {
	var nameOrFile, sample string
	cmd := &cobra.Command{
		Use:   "check MODEL.onnx --challenge NAME",
		Short: "Run admission and a trial on this machine, at no cost in quota",
		Long: `Check a model as the members will, then run it in the hospitals' sandbox on sample records.
If its inference will be proved, also see how often the integer model that is scored agrees with it.
The model does not leave this machine, and no quota is used.`,
		Args: cobra.ExactArgs(1),
	}
	r := new(cli.Remote)
	cli.RequiredFlag(cmd, &nameOrFile, "challenge", "the challenge's `NAME`, or its .toml file to work offline")
	cmd.Flags().StringVar(&sample, "sample", "", "a .csv, .parquet or .npz `FILE` of records, with or without labels (default: random numbers)")
	cmd.Flags().StringVar(&r.TrustFile, "trust", "", cli.TrustUsage+", to find a challenge by name")
	r.LinkFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := readModel(args[0])
		if err != nil {
			return err
		}
		spec, err := a.findSpec(cmd, r, nameOrFile)
		if err != nil {
			return err
		}
		admission, err := proving.Admit(spec, file, nil)
		if err != nil {
			return wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%s would be refused: %v", args[0], err)
		}
		report := &modelReport{
			Challenge: spec.Name, Model: hex.EncodeToString(wire.Hash(file)),
			Bytes: len(file), MaxBytes: spec.MaxModelBytes, Cost: admission.Admitted.Cost, MaxCost: spec.MaxModelCost,
			Inference: reportInference(spec, admission),
		}
		report.Trial, err = runTrial(cmd.Context(), admission, spec, sample, report.Inference)
		if errors.Is(err, errNoSandbox) {
			a.Note("warning: %v; for a trial on records, run this command on Linux", err)
			return a.Print(report, report.write)
		}
		if err != nil {
			return err
		}
		for _, warning := range report.Trial.Warnings {
			a.Note("warning: %s", warning)
		}
		return a.Print(report, report.write)
	}
	return cmd
}

func (a *app) findSpec(cmd *cobra.Command, r *cli.Remote, nameOrFile string) (spec *wire.ChallengeSpec, err error) {
	if strings.ContainsAny(nameOrFile, "./") { // which no name does
		return challenge.Read(nameOrFile)
	}
	if r.TrustFile == "" {
		return nil, errors.New("give --trust to find a challenge by its name, or give its .toml file as --challenge")
	}
	err = a.Connect(cmd, r, func(ctx context.Context, c *cli.Connection) error {
		admitted, _, err := c.Challenge(ctx, nameOrFile)
		spec = admitted.GetSpec()
		return err
	})
	return spec, err
}

func (r *modelReport) write(w io.Writer) {
	fmt.Fprintf(w, "admission\tpassed for %s\n", r.Challenge)
	fmt.Fprintf(w, "size\t%d bytes, of at most %d\ncost\t%d, of at most %d\n", r.Bytes, r.MaxBytes, r.Cost, r.MaxCost)
	r.Inference.write(w)
	if r.Trial != nil {
		r.Trial.write(w)
	}
}
