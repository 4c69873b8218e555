package teamcmd

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

func (a *app) leaderboard() *cobra.Command {
	var challenge string
	cmd := &cobra.Command{
		Use:   "leaderboard --challenge NAME",
		Short: "Show a challenge's scores, best first",
		Long: `Show a challenge's scores, best first, with proof that none was changed or left out.
The teams are ranked on one set of hospitals, the base, which the ledger names. Among over 50, a score there may lack a tenth of the records.
Any other score is on other patients, so it is ranked apart, and "tallyboard status" says whether it will be scored again.
So are scores with no proof of inference, which come after all proved ones.`,
		Args: cobra.NoArgs,
	}
	cli.RequiredFlag(cmd, &challenge, "challenge", "the challenge's `NAME`")
	top := cmd.Flags().Int("top", 0, "show only the best `N` over each set of hospitals")
	final := cmd.Flags().Bool("final", false, "show the ranking of the challenge's blind final")
	asCSV := cmd.Flags().Bool("csv", false, "print every metric with its interval, as CSV that is safe to open in a spreadsheet")
	a.Online(cmd, "", func(ctx context.Context, c *cli.Connection, _ []string) error {
		read := c.Leaderboard
		if *final {
			read = c.FinalBoard
		} else if *top > 0 {
			read = func(ctx context.Context, challenge string) (*board.Board, error) { return c.Top(ctx, challenge, *top) }
		}
		b, err := read(ctx, challenge)
		if err == nil && !*final && len(b.Groups) == 0 {
			if f, err := c.Final(ctx, challenge); err == nil && f.Challenge.Spec.NoBoard { // the final's is its only board
				*final = true
			}
			if *final {
				b, err = c.FinalBoard(ctx, challenge)
			}
		}
		if err != nil {
			return err
		}
		if *final {
			if f, err := c.Final(ctx, challenge); err == nil && f.Challenge.Withdrawn {
				a.Note("warning: %s was withdrawn, so its final will have no scores.", challenge)
			} else if err == nil && ledger.AwaitsShortlist(f.Challenge, f.Final) {
				a.Note("warning: the final waits for its organiser's shortlist.")
			} else if err == nil && f.Challenge.Spec.NoBoard && !f.Challenge.Closed {
				a.Note("Nothing is scored before the close, on %s. %d teams have entered so far.", time.UnixMilli(f.Challenge.Spec.ClosesMs).UTC().Format(cli.TimeFormat), len(f.Teams))
			} else if err == nil && len(b.Scores) < len(f.Teams) {
				a.Note("warning: %d of %d finalists have a score; \"tallyboard final show\" says more.", len(b.Scores), len(f.Teams))
			}
		}
		if *top > 0 {
			b = b.Top(*top)
		}
		if *asCSV { // --json is then for errors alone
			a.Printed = true
			return b.WriteCSV(a.Stdout)
		}
		return a.Print(b, func(w io.Writer) {
			writeLeaderboard(w, b, `A quorum of members signed these scores. "tallyboard receipt SUBMISSION" checks the proofs behind one.`)
		})
	})
	return cmd
}

