package web

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/member/web/chart"
)

// A plot is a chart, with the words above and below it.
type plot struct {
	Title   string
	Chart   *chart.Chart
	Caption string
}

// plotsOf returns those to show at once, and those that several labels would crowd the page with.
func plotsOf(tables metrics.Tables) (first, further []plot) {
	for _, t := range tables {
		switch curves := chart.CurvesOf(t.Curves(), t.Bins); {
		case t.Bins != nil && t.Bins.Unfitted:
		case t.Kind == target.Survival:
			first = append(first, plot{"Survival by predicted risk", chart.Survival(t.Survival, capital(t.Heading())), fmt.Sprintf(
				"Kaplan-Meier curves of the event “%s”, with 95%% intervals, in groups of about equal size. The further apart, the better the model tells patients apart.", t.Event)})
		case t.Kind == target.Number:
			first = append(first, plot{"Observed against predicted", chart.Observed(t.Observed, t.Heading()),
				"Each dot is about a tenth of the records, and its bar spans the middle half of their true values. Below the diagonal, the model predicts too much."})
		case curves != nil && len(tables) == 1:
			first = append(first, riskPlots(curves, &t.Figures)...)
		case curves != nil && t.Figures.AUROC != nil:
			first = append(first, plot{"ROC curve: " + t.Name(), curves.ROC, "AUROC " + figure(*t.Figures.AUROC)})
			further = append(further, plot{"Calibration: " + t.Name(), curves.Calibration, ""}, plot{"Decision curve: " + t.Name(), curves.Decision, ""})
		}
	}
	return first, further
}

func riskPlots(curves *chart.Curves, figures *metrics.Metrics) []plot {
	if figures.Sensitivity == nil || figures.Specificity == nil {
		curves.ROC.Dots = nil
	}
	dot := ""
	if curves.ROC.Dots != nil {
		dot = " The dot is where the confusion matrix is taken."
	}
	return []plot{
		{"ROC curve", curves.ROC, "How well the model tells patients apart. Nearer the top left is better." + dot},
		{"Calibration", curves.Calibration, "Whether its risks can be taken at face value. Below the diagonal, it overstates them."},
		{"Decision curve", curves.Decision, "Whether acting on it helps. It does where its line is above both of the others."},
	}
}

// A comparison has a row for each of several tables of one kind.
type comparison struct {
	Columns []metrics.Metric
	Rows    []subgroupRow
}

// comparisons are nil if the figures of the whole say it all.
func comparisons(tables metrics.Tables, rankBy string) (all []comparison) {
	for kind := range target.Region + 1 {
		alike := metrics.Tables(lists.Filter(tables, func(t metrics.Scored) bool { return t.Kind == kind && !tables.IsAllOf(&t) }))
		if alike == nil {
			continue
		}
		c := comparison{Columns: metrics.Headline(alike.Kinds(), rankBy, 4)}
		var first []estimate
		for _, t := range alike {
			row := subgroupRow{Value: t.Name()}
			for i := range c.Columns {
				row.Estimates = append(row.Estimates, t.Figures.Estimate(&c.Columns[i]))
			}
			c.Rows, first = append(c.Rows, row), append(first, row.Estimates[0])
		}
		for i, whisker := range whiskers(first) {
			c.Rows[i].Whisker = whisker
		}
		all = append(all, c)
	}
	return all
}

// A heatMap is a confusion matrix. Its label is empty if the challenge has no other.
type heatMap struct {
	Label     string
	Classes   []string
	Threshold float32
	Rows      []heatRow
}

type heatRow struct {
	Class string
	Cells []heatCell
	// HasShares is false if the class's sensitivity is not given, since that is one of them.
	HasShares bool
}

type heatCell struct {
	Count   uint64
	Percent float64 // of its row
	Shade   int     // 0 to 10
	Right   bool
}

// heatMaps leave out each of several labels that has a ROC curve. They shade each cell by its share
// of its true class, so that a rare class reads as well as a common one.
func heatMaps(tables metrics.Tables) (maps []heatMap) {
	for _, t := range tables {
		if t.Kind != target.Class && (t.Kind != target.Risk || len(tables) > 1) {
			continue
		}
		m := heatMap{Classes: t.Classes, Threshold: t.Threshold}
		if !target.IsOneLabel(tables.Kinds()) {
			m.Label = t.Label
		}
		for i, counts := range t.Matrix {
			row := heatRow{Class: t.Classes[i], HasShares: t.Figures.Classes[i].Sensitivity != nil}
			for j, n := range counts {
				var share float64
				if row.HasShares {
					share = shareOfClass(counts, i, j, *t.Figures.Classes[i].Sensitivity)
				}
				row.Cells = append(row.Cells, heatCell{n, 100 * share, int(math.Round(10 * share)), i == j})
			}
			m.Rows = append(m.Rows, row)
		}
		maps = append(maps, m)
	}
	return maps
}

// shareOfClass gives the right answers the class's sensitivity, which with noise is not the ratio of the counts. The wrong ones divide the rest.
func shareOfClass(counts []uint64, class, predicted int, sensitivity float64) float64 {
	if predicted == class {
		return sensitivity
	}
	return (1 - sensitivity) * float64(counts[predicted]) / float64(max(lists.Sum(counts)-counts[class], 1))
}

// HasWideMatrix reports whether a confusion matrix needs the whole width of the page.
func (p *scorePage) HasWideMatrix() bool {
	const lettersBesideMetrics = 16
	return slices.ContainsFunc(p.Heat, func(h heatMap) bool {
		return len(h.Classes) > 2 || len(strings.Join(h.Classes, "")) > lettersBesideMetrics
	})
}
