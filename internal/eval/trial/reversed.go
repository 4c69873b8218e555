package trial

import (
	"math"
	"slices"
)

// Among graded classes, a swap of neighbours costs many right labels and little AUROC. But a count of right labels cannot judge
// alone: weights move a sound model's labels towards the rare classes, and another order can then get more of them right.

// supporting is by how many standard errors a pair must be reversed, where the labels already show another order beyond chance.
const supporting = 2.5

// reversedPair finds two classes whose records the model tells apart the wrong way round, where another order also gets more labels right.
// It goes by the ratio of their scores, whose order no weights change. That too cannot judge alone, since a model
// that has learnt little of a rare class takes its records for the next one's.
func reversedPair(truths, labels []int, scores [][]float64) (class, output int, found bool) {
	members := make([][]int, len(scores))
	for r, truth := range truths {
		members[truth] = append(members[truth], r)
	}
	meant := bestMeanings(truths, labels, len(scores))
	isShown, most := showsMeanings(truths, labels, meant), 0.0
	for a := range scores {
		for b := range a {
			both := slices.Concat(members[a], members[b])
			_, swapGains := gainOver(len(both), func(i int) float64 {
				label, truth := labels[both[i]], truths[both[i]]
				return one(label == a+b-truth) - one(label == truth)
			})
			var toBeat float64
			switch {
			case isShown && meant[a] != a && meant[b] != b:
				toBeat = supporting
			case swapGains:
				toBeat = confirmingAmong(len(scores), 2)
			default:
				continue
			}
			var sides []int
			var ratios []float64
			for _, r := range both {
				if sum := scores[a][r] + scores[b][r]; sum > 0 {
					sides, ratios = append(sides, int(one(truths[r] == b))), append(ratios, scores[a][r]/sum)
				}
			}
			auroc, errs := aurocsOf(sides, [][]float64{nil, ratios})
			if lead := auroc[1][1] - 0.5; lead > clearGain && lead/errs[1] > max(toBeat, most) {
				class, output, found, most = b, a, true, lead/errs[1]
			}
		}
	}
	if found && isShown && meant[output] != output {
		class = meant[output]
	}
	return class, output, found
}

// confirmingAmong is [confirming] for the best of all ways to move so many of some classes, of which there are at most half as many as ways to list them.
func confirmingAmong(classes, chosen int) float64 {
	square := confirming*confirming - 2*math.Ln2
	for i := range chosen {
		square += 2 * math.Log(float64(classes-i))
	}
	return math.Sqrt(square)
}

// bestMeanings returns the class that each label seems to stand for. It swaps two at a time, while that gets more of them right.
func bestMeanings(truths, labels []int, classes int) (meant []int) {
	matrix := make([][]int, classes)
	for c := range matrix {
		matrix[c], meant = make([]int, classes), append(meant, c)
	}
	for r, truth := range truths {
		matrix[labels[r]][truth]++
	}
	for range classes {
		first, second, best := 0, 0, 0
		for a := range classes {
			for b := range a {
				if gain := matrix[a][meant[b]] + matrix[b][meant[a]] - matrix[a][meant[a]] - matrix[b][meant[b]]; gain > best {
					first, second, best = a, b, gain
				}
			}
		}
		if best == 0 {
			break
		}
		meant[first], meant[second] = meant[second], meant[first]
	}
	return meant
}

// showsMeanings reports whether more labels are right with these meanings, beyond chance, and beyond what labels that were dealt at random would gain.
func showsMeanings(truths, labels, meant []int) bool {
	gain := func(label, truth int) float64 { return one(meant[label] == truth) - one(label == truth) }
	sum, isSure := gainOver(len(truths), func(r int) float64 { return gain(labels[r], truths[r]) })
	n, ofLabel, ofTruth := float64(len(truths)), make([]float64, len(meant)), make([]float64, len(meant))
	for r, truth := range truths {
		ofLabel[labels[r]] += 1 / n
		ofTruth[truth] += 1 / n
	}
	// The mean and variance of a record's gain in such a deal, in which each label and class keeps its share.
	var mean, variance float64
	moved := 0
	for label, class := range meant {
		if class != label {
			forLabel, forClass := ofTruth[class]-ofTruth[label], ofLabel[label]-ofLabel[class]
			mean += ofLabel[label] * forLabel
			variance += ofLabel[label]*(ofTruth[class]+ofTruth[label]-forLabel*forLabel) - ofTruth[class]*forClass*forClass
			moved++
		}
	}
	return isSure && sum-n*mean > confirmingAmong(len(meant), moved)*math.Sqrt(max(n*(variance+mean*mean), 1))
}
