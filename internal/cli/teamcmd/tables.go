package teamcmd

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// briefNames returns up to three figures that sum up some tables in a line. JSON has them all.
func briefNames(tables []target.Table) (names []string) {
	wanted := []string{"dice", "surface_dice", "hd95", "auroc", "c_index", "mae", "rmse", "r2", "clipped_mae", "clipped_rmse", "clipped_r2",
		"average_precision", "brier", "accuracy", "balanced_accuracy", "macro_f1"}
	switch {
	case len(tables) == 1 && tables[0].Kind == target.Risk && !tables[0].AgainstRest:
		wanted = []string{"auroc", "sensitivity", "specificity"}
	case target.IsOneLabel(tables) && len(tables[0].Classes) == 2:
		wanted = []string{"accuracy", "sensitivity", "specificity"}
	case target.IsOneLabel(tables) && !tables[0].AgainstRest:
		wanted = []string{"auroc", "accuracy", "balanced_accuracy", "macro_f1"}
	}
	for _, name := range wanted {
		if len(names) < 3 && metrics.Find(name).Applies(tables...) {
			names = append(names, name)
		}
	}
	return names
}

// writeFigures ends a line with the named figures and their intervals.
func writeFigures(w io.Writer, m *metrics.Metrics, names []string) {
	for _, name := range names {
		fmt.Fprintf(w, "\t%s (%s)", figure(m.Named(name)), interval(m, name))
	}
	fmt.Fprintln(w)
}

// positiveName names the second class of one of so many tables.
func positiveName(t target.Table, tables int) string {
	if tables > 1 {
		return t.Label + "=" + t.Classes[1]
	}
	return t.Classes[1]
}

// writeTables writes a line for each of several tables, and then what a page would draw of each.
func writeTables(w io.Writer, tables metrics.Tables) {
	var last []string
	for _, t := range tables {
		if tables.IsAllOf(&t) {
			continue
		}
		names := briefNames([]target.Table{t.Table})
		if !slices.Equal(names, last) {
			fmt.Fprintf(w, "\nTARGET\t%s\n", strings.ToUpper(strings.Join(names, "\t")))
		}
		fmt.Fprint(w, t.Name())
		writeFigures(w, &t.Figures, names)
		last = names
	}
	for _, t := range tables {
		switch {
		case t.Kind == target.Region:
		case t.Kind == target.Survival:
			writeSurvival(w, t.Table, t.Survival)
		case t.Kind == target.Number:
			writeObserved(w, t.Table, t.Observed)
		case len(tables) == 1 || (t.Kind == target.Class && target.IsOneLabel(tables.Kinds())):
			writeMatrix(w, "", t.Classes, t.Matrix)
		case t.Kind == target.Class:
			writeMatrix(w, t.Label+": ", t.Classes, t.Matrix)
		}
	}
}

// widestMatrix is the most classes whose matrix still fits a terminal. JSON has it whatever its size.
const widestMatrix = 12

func writeMatrix(w io.Writer, title string, classes []string, matrix [][]uint64) {
	if len(classes) > widestMatrix {
		return
	}
	fmt.Fprintf(w, "\n%strue \\ predicted\t%s\n", title, strings.Join(classes, "\t"))
	for i, row := range matrix {
		fmt.Fprint(w, classes[i])
		for _, count := range row {
			fmt.Fprintf(w, "\t%d", count)
		}
		fmt.Fprintln(w)
	}
}

// writeSurvival shows the Kaplan-Meier curves at up to six times.
func writeSurvival(w io.Writer, t target.Table, curves []metrics.SurvivalCurve) {
	if len(curves) == 0 {
		return
	}
	fmt.Fprintf(w, "\nThe share still free of %q, by %s:\nPREDICTED RISK\tRECORDS", t.Event, t.Heading())
	var shown []int
	for i, end := range t.Grid {
		if (len(t.Grid)-1-i)%((len(t.Grid)+5)/6) == 0 {
			shown = append(shown, i)
			fmt.Fprintf(w, "\t%v", end)
		}
	}
	for _, curve := range curves {
		fmt.Fprintf(w, "\n%s\t%d", curve.Risk, curve.Records)
		for _, i := range shown {
			cell := "-"
			if i < len(curve.Points) {
				cell = fmt.Sprintf("%.1f%%", 100*curve.Points[i].Survival)
			}
			fmt.Fprint(w, "\t", cell)
		}
	}
	fmt.Fprintln(w)
}

func writeObserved(w io.Writer, t target.Table, points []metrics.ObservedPoint) {
	if len(points) == 0 {
		return
	}
	fmt.Fprintf(w, "\nWhat was observed of %s, by rising prediction:\nRECORDS\tMEAN PREDICTED\tMEAN OBSERVED\tMIDDLE HALF OF THE OBSERVED\n", t.Heading())
	for _, p := range points {
		fmt.Fprintf(w, "%d\t%.5g\t%.5g\t%.5g to %.5g\n", p.Records, p.Predicted, p.Observed, p.Quartiles[0], p.Quartiles[2])
	}
}
