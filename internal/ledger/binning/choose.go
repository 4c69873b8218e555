package binning

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// shares says what part of the bins follows each of several spacings. They add up to 1.
type shares struct {
	// quantiles have as many records in each bin, which is what AUROC needs of a weak model.
	quantiles float64
	// upper are quantiles that crowd towards the higher risks, about as the positive records do.
	upper float64
	// lower are their mirror image, for the negative records of an outcome that most have.
	lower float64
	// top halves the records above each edge at a steady pace. That is where a strong model
	// puts the positives of a rare outcome, and where average precision is decided.
	top float64
	// widths are equal in risk over the range that was seen, for the Brier score.
	widths float64
	// beyond is equal in log odds over that range and past its ends, where a larger test set reaches.
	beyond float64
	// fixed is equal in log odds, mostly where calibrated risks lie, in case the records were no guide at all.
	fixed float64

	// topShare is no spacing. It is about the share of the records, from the highest risk down, over which top keeps its pace.
	topShare float64
}

// These were measured; see journal/2027-01-04-bins.md. None needs labels: a
// sample has too few positives of a rare outcome for their quantiles to be of use.
var exactShares = shares{quantiles: 0.36, top: 0.27, widths: 0.13, beyond: 0.16, fixed: 0.08, topShare: math.Inf(1)}

// With noise, every bin's count of positive records is off by the same amount, and a positive record in a low bin costs
// AUROC four times what one in a high bin gains. So these keep few bins, and hardly any empty ones, at the low end.
// They were measured too; see journal/2027-01-04-noise.md, and W31 in journal/bugs.
var noisyShares = shares{quantiles: 0.12, upper: 0.41, top: 0.29, widths: 0.14, beyond: 0.02, fixed: 0.02, topShare: 0.07}

// spacingFor suits the shares to how common the outcome is. The prevalence is that in the sample's labels, and 0 if it has none.
func spacingFor(risks []float32, noisy bool, prevalence float64) shares {
	// move gives a part of one spacing's bins to another. That part grows from 0 to most as x goes from start to end.
	move := func(from, to *float64, most, x, start, end float64) {
		moved := *from * most * min(max((x-start)/(end-start), 0), 1)
		*from, *to = *from-moved, *to+moved
	}
	if !noisy {
		// A common outcome needs no fine bins at the top, and the fewer records share a bin, the nearer is a small panel's AUROC.
		// Risks alone do not show one, since class weights put those of a rare outcome about one half.
		s := exactShares
		move(&s.top, &s.quantiles, 0.85, prevalence, 0.1, 0.25)
		return s
	}
	var mean, squares float64
	for _, risk := range risks {
		mean, squares = mean+float64(risk)/float64(len(risks)), squares+float64(risk)*float64(risk)/float64(len(risks))
	}
	// Low risks do not make an outcome rare if the labels say otherwise, nor high ones common. Middling ones get bins at both ends, which suit any.
	if prevalence > 0 {
		prevalence = max(prevalence, min(mean, 0.5))
	} else {
		prevalence = mean
	}
	s := noisyShares
	// Risks that vary by more than their mean are those of a model that finds most positives among a few records.
	move(&s.upper, &s.top, 0.2, math.Sqrt(max(squares-mean*mean, 0))/max(mean, 1e-30), 1, 1.5)
	// On a rare outcome, the order of a few positive records within a wide low bin would move AUROC.
	move(&s.upper, &s.quantiles, 1, prevalence, 0.08, 0.02)
	// The more common the outcome, the more is AUROC decided among the negative records.
	move(&s.upper, &s.lower, 1, prevalence, 0.2, 0.8)
	move(&s.top, &s.lower, 0.5, prevalence, 0.2, 0.8)
	return s
}

// ChooseAll returns what a submission brings to a challenge, given its model's predictions on some records.
// These are one record after another, each with a risk or number for every table that has bins.
func ChooseAll(spec *wire.ChallengeSpec, predictions []float32) *wire.Bins {
	return ChooseAllOn(spec, predictions, nil)
}

// ChooseAllOn is [ChooseAll] with a sample's true rows, one record after another, each with a row for every table. They may be nil.
// They only show how common each outcome is, and so need not be of the same records as the predictions.
func ChooseAllOn(spec *wire.ChallengeSpec, predictions []float32, rows []int) *wire.Bins {
	tables := target.Tables(spec.Targets)
	each, width, place := make([]*wire.Bins, len(tables)), target.WithBins(tables), 0
	for t, table := range tables {
		if !table.HasBins() {
			continue
		}
		var own []float32
		for i := place; i < len(predictions); i += width {
			own = append(own, predictions[i])
		}
		var positives, records float64
		for i := t; i < len(rows); i += len(tables) {
			positives, records = positives+float64(rows[i]), records+1
		}
		prevalence := 0.0
		if positives < records { // a column of one class only holds the place of labels
			prevalence = positives / records
		}
		each[t], place = choose(table.Target, spec.Noise != nil, own, prevalence), place+1
	}
	return Join(tables, each)
}

