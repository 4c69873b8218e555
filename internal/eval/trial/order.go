package trial

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// misordered says if a model's outputs seem to be for the challenge's labels in another order. Outputs have no names, so
// such a model is admitted and gets a poor score. The sign is a cycle of labels, each far better predicted by the next one's output.
func misordered(layout counts.Layout, rows []int, own answers) error {
	better := map[int]int{}
	for t := range layout.Tables {
		if other, found := betterOutput(layout, rows, own, t); found {
			better[t] = other
		}
	}
	for start := range layout.Tables {
		var steps []string
		for t := start; len(steps) < len(better); {
			next, found := better[t]
			if !found {
				break
			}
			steps = append(steps, fmt.Sprintf("%s by the output for %s", layout.Tables[t].Name(), layout.Tables[next].Name()))
			t = next
			if t == start {
				return fmt.Errorf("its outputs seem to be in the wrong order, since some labels of the sample are far better predicted by another's: %s. "+
					"Fit it on the labels in the challenge's order", strings.Join(steps, ", and "))
			}
		}
	}
	return nil
}

// betterOutput returns the table whose risks best predict the label of table t, if they beat its own by more than chance would.
func betterOutput(layout counts.Layout, rows []int, own answers, t int) (best int, found bool) {
	isLabel := func(t int) bool { return layout.Tables[t].Kind == target.Risk && !layout.Tables[t].AgainstRest }
	truths := everyNth(rows, t, len(layout.Tables))
	if !isLabel(t) || !slices.Contains(truths, 0) || !slices.Contains(truths, 1) {
		return 0, false
	}
	auroc := func(output int) float64 { return exactOf(truths, widen(own.in(layout, output).risks)).AUROC }
	positives := 0
	for _, truth := range truths {
		positives += truth
	}
	// An AUROC's standard error is at most a half over the root of the rarer class's size.
	toBeat := auroc(t) + max(0.05, 3*0.5/math.Sqrt(float64(min(positives, len(truths)-positives))))
	for output := range layout.Tables {
		if output == t || !isLabel(output) {
			continue
		}
		if reached := auroc(output); reached > toBeat {
			best, found, toBeat = output, true, reached
		}
	}
	return best, found
}