func writeLeaderboard(w io.Writer, b *board.Board, howChecked string) {
	name := b.Challenge
	if b.Final {
		name = "The final of " + name
	}
	if len(b.Groups) == 0 {
		fmt.Fprintf(w, "%s has no scores yet.\n", name)
		return
	}
	fmt.Fprintf(w, "%s, ranked by %s, at height %d\n", name, b.RankBy, b.Height)
	if b.Privacy.HasNoise() {
		fmt.Fprintf(w, "Scores have %s.\n", b.Privacy)
	} else {
		fmt.Fprintf(w, "Scores are %s.\n", b.Privacy)
	}
	if b.Centred != nil {
		cli.Wrap(w, "", "This final has a centred round: "+b.Centred.Words+".")
	}
	if b.Provisional {
		fmt.Fprintf(w, "This board does not decide the ranking. The blind final does: \"tallyboard leaderboard --final\".\n")
	}
	if b.Base.IsResult && !b.Provisional {
		fmt.Fprintln(w, "The challenge has closed, and this is its result.")
	}
	if b.Base.MayLackTeams {
		fmt.Fprintln(w, "The privacy budget ran out before every team's best was scored on the same patients, so this ranking may lack a team, even the best: see the other groups.")
	}
	others := []string{"accuracy", "balanced_accuracy", "macro_f1"}
	if !target.IsOneLabel(b.Tables()) {
		others = briefNames(b.Tables())
	}
	others = slices.DeleteFunc(others, func(name string) bool { return name == b.RankBy })
	hasBounds := slices.ContainsFunc(b.Scores, func(s *score.Score) bool { return s.RankBound != nil })
	columns := append(slices.Clone(others), "inference")
	if hasBounds {
		columns = slices.Insert(columns, 0, "ranked as", "tied for")
		ranked := "Each is ranked as its figure made worse by what noise is likely to have added, and"
		if b.Centred != nil {
			ranked = "All figures but RANKED AS are those of the first round. Each"
		}
		fmt.Fprintln(w, ranked, "is tied for the places that noise cannot tell from its own.")
	}
	if hasBounds && b.Sealed {
		columns = slices.Insert(columns, 2, "if fair")
		fmt.Fprintln(w, "Those ties allow for one hospital that widens its noise as far as it can, and chooses who has withdrawn. IF FAIR has them if none does.")
	}
	if b.Base.Tolerance > 0 {
		if !hasBounds {
			columns = slices.Insert(columns, 0, "tied for")
		}
		columns = append(columns, "lacks", "other")
		fmt.Fprintln(w, "A ranked score may lack some of the board's records, or have others, as LACKS and OTHER count. Its ties allow for those.")
	}
	for _, group := range b.Groups {
		fmt.Fprintf(w, "\nOver %s", coverage(group.Hospitals, group.Records, group.Coverage))
		if !group.Proved && b.Groups[0].Proved {
			fmt.Fprint(w, " (inference not proved, so ranked apart from the proved scores above)")
		} else if !slices.Equal(group.Hospitals, b.Groups[0].Hospitals) {
			fmt.Fprint(w, " (other patients, so not comparable with the scores above)")
		} else if !group.IsBase && b.Base.Epoch != 0 {
			fmt.Fprint(w, " (other patients than those on which the teams will be ranked)")
		}
		fmt.Fprintf(w, ":\nRANK\tTEAM\t%s\t95%% INTERVAL\t%s\tSUBMISSION\tTITLE\n", strings.ToUpper(b.RankBy), strings.ToUpper(strings.Join(columns, "\t")))
		for _, s := range group.Scores {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t", s.Place(), s.Team, figure(s.Metric(b.RankBy)), interval(&s.Metrics, b.RankBy))
			if hasBounds {
				fmt.Fprintf(w, "%s\t", figure(s.RankedAs()))
			}
			if hasBounds || b.Base.Tolerance > 0 {
				fmt.Fprintf(w, "%s\t", s.Tied)
			}
			if hasBounds && b.Sealed {
				fmt.Fprintf(w, "%s\t", s.TiedIfFair)
			}
			for _, name := range others {
				fmt.Fprintf(w, "%s\t", figure(s.Metric(name)))
			}
			number := fmt.Sprint(s.Tally)
			if s.Rescores != 0 {
				number += fmt.Sprintf(" (%d again)", s.Rescores)
			}
			fmt.Fprintf(w, "%s\t", s.Proof.Label())
			if b.Base.Tolerance > 0 {
				fmt.Fprintf(w, "%d\t%d\t", s.LacksRecords, s.OtherRecords)
			}
			fmt.Fprintf(w, "%s\t%s\n", number, s.Title)
		}
		var reasons []string
		for _, s := range group.Scores {
			if s.NotRanked != "" && !slices.Contains(reasons, s.NotRanked) {
				reasons = append(reasons, s.NotRanked)
			}
		}
		if reasons != nil {
			cli.Wrap(w, "", "A score with no rank has none because "+strings.Join(reasons, ", or because ")+".")
		}
		writeErrata(w, group.Scores, append([]string{b.RankBy}, others...))
		if baseline := group.Scores[0].Baseline(b.RankBy); baseline != nil {
			fmt.Fprintf(w, "A model that ignores the patient gets %s.\n", figure(baseline))
		}
	}
	if len(b.Replaced) > 0 {
		fmt.Fprintf(w, "\n%d scores have been replaced by others of the same models. --json and --csv list them.\n", len(b.Replaced))
	}
	fmt.Fprintln(w, "\n"+howChecked)
	writeNotProved(w)
}

// writeErrata says what is now known to be wrong with the named figures of any older scores.
func writeErrata(w io.Writer, scores []board.Ranked, names []string) {
	for _, s := range scores {
		for _, name := range names {
			if erratum := s.Errata[name]; erratum != "" && !s.IsPair() {
				cli.Wrap(w, "", fmt.Sprintf("Submission %d keeps its %s of version %d, but %s.", s.Tally, name, s.FiguresVersion, erratum))
			}
		}
	}
}
