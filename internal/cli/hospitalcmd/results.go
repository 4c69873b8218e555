package hospitalcmd

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/hospital"
)

func (a *app) hospitalResults() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "results [SUBMISSION...]",
		Short: "Show how models did on this hospital's own records",
		Long: `Run the models of some submissions, or of the best scores on a board, on the enrolled records, and show their exact results.
Keep these inside the hospital: nothing protects its patients in them. A final's are shown only once it is published.`,
	}
	config, r := configFlag(cmd), timeoutFlag(cmd)
	board := cmd.Flags().String("board", "", "take the best scores on the board of the challenge with this `NAME`")
	final := cmd.Flags().Bool("final", false, "with --board, take its final")
	top := cmd.Flags().Int("top", 10, "with --board, how many scores to take")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if (len(args) == 0) == (*board == "") {
			return errors.New("name some submissions, or else a challenge with --board")
		}
		cfg, err := readConfig(cmd, *config)
		if err != nil {
			return err
		}
		return a.connectAs(cfg, cmd, r, func(ctx context.Context, c *cli.Connection) error {
			if *board != "" {
				args, err = bestOn(ctx, c, *board, *final, *top)
				if err != nil {
					return err
				}
			}
			var ids [][]byte
			for _, arg := range args {
				status, err := cli.FindSubmission(ctx, c, arg)
				if err != nil {
					return err
				}
				ids = append(ids, status.ID)
			}
			// The timeout is for reaching members, and the models may run for longer.
			results, err := hospital.OwnResults(cmd.Context(), cfg, ids)
			if err != nil {
				return err
			}
			return a.Print(results, func(w io.Writer) { writeOwnResults(w, cfg.Name, results) })
		})
	}
	return cmd
}

// bestOn returns the ids of the best scores over the widest cohort of a board.
func bestOn(ctx context.Context, c *cli.Connection, challenge string, final bool, top int) (ids []string, _ error) {
	read := c.Leaderboard
	if final {
		read = c.FinalBoard
	}
	board, err := read(ctx, challenge)
	if err != nil || len(board.Groups) == 0 {
		return nil, err
	}
	scores := board.Groups[0].Scores
	for _, s := range scores[:min(len(scores), max(top, 0))] {
		ids = append(ids, s.Submission)
	}
	return ids, nil
}

func writeOwnResults(w io.Writer, name string, results []*hospital.OwnResult) {
	fmt.Fprintf(w, "Exact results at %s alone. Do not let them leave the hospital. --json has every figure.\n", name)
	fmt.Fprintln(w, "SUBMISSION\tTEAM\tRECORDS\tFIGURE\tVALUE\t95% INTERVAL\tTITLE")
	for _, r := range results {
		if r.Comparison != nil {
			for _, d := range r.Comparison.Differences {
				fmt.Fprintf(w, "%d\t%s\t%d\t%s, first less second\t%+.4f\t%+.4f to %+.4f\t%s\n", r.Tally, r.Team, r.Records, d.Title(), d.Difference, d.Interval[0], d.Interval[1], r.Title)
			}
			continue
		}
		value, interval := "-", "-"
		if figure := r.Metrics.Named(r.RankBy); figure != nil {
			value = fmt.Sprintf("%.4f", *figure)
		}
		if bounds, ok := r.Metrics.Intervals[r.RankBy]; ok {
			interval = fmt.Sprintf("%.4f to %.4f", bounds[0], bounds[1])
		}
		fmt.Fprintf(w, "%d\t%s\t%d\t%s\t%s\t%s\t%s\n", r.Tally, r.Team, r.Records, metrics.Find(r.RankBy).TitleIn(r.Scored().Kinds()), value, interval, r.Title)
	}
	for _, r := range results {
		if r.Erratum != "" {
			cli.Wrap(w, "", fmt.Sprintf("Submission %d: %s", r.Tally, r.Erratum))
		}
	}
}
