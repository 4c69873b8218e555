package cli

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/bench"
	"github.com/tallyboard/tallyboard/internal/bench/workload"
)

func (a *app) bench() *cobra.Command {
	var seed int64
	options := bench.Options{Progress: a.stderr}
	cmd := &cobra.Command{
		Use:   "bench FILE",
		Short: "Run a workload on a consortium of its own, and check every score",
		Long: `Run a workload on a consortium of its own, and check every score.

The result is one line of JSON, and the exit status is 1 if anything is wrong or lost, or a promise
is broken. workloads/README.md describes the file and every figure. The nodes' folders are made
in TMPDIR, which should be on a real disk.`,
		Example: "  tallyboard bench workloads/smoke.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := workload.Load(args[0])
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("seed") {
				w.Seed = seed
			}
			if options.Binary, err = os.Executable(); err != nil {
				return err
			}
			report, err := bench.Run(cmd.Context(), w, options)
			if report == nil {
				return err
			}
			report.Summarise(a.stderr)
			a.printed = true
			return errors.Join(err, json.NewEncoder(a.stdout).Encode(report), report.Err())
		},
	}
	cmd.Flags().StringVar(&options.Out, "out", "", "a `folder` in which to keep trust.json, every receipt and scores.jsonl")
	cmd.Flags().Int64Var(&seed, "seed", 0, "replace the file's seed")
	return cmd
}