// MarkMovedTies also marks as tied each bin to which the integer model moves records that both it and the file tie. Its curves stop just short of 0 and 1,
// so a heap of risks can lie in another bin than it was fitted to. Both lists are of the same records, as for [ChooseAll].
// The heap's risk then stands for that bin, which may be wide, and was fitted to no record.
func MarkMovedTies(spec *wire.ChallengeSpec, bins *wire.Bins, own, scored []float32) {
	if isWaived(bins) {
		return
	}
	tables := slices.DeleteFunc(target.Tables(spec.Targets), func(t target.Table) bool { return !t.HasBins() })
	first := 0 // of a table's bins, among all
	for place, table := range tables {
		edges, records, heaps := bins.Edges[first-place:][:table.Columns-1], make([]int, table.Columns), map[[2]float32]int{}
		binOf := func(risk float32) int {
			bin, _ := slices.BinarySearch(edges, risk)
			return bin
		}
		for i := place; i < len(own) && table.Event == "" && len(table.Grid) == 0; i += len(tables) {
			records[binOf(scored[i])]++
			heaps[[2]float32{own[i], scored[i]}]++
		}
		for risks, count := range heaps {
			if bin := binOf(risks[1]); bin != binOf(risks[0]) && isTied(count, records[bin]) {
				bins.Tied = append(bins.Tied, uint32(first+bin))
				if low, high := bounds(edges, bin); risks[1] > low {
					bins.Risks[first+bin] = inside(float64(risks[1]), low, high)
				}
			}
		}
		first += table.Columns
	}
	slices.Sort(bins.Tied)
	bins.Tied = slices.Compact(bins.Tied)
}

// Choose returns one table's bins, to suit a model which gave these risks on some records. It
// returns nil if there are no risks or the target has no bins.
//
// It lays weighted points along the range of risk, and gives each bin as near an equal weight as it can.
func Choose(t *wire.Target, noisy bool, risks []float32) *wire.Bins {
	return choose(t, noisy, risks, 0)
}

func choose(t *wire.Target, noisy bool, risks []float32, prevalence float64) *wire.Bins {
	switch {
	case t.Event != "":
		return ChooseValues(int(t.Bins), risks, nil)
	case len(t.Grid) > 0 && !noisy && t.Bins >= FewestWithSpares:
		return chooseWithSpares(t, risks)
	case len(t.Grid) > 0:
		return ChooseValues(int(t.Bins), risks, t.Grid)
	}
	var seen []float32
	for _, risk := range risks {
		if risk == risk {
			seen = append(seen, min(max(risk, 0), 1))
		}
	}
	if t.Bins == 0 || len(seen) == 0 {
		return nil
	}
	slices.Sort(seen)
	threshold := Threshold(t)
	return binsOf(divideEvenly(pointsFor(seen, threshold, spacingFor(seen, noisy, prevalence)), threshold, int(t.Bins)), threshold)
}

// divideEvenly finds the least weight for each bin at which so many bins hold every point, and divides the points by it.
func divideEvenly(points []point, threshold float32, bins int) [][]point {
	low, high := 0.0, 2.0
	for range 40 {
		if middle := (low + high) / 2; len(divide(points, threshold, middle, 0)) > bins {
			low = middle
		} else {
			high = middle
		}
	}
	return divide(points, threshold, high, bins)
}

// A point is a risk with a claim on the bins, and the number of records that had it.
type point struct {
	risk    float32
	weight  float64
	records int
}

