package teamcmd

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

func writeScore(w io.Writer, s *score.Score) {
	writeSubmission(w, s.Tally, s.Submission, s.Challenge, s.Team, s.Title)
	if s.Final {
		fmt.Fprintf(w, "final\tthis is submission %d, on the test sets of the final\n", s.Entered)
	}
	if s.Rescores != 0 {
		fmt.Fprintf(w, "scored again\tthis is submission %d, whose first score covered other hospitals\n", s.Rescores)
	}
	fmt.Fprintf(w, "published\t%s\n", s.Published.Format(cli.TimeFormat))
	fmt.Fprintf(w, "covers\t%s\n", coverage(s.Hospitals, s.Records, s.Coverage))
	fmt.Fprintf(w, "inference\t%s\n", s.Proof.Label())
	fmt.Fprintf(w, "privacy\t%s\n", s.Privacy)
	if s.MayBeCentred {
		fmt.Fprintln(w, "ranked as\twhat \"tallyboard leaderboard --final\" shows, since a centred round can follow this score")
	} else if s.RankBound != nil {
		fmt.Fprintf(w, "ranked as\t%s, which allows for luck in the noise\n", figure(s.RankBound))
	}
	for _, t := range s.Scored() {
		if t.Threshold != 0 {
			fmt.Fprintf(w, "threshold\t%s is predicted above a risk of %v\n", positiveName(t.Table, len(s.Scored())), t.Threshold)
		}
	}
	if s.Comparison != nil {
		writeComparison(w, s)
		return
	}
	writeMetrics(w, s.Scored().Kinds(), &s.Metrics, s.CouldMove)
	writeTables(w, s.Scored())
	if s.Privacy.HasNoise() {
		fmt.Fprintln(w, "These counts have noise, and one that fell below 0 is shown as 0.")
	}
	if cautions := s.Cautions(); cautions != "" {
		cli.Wrap(w, "", cautions)
	}
	writeSubgroups(w, s)
	fmt.Fprintln(w)
	cli.Wrap(w, "", s.Proof.Words)
}

// writeSubgroups has room for three figures of each. JSON has them all.
func writeSubgroups(w io.Writer, s *score.Score) {
	if len(s.Subgroups) == 0 {
		return
	}
	names := briefNames(s.Scored().Kinds())
	fmt.Fprintf(w, "\nSUBGROUP\tRECORDS\t%s\n", strings.ToUpper(strings.Join(names, "\t")))
	for _, g := range s.Subgroups {
		fmt.Fprintf(w, "%s: %s\t%d", g.Column, g.Value, g.Records)
		writeFigures(w, &g.Metrics, names)
	}
}

func writeSubmission(w io.Writer, tally uint64, id, challenge, team, title string) {
	fmt.Fprintf(w, "submission\t%d (%s)\nchallenge\t%s\nteam\t%s\n", tally, id, challenge, team)
	if title != "" {
		fmt.Fprintf(w, "title\t%s\n", title)
	}
}

func coverage(hospitals []string, records uint64, share float64) string {
	// Rounded down, so that only a score which leaves out nobody shows as 100%.
	return fmt.Sprintf("%d hospitals with %d records, %.1f%% of those enrolled", len(hospitals), records, math.Floor(1000*share)/10)
}

// writeMetrics has a further column if it is told how far misreported records could move the figures.
func writeMetrics(w io.Writer, tables []target.Table, m *metrics.Metrics, couldMove map[string]float64) {
	fmt.Fprint(w, "\nMETRIC\tVALUE\t95% INTERVAL")
	if couldMove != nil {
		fmt.Fprint(w, "\tIF MISREPORTED")
	}
	fmt.Fprintln(w)
	for _, metric := range metrics.All {
		value := m.Named(metric.Name)
		if value == nil {
			continue // if it is left out, the score's warning says why
		}
		fmt.Fprintf(w, "%s\t%s\t%s", metric.TitleIn(tables), figure(value), interval(m, metric.Name))
		if most, isBounded := couldMove[metric.Name]; isBounded {
			fmt.Fprintf(w, "\t±%.4f", most)
		} else if couldMove != nil {
			fmt.Fprint(w, "\tno bound")
		}
		fmt.Fprintln(w)
	}
	if m.CalibrationFloor != nil {
		fmt.Fprintf(w, "  from noise alone\t%s\t-\n", figure(m.CalibrationFloor))
	}
	for _, t := range tables {
		if t.Clipped && t.Loss != nil {
			fmt.Fprintf(w, "\nA clipped error of %s counts as at most %v, so a rare wild prediction does not show in full.\n", t.Heading(), t.Loss.Clip)
		}
	}
	if slices.ContainsFunc(tables, func(t target.Table) bool { return t.Clipped && t.Loss == nil }) && (m.ClippedMAE != nil || m.ClippedRMSE != nil) {
		fmt.Fprint(w, "\nA clipped error takes each prediction as the value of its bin, rounded to the grid, so a rare wild one does not show in it.\n")
	}
	if len(m.Enclosures) > 0 {
		writeEnclosures(w, tables, m.Enclosures)
	} else if hidden := m.BinsCouldHide; hidden != nil {
		fmt.Fprintf(w, "\nThe bins could hide at most %s.\n", hidden)
	}
}

func writeEnclosures(w io.Writer, tables []target.Table, enclosures map[string]metrics.Interval) {
	fmt.Fprintln(w, "\nWITHOUT BINS\tAT LEAST\tAT MOST")
	for _, metric := range metrics.All {
		if ends, found := enclosures[metric.Name]; found {
			fmt.Fprintf(w, "  %s\t%.4f\t%.4f\n", metric.TitleIn(tables), ends[0], ends[1])
		}
	}
}

func interval(m *metrics.Metrics, name string) string {
	if ends, ok := m.Intervals[name]; ok {
		return fmt.Sprintf("%.4f to %.4f", ends[0], ends[1])
	}
	return "-"
}

func figure(value *float64) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf("%.4f", *value)
}

// writeNotProved goes wherever a score is shown.
func writeNotProved(w io.Writer) {
	fmt.Fprintln(w, "\nA receipt does not prove everything, such as that the records are real: see \"tallyboard help receipts\".")
}

// writeCautions writes in full those cautions that apply to this receipt alone, and the usual line for the rest.
func writeCautions(w io.Writer, notProved []string) {
	for _, caution := range notProved {
		if !slices.Contains(receipt.NotProved, caution) {
			fmt.Fprintln(w)
			cli.Wrap(w, "", caution)
		}
	}
	writeNotProved(w)
}

// receiptsTopic is the page of help that writeNotProved points to.
func receiptsTopic() *cobra.Command {
	var page strings.Builder
	writeAllCautions(&page, receipt.NotProved)
	return &cobra.Command{Use: "receipts", Short: "What a receipt does not prove", Long: strings.TrimSpace(page.String()) + "\n\nThe threat model, docs/explanation/threat-model.md, says more."}
}

func writeAllCautions(w io.Writer, notProved []string) {
	fmt.Fprintln(w, "\nWhat a receipt does not prove:")
	for _, limit := range notProved {
		cli.Wrap(w, "  - ", limit)
	}
}
