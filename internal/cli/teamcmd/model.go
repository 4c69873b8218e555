package teamcmd

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/trial"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) model() *cobra.Command {
	return cli.Group("model", "Try a model before submitting it, or export its integer form", a.modelCheck(), a.modelPredict(), a.modelEmbed(), a.modelExport())
}

// modelReport is the result of a check that passed.
type modelReport struct {
	Challenge string       `json:"challenge"`
	Model     string       `json:"model_sha256"`
	Bytes     int          `json:"bytes"`
	MaxBytes  uint32       `json:"max_bytes"`
	Cost      uint64       `json:"cost"`
	MaxCost   uint64       `json:"max_cost"`
	Trial     *trialReport `json:"trial"`

	Inference *inferenceReport `json:"inference"`
}

func (a *app) modelCheck() *cobra.Command {
	var nameOrFile string
	cmd := &cobra.Command{
		Use:   "check MODEL.onnx --challenge NAME",
		Short: "Run admission and a trial on this machine, at no cost in quota",
		Long: `Check a model as the members will, then run it in the hospitals' sandbox on sample records.
If its inference will be proved, also see how often the integer model that is scored agrees with it.
On a labelled sample it shows the figures of your model, of the scored one without its bins, and of that in its bins.
The check fails on each mistake that would stop "submit", such as a raw logit, a NaN, or answers that are clearly worse than chance.
The model does not leave this machine, and no quota is used.`,
		Args: cobra.ExactArgs(1),
	}
	r := challengeFlags(cmd, &nameOrFile)
	options := binFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := readModel(args[0])
		if err != nil {
			return err
		}
		spec, sample, err := a.findSpec(cmd, r, nameOrFile, options.sample, true)
		if err != nil {
			return err
		}
		given, err := options.given(spec)
		if err != nil {
			return err
		}
		m, err := convert(cmd.Context(), spec, file)
		if err != nil {
			return wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%s would be refused: %v", args[0], err)
		}
		a.warnOfDoubt(m)
		report := &modelReport{
			Challenge: spec.Name, Model: hex.EncodeToString(wire.Hash(m.File)),
			Bytes: len(file), MaxBytes: spec.MaxModelBytes, MaxCost: spec.MaxModelCost,
			Inference: reportInference(m),
		}
		if m.Original != nil {
			report.Cost = m.Original.Cost
		}
		report.Trial, err = a.try(cmd.Context(), m, sample, given)
		if report.Trial != nil && report.Trial.FarOff != nil {
			return wire.Refuse(wire.Reason_REASON_BAD_MODEL, "the model passed admission, but %v", report.Trial.FarOff)
		}
		if errors.Is(err, trial.ErrNoSample) || (errors.Is(err, trial.ErrNoRuntime) && runtime.GOOS != "linux") {
			a.Note("warning: %v", err)
			report.Trial = nil
			return a.Print(report, report.write)
		}
		if err != nil {
			return err
		}
		report.Inference.Agreement, report.Inference.BinAgreement = report.Trial.Agreement, report.Trial.BinAgreement
		a.warnOf(report.Trial)
		return a.Print(report, report.write)
	}
	return cmd
}

// warnOfDoubt is for commands that send nothing, and may have no ledger to ask.
func (a *app) warnOfDoubt(m *prepare.Model) {
	if m.Doubt != nil {
		a.Note("warning: %v. It is right only in the challenge from which it was kept.", m.Doubt)
	}
}

// challengeFlags adds the flags by which [app.findSpec] finds a challenge.
func challengeFlags(cmd *cobra.Command, nameOrFile *string) *cli.Remote {
	r := new(cli.Remote)
	cli.RequiredFlag(cmd, nameOrFile, "challenge", "the challenge's `NAME`, or its .toml file to work offline")
	cmd.Flags().StringVar(&r.TrustFile, "trust", "", cli.TrustUsage+", to find a challenge by name")
	r.LinkFlags(cmd)
	return r
}

var errNoTrustForName = errors.New("give --trust to find a challenge by its name, or give its .toml file as --challenge")

// findSpec returns a challenge's terms, and the records to try a model on.
func (a *app) findSpec(cmd *cobra.Command, r *cli.Remote, nameOrFile, samplePath string, forTrial bool) (spec *wire.ChallengeSpec, s sample, err error) {
	if strings.ContainsAny(nameOrFile, "./") { // which no name does
		spec, err = readSpec(nameOrFile)
		if err != nil {
			return nil, s, err
		}
		beside := sampleBeside(nameOrFile, spec)
		s, err = loadSample(cmd.Context(), nil, spec, cmp.Or(samplePath, beside), forTrial)
		if err == nil && samplePath != "" && beside != "" && forTrial && !challenge.IsItsSample(samplePath, spec) {
			s.public, err = challenge.LoadSample(beside, spec)
		}
		return spec, s, err
	}
	if r.TrustFile == "" {
		return nil, s, errNoTrustForName
	}
	err = a.Connect(cmd, r, func(ctx context.Context, c *cli.Connection) error {
		admitted, _, err := c.Challenge(ctx, nameOrFile)
		if err == nil {
			spec = admitted.Spec
			s, err = loadSample(ctx, c, spec, samplePath, forTrial)
		}
		return err
	})
	return spec, s, err
}

// readSpec reads a challenge's file, or the terms that "challenge show --terms" has given to the Python package.
func readSpec(path string) (*wire.ChallengeSpec, error) {
	if filepath.Ext(path) != ".terms" {
		return challenge.Read(path)
	}
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return wire.Decode[wire.ChallengeSpec](encoded)
}

// sampleBeside returns the path of the sample that "challenge download" saves beside a challenge's file, if it is there.
func sampleBeside(file string, spec *wire.ChallengeSpec) string {
	path := filepath.Join(filepath.Dir(file), spec.GetSample().GetName())
	if !challenge.IsItsSample(path, spec) {
		return ""
	}
	return path
}

func (r *modelReport) write(w io.Writer) {
	fmt.Fprintf(w, "admission\tpassed for %s\n", r.Challenge)
	fmt.Fprintf(w, "size\t%d bytes, of at most %d\ncost\t%d, of at most %d\n", r.Bytes, r.MaxBytes, r.Cost, r.MaxCost)
	r.Inference.write(w)
	if r.Trial != nil {
		r.Trial.write(w)
	}
}
