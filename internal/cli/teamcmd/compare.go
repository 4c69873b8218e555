package teamcmd

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// preparePair is [app.prepare] for a model and the one that it is compared with. Each has the trial that it would have alone.
func (a *app) preparePair(ctx context.Context, c *cli.Connection, name string, first []byte, against string, o *binOptions) ([]byte, *wire.Bins, error) {
	admitted, _, err := c.Challenge(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	if err := binning.CanPair(target.Tables(admitted.Spec.Targets)); err != nil {
		return nil, nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "%v", err)
	}
	second, err := readModel(against)
	if err != nil {
		return nil, nil, err
	}
	first, _, err = a.prepare(ctx, c, name, first, o)
	if err != nil {
		return nil, nil, fmt.Errorf("the first model: %w", err)
	}
	second, _, err = a.prepare(ctx, c, name, second, o)
	if err != nil {
		return nil, nil, fmt.Errorf("the second model: %w", err)
	}
	pair, err := prepare.Pair(admitted.Spec, first, second)
	if err != nil {
		return nil, nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%v", err)
	}
	return pair.File, pair.Bins, nil
}

// writeComparison takes the place of a score's figures.
func writeComparison(w io.Writer, s *score.Score) {
	writeDifferences(w, "METRIC", s.Comparison)
	for _, g := range s.Subgroups {
		writeDifferences(w, g.Column+": "+g.Value, g.Comparison)
	}
	fmt.Fprintln(w)
	cli.Wrap(w, "", score.ComparisonWords+" "+s.Proof.Words)
}

func writeDifferences(w io.Writer, heading string, c *metrics.Comparison) {
	fmt.Fprintf(w, "\n%s\tFIRST\tSECOND\tDIFFERENCE\t95%% INTERVAL\n", heading)
	for _, d := range c.Differences {
		fmt.Fprintf(w, "%s\t%.4f\t%.4f\t%+.4f\t%+.4f to %+.4f\n", d.Title(), d.First, d.Second, d.Difference, d.Interval[0], d.Interval[1])
	}
	if c.LeftOut != nil {
		fmt.Fprintf(w, "Left out, for too few records beside any noise: %s.\n", strings.Join(c.LeftOut, ", "))
	}
}
