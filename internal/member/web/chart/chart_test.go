package chart

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
)

func TestAKnownHistogramIsDrawnWhereItBelongs(t *testing.T) {
	// Above a risk of 50%, 1 of 4 negatives and 3 of 4 positives are flagged.
	c := CurvesOf(metrics.CurvesOf([][]uint64{{3, 1}, {1, 3}}, binningtest.Equal(2)), binningtest.Equal(2))
	for name, pair := range map[string][2]string{
		"ROC":         {c.ROC.Lines[0].Points, "48,256 113,70 308,8"},
		"calibration": {c.Calibration.Lines[0].Points, "113,194 243,70"},
		"decision":    {c.Decision.Lines[0].Points, "48,8 178,118.2"}, // 50 and 25 for each 100, on a scale from -6.25 to 50
	} {
		if pair[0] != pair[1] {
			t.Errorf("the %s curve is %s, and not %s", name, pair[0], pair[1])
		}
	}
}

func TestARareOutcomeIsDrawnOverItsOwnRange(t *testing.T) {
	bins := binningtest.Checked(0.02, binning.Between(0.004, 0.02, 0.04))
	c := CurvesOf(metrics.CurvesOf([][]uint64{{9000, 900, 97, 0}, {18, 11, 3, 0}}, bins), bins)
	for _, chart := range []*Chart{c.Calibration, c.Decision} {
		if last := chart.XTicks[len(chart.XTicks)-1].Label; last != "5%" {
			t.Errorf("%s runs to %s", chart.XLabel, last)
		}
	}
	if len(c.Calibration.Dots) != 3 || len(c.ROC.Dots) != 1 || !strings.HasPrefix(c.ROC.Dots[0].Label, "Above a risk of 2%: sensitivity 9.4%") {
		t.Errorf("the dots are %v and %v", c.Calibration.Dots, c.ROC.Dots)
	}
}

func TestAnyHistogramGivesNumbersOrNoCurves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bins := 2 * rapid.IntRange(1, 32).Draw(t, "half")
		row := rapid.SliceOfN(rapid.SampledFrom([]uint64{0, 0, 0, 1, 7, 2_000_000}), bins, bins)
		c := CurvesOf(metrics.CurvesOf([][]uint64{row.Draw(t, "negatives"), row.Draw(t, "positives")}, binningtest.Equal(bins)), binningtest.Equal(bins))
		if c == nil {
			return
		}
		for _, chart := range []*Chart{c.ROC, c.Calibration, c.Decision} {
			if all := fmt.Sprint(*chart); strings.Contains(all, "NaN") || strings.Contains(all, "Inf") || len(chart.YTicks) < 2 || len(chart.YTicks) > 8 {
				t.Fatal(all)
			}
		}
	})
}

func TestALineThatPlungesIsCutWhereItLeavesThePlot(t *testing.T) {
	c := newSquare("", "", 1)
	c.line("reference", "", point{0, 0.9}, point{0.5, -1.1}, point{1, -1e8})
	if got, want := c.Lines[0].Points, "48,32.8 113,280.8 178,280.8 308,280.8"; got != want {
		t.Errorf("its points are %s, and not %s", got, want)
	}
}
