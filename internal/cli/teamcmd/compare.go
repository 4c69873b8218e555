package teamcmd

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/eval/pairfile"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// preparePair is [app.prepare] for a model and the one that it is compared with. Each has the trial that it would have alone.
func (a *app) preparePair(ctx context.Context, c *cli.Connection, name string, first, second []byte, o *binOptions) ([]byte, *wire.Bins, error) {
	admitted, _, err := c.Challenge(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	given, err := o.given(admitted.Spec)
	if err != nil {
		return nil, nil, err
	}
	converting := progress.Begin(ctx, "admitting and converting the models", 0)
	models, err := prepare.ConvertPair(admitted.Spec, first, second)
	converting.End()
	if err != nil {
		return nil, nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%v", err)
	}
	var bins [2]*wire.Bins
	for i, m := range models {
		bins[i], err = a.chooseBins(ctx, c, m, given, o)
		if err != nil {
			return nil, nil, pairfile.Blame(i, len(models), err)
		}
	}
	pair, err := prepare.Pair(admitted.Spec, models, bins)
	if err != nil {
		return nil, nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%v", err)
	}
	return pair.File, pair.Bins, nil
}

// writeComparison takes the place of a score's figures.
func writeComparison(w io.Writer, s *score.Score) {
	writeDifferences(w, "METRIC", s.Comparison.Compared, s.CouldMove)
	if tables := s.Comparison.Tables; len(tables) > 1 {
		for _, t := range tables {
			writeDifferences(w, t.Name, t.Compared, t.CouldMove)
		}
	}
	for _, g := range s.Subgroups {
		writeDifferences(w, g.Column+": "+g.Value, g.Comparison.Compared, g.CouldMove)
	}
	if cautions := s.Cautions(); cautions != "" {
		cli.Wrap(w, "", cautions)
	}
	fmt.Fprintln(w)
	cli.Wrap(w, "", score.ComparisonWords+" "+s.Proof.Words)
}

// writeDifferences has a further column if it is told how far misreported records could move them.
func writeDifferences(w io.Writer, heading string, c metrics.Compared, couldMove map[string]float64) {
	own := func(value *float64, ends metrics.Interval) string {
		if ends == (metrics.Interval{}) {
			return figure(value)
		}
		return fmt.Sprintf("%s (%.4f to %.4f)", figure(value), ends[0], ends[1])
	}
	fmt.Fprintf(w, "\n%s\tFIRST\tSECOND\tDIFFERENCE\t95%% INTERVAL", heading)
	if len(couldMove) > 0 {
		fmt.Fprint(w, "\tIF MISREPORTED")
	}
	fmt.Fprintln(w)
	for _, d := range c.Differences {
		fmt.Fprintf(w, "%s\t%s\t%s\t%+.4f\t%+.4f to %+.4f", d.Title(), own(d.First, d.FirstInterval), own(d.Second, d.SecondInterval), d.Difference, d.Interval[0], d.Interval[1])
		if most, isBounded := couldMove[d.Metric]; isBounded {
			fmt.Fprintf(w, "\t±%.4f", most)
		}
		fmt.Fprintln(w)
	}
	if c.LeftOut != nil {
		fmt.Fprintf(w, "Left out, for want of bins, or for too few records beside any noise: %s.\n", strings.Join(c.LeftOut, ", "))
	}
}
