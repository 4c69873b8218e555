package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/receipt"
)

func (a *app) leaderboard() *cobra.Command {
	var challenge string
	cmd := &cobra.Command{
		Use:   "leaderboard --challenge NAME",
		Short: "Show a challenge's scores, best first",
		Long: `Show a challenge's scores, best first, with proof that none was changed or left out.
Scores over different hospitals are measured on different patients, so they are ranked apart.`,
		Args: cobra.NoArgs,
	}
	requiredFlag(cmd, &challenge, "challenge", "the challenge's `NAME`")
	top := cmd.Flags().Int("top", 0, "show only the best `N` over each set of hospitals")
	a.online(cmd, "", func(ctx context.Context, c *connection, _ []string) error {
		board, err := c.Leaderboard(ctx, challenge)
		if err != nil {
			return err
		}
		board.Groups = orEmpty(board.Groups)
		for i, group := range board.Groups {
			if *top > 0 && *top < len(group.Scores) {
				board.Groups[i].Scores = group.Scores[:*top]
			}
		}
		result := struct {
			*client.Leaderboard
			NotProved []string `json:"not_proved"`
		}{board, receipt.NotProved}
		return a.print(result, func(w io.Writer) { writeLeaderboard(w, board) })
	})
	return cmd
}

func writeLeaderboard(w io.Writer, board *client.Leaderboard) {
	if len(board.Groups) == 0 {
		fmt.Fprintf(w, "%s has no scores yet.\n", board.Challenge)
		return
	}
	fmt.Fprintf(w, "%s, ranked by %s, at height %d\n", board.Challenge, board.RankBy, board.Height)
	columns := []string{board.RankBy}
	for _, name := range []string{"accuracy", "balanced_accuracy", "macro_f1"} {
		if !slices.Contains(columns, name) {
			columns = append(columns, name)
		}
	}
	for i, group := range board.Groups {
		fmt.Fprintf(w, "\nOver %s", coverage(group.Hospitals, group.Records, group.Coverage))
		if i > 0 {
			fmt.Fprint(w, " (other patients, so not comparable with the scores above)")
		}
		fmt.Fprintf(w, ":\nRANK\tTEAM\t%s\tSUBMISSION\tTITLE\n", strings.ToUpper(strings.Join(columns, "\t")))
		for _, s := range group.Scores {
			fmt.Fprintf(w, "%d\t%s\t", s.Rank, s.Team)
			for _, name := range columns {
				fmt.Fprintf(w, "%s\t", figure(s.Metric(name)))
			}
			fmt.Fprintf(w, "%d\t%s\n", s.Tally, s.Title)
		}
	}
	fmt.Fprintln(w, "\nA quorum of members signed these scores. \"tallyboard receipt SUBMISSION\" checks the proofs behind one.")
	writeNotProved(w)
}