// pointsFor returns the points by rising risk. There are more than [Max], and some on each side of the threshold.
func pointsFor(seen []float32, threshold float32, s shares) []point {
	points := []point{{risk: 0}, {risk: 1}}
	n := float64(len(seen))
	floor := max(2, n/1000) // within this many records of either end, the bins get no narrower
	ceiling := max(s.topShare*n, 8*floor)
	nearEnd := func(further float64) float64 {
		return (math.Log(1+1/(further+floor)) - math.Log(1+1/(further+ceiling))) / (math.Log(1+n/floor) - math.Log(1+n/ceiling))
	}
	for i, risk := range seen {
		rank := (float64(i) + 0.5) / n
		points = append(points, point{risk, (s.quantiles+3*s.upper*rank*rank+3*s.lower*(1-rank)*(1-rank))/n + s.top*nearEnd(n-1-float64(i)), 1})
	}
	spread := func(weight, from, to float64, risk func(float64) float64) {
		const count = 2 * Max
		for i := range count {
			points = append(points, point{risk: float32(risk(from + (to-from)*(float64(i)+0.5)/count)), weight: weight / count})
		}
	}
	spread(s.widths, float64(seen[0]), float64(seen[len(seen)-1]), func(risk float64) float64 { return risk })
	// Each risk counts once here, or the many that a forest puts at exactly 0 would stretch the range.
	distinct := slices.Compact(slices.Clone(seen))
	at := func(share float64) float64 { return logOdds(distinct[int(share*float64(len(distinct)-1))]) }
	low, middle, upper, high := at(0.02), at(0.5), at(0.99), at(1)
	spread(s.beyond/2, max(low-(middle-low)/2, -mostLogOdds), high, logistic)
	spread(s.beyond/2, upper, min(high+(high-middle)*2/3, mostLogOdds), logistic)
	spread(s.fixed*0.7, -8, 4, logistic)
	spread(s.fixed*0.3, -mostLogOdds, mostLogOdds, logistic)

	// Risks that differ only by a runtime's rounding are one point, so that no edge comes between them.
	slices.SortStableFunc(points, func(a, b point) int { return cmp.Compare(a.risk, b.risk) })
	merged := points[:1]
	for _, p := range points[1:] {
		last := &merged[len(merged)-1]
		if math.Float32bits(p.risk)-math.Float32bits(last.risk) > 4 || (last.risk <= threshold && p.risk > threshold) {
			merged = append(merged, p)
			continue
		}
		last.weight, last.records = last.weight+p.weight, last.records+p.records
	}
	return merged
}

// mostLogOdds is about as near to 1 as a float32 gets.
const mostLogOdds = 16

func logOdds(risk float32) float64 {
	return min(max(math.Log(float64(risk)/(1-float64(risk))), -mostLogOdds), mostLogOdds)
}

func logistic(logOdds float64) float64 { return 1 / (1 + math.Exp(-logOdds)) }

// divide cuts the points into runs that weigh at most limit, or hold one point, and that do not
// cross the threshold. While that leaves fewer runs than wanted, it halves the heaviest.
func divide(points []point, threshold float32, limit float64, wanted int) (runs [][]point) {
	first, weight := 0, 0.0
	for i, p := range points {
		if i > first && (weight+p.weight > limit || (points[i-1].risk <= threshold && p.risk > threshold)) {
			runs, first, weight = append(runs, points[first:i]), i, 0
		}
		weight += p.weight
	}
	runs = append(runs, points[first:])
	for len(runs) < wanted {
		heaviest, most := 0, -1.0
		for i, run := range runs {
			if weight := weightOf(run); len(run) > 1 && weight > most {
				heaviest, most = i, weight
			}
		}
		run := runs[heaviest]
		runs = slices.Replace(runs, heaviest, heaviest+1, run[:len(run)/2], run[len(run)/2:])
	}
	return runs
}

func weightOf(run []point) (weight float64) {
	for _, p := range run {
		weight += p.weight
	}
	return weight
}

// binsOf puts an edge half way between each run and the next.
func binsOf(runs [][]point, threshold float32) *wire.Bins {
	bins := new(wire.Bins)
	for i, run := range runs[1:] {
		below, above := runs[i][len(runs[i])-1].risk, run[0].risk
		edge := float32((float64(below) + float64(above)) / 2)
		if below <= threshold && threshold < above {
			edge = threshold
		}
		bins.Edges = append(bins.Edges, edge)
	}
	for bin, run := range runs {
		low, high := bounds(bins.Edges, bin)
		risk, tied := standIn(run, low, high)
		bins.Risks = append(bins.Risks, risk)
		if tied {
			bins.Tied = append(bins.Tied, uint32(bin))
		}
	}
	return bins
}

// standIn returns the risk that stands for a bin's records, and whether most of them are tied at one risk.
// It is their mean. The mean of a few different risks is noisy, so it is drawn towards the middle of the bin.
func standIn(run []point, low, high float32) (risk float32, tied bool) {
	var sum float64
	var records, commonest int
	for _, p := range run {
		sum, records, commonest = sum+float64(p.risk)*float64(p.records), records+p.records, max(commonest, p.records)
	}
	tied = isTied(commonest, records)
	pull := 4.0 // in records
	if tied {
		pull = 0
	}
	mean := (sum + pull*(float64(low)+float64(high))/2) / (float64(records) + pull)
	if low == 0 && mean == 0 {
		return 0, tied
	}
	return inside(mean, low, high), tied
}
