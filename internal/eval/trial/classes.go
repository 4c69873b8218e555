package trial

import (
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// clearGain is by how much some classes must gain in AUROC on average, for another order to be theirs. With two, the model's own is then under 0.45.
const clearGain = 0.1

// misnumbered says if the model seems to number the classes of one table's target otherwise than the challenge does.
func misnumbered(layout counts.Layout, rows []int, own answers, t int) error {
	table, mine := layout.Tables[t], own.in(layout, t)
	var byRisk, byClass [][]float64 // for each class, what is higher where the model takes it to be likelier
	switch {
	case table.Kind == target.Risk && !table.AgainstRest:
		byRisk = [][]float64{nil, widen(mine.risks)}
		for _, risk := range byRisk[1] {
			byRisk[0] = append(byRisk[0], -risk)
		}
	case table.Kind == target.Class:
		byClass = make([][]float64, table.Rows)
		for class := range byClass {
			for _, predicted := range mine.classes {
				byClass[class] = append(byClass[class], one(predicted == class))
			}
			if table.Bins > 0 {
				byRisk = append(byRisk, widen(own.in(layout, t+1+class).risks))
			}
		}
	}
	truths := everyNth(rows, t, len(layout.Tables))
	for i, scores := range [][][]float64{byRisk, byClass} {
		class, output, found := betterNumbering(truths, scores, func(outputs []int) bool {
			return i == 0 || len(scores) == 2 || beyondAShift(truths, mine.classes, outputs)
		})
		if !found && len(scores) > 2 {
			class, output, found = reversedPair(truths, mine.classes, scores)
		}
		if found {
			return fmt.Errorf("it seems to have the classes of %s in another order, since the sample's records of %q are far better predicted by its output for %q. "+
				"Fit it with the classes numbered from 0 in the challenge's order, which is %.300q", table.Label, table.Classes[class], table.Classes[output], table.Classes)
		}
	}
	return nil
}

// betterNumbering swaps two classes' outputs at a time, the best first. If that comes to an order in which every class
// that has moved gains, and they gain clearly and beyond chance, and which stands, it returns one of them and the output that fits it.
func betterNumbering(truths []int, scores [][]float64, stands func(outputs []int) bool) (class, output int, found bool) {
	auroc, errs := aurocsOf(truths, scores)
	outputs := make([]int, len(auroc))
	for c := range outputs {
		outputs[c] = c
	}
	for range outputs {
		first, second, best := 0, 0, 0.0
		for a := range outputs {
			for b := range a {
				if gain := (auroc[a][outputs[b]]-auroc[a][outputs[a]])/errs[a] + (auroc[b][outputs[a]]-auroc[b][outputs[b]])/errs[b]; gain > best {
					first, second, best = a, b, gain
				}
			}
		}
		if best == 0 {
			break
		}
		outputs[first], outputs[second] = outputs[second], outputs[first]
		var gains []float64
		var total, inErrors float64
		for c, o := range outputs {
			if gain := auroc[c][o] - auroc[c][c]; o != c {
				// Two AUROCs can err in opposite directions, as those of two classes' risks always do.
				gains, total, inErrors = append(gains, gain), total+gain, inErrors+gain/(2*errs[c])
				class, output = c, o
			}
		}
		if moved := float64(len(gains)); moved > 0 && slices.Min(gains) > 0 && total > clearGain*moved && inErrors > confirming*moved && stands(outputs) {
			return class, output, true
		}
	}
	return 0, 0, false
}

// beyondAShift reports whether the labels favour this order of outputs in a way that no shift along graded classes explains.
// However weights shift a sound model's labels, no order has a greater product of the counts of right labels than its own.
func beyondAShift(truths, labels, outputs []int) bool {
	own, other := make([]float64, len(outputs)), make([]float64, len(outputs))
	for r, truth := range truths {
		own[truth] += one(labels[r] == truth)
		other[truth] += one(labels[r] == outputs[truth])
	}
	var logOdds, variance float64
	for class, output := range outputs {
		if output == class {
			continue
		}
		if other[class] == 0 {
			return false
		}
		logOdds += math.Log((other[class] + 0.5) / (own[class] + 0.5))
		variance += 1/(other[class]+0.5) + 1/(own[class]+0.5)
	}
	return logOdds > supporting*math.Sqrt(variance)
}

// aurocsOf returns each output's AUROC for each class, by class, and the standard error of a useless output's there.
// A class that has none of the records, or all, gets 0.5 and an infinite error.
func aurocsOf(truths []int, scores [][]float64) (auroc [][]float64, errs []float64) {
	n, sizes := float64(len(truths)), make([]float64, len(scores))
	for range scores {
		auroc = append(auroc, slices.Repeat([]float64{0.5}, len(scores)))
	}
	for i := 0; i < len(truths) && len(scores) > 0; i++ {
		sizes[truths[i]]++
	}
	for output := range scores {
		for i, rank := range centredRanks(scores[output]) {
			auroc[truths[i]][output] += rank / 2 / max(sizes[truths[i]]*(n-sizes[truths[i]]), 1)
		}
	}
	for _, size := range sizes {
		errs = append(errs, math.Sqrt((n+1)/(12*size*(n-size))))
	}
	return auroc, errs
}
