package metrics

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// The estimates of a difference between two models, in one table of a pair.

// pairedClarity is by how many deviations of their noise a figure's records must stand above none. Nearer to that, a ratio is far from normal.
const pairedClarity = 10

// unseenRecords is how many with the greatest possible difference are added to its variance, as Bonett and Price add them to that of two shares.
// A few such records can make the whole difference, and a set that lacks them shows neither it nor its variance.
const unseenRecords = 2

// addClasses adds the figures of the agreements, if there are any. It takes the variance of the noise in each.
func (p *PairedTable) addClasses(noise float64) {
	if p.Agreement == nil {
		return
	}
	all, balanced, classes := make([]int64, counts.Agreements), new(paired), float64(len(p.Agreement))
	for class, row := range p.Agreement {
		for i, count := range row {
			all[i], p.records = all[i]+count, p.records+float64(count)
		}
		recall := pairedShares(row, noise)
		if classes == 2 {
			p.estimates[[...]string{"specificity", "sensitivity"}[class]] = recall
		}
		if recall == nil || balanced == nil {
			balanced = nil
			continue
		}
		balanced.add(recall, 1/classes)
		balanced.perRecord = max(balanced.perRecord, recall.perRecord/classes)
		balanced.sampling = math.Sqrt(square(balanced.sampling) + square(recall.sampling/classes))
	}
	p.estimates["accuracy"], p.estimates["balanced_accuracy"] = pairedShares(all, classes*noise), balanced
}

// pairedShares returns those of some records on which each model is right, or nil if there are too few. It has Bonett and Price's (2012)
// interval, which adds a record to each kind of disagreement, with the noise's variance by the delta method.
func pairedShares(agreement []int64, noise float64) *paired {
	second, first, both := float64(agreement[1]), float64(agreement[2]), float64(agreement[3])
	records := float64(agreement[0]) + second + first + both
	if !(records > pairedClarity*math.Sqrt(4*noise)) {
		return nil
	}
	padded := records + 2
	centre := (first - second) / padded
	// Noise can hide disagreements. Those that their difference shows are certain.
	disagreeing := (max(first+second, math.Abs(first-second)) + 2) / padded
	p := &paired{
		first: (first + both) / records, second: (second + both) / records, centre: centre,
		sampling: root((disagreeing - square(centre)) / padded), noise: math.Sqrt(noise*(2+float64(4*square(centre)))) / records,
	}
	sigma := math.Sqrt(noise) / records
	p.addFarNoise(quotient{math.Sqrt2 * sigma, 2 * sigma, 0})
	p.addEach(1, records, math.Sqrt(4*noise), quotient{sigma, 2 * sigma, 0.5})
	return p
}

// frailty is the factor by which an allowance for noise grows as a figure's records near the fewest that are compared.
func frailty(q quotient) float64 { return nearLimit(pairedClarity*q.ofRecords, 1) }

// addFarNoise takes the noise in the difference.
func (p *paired) addFarNoise(q quotient) {
	p.farNoise = frailty(q) * q.deviation(p.centre, z*frailty(q))
}

// addEach completes an estimate of two means from 0 to span, over some records whose number has so much noise. It takes each form that the noise in a mean may have, as shares of the span.
// A pair's counts need not show how either model's values vary, so each is taken to vary as much as a proportion does.
func (p *paired) addEach(span, records, ofRecords float64, forms ...quotient) {
	noise := func(share, deviations float64) (most float64) {
		for _, q := range forms {
			most = max(most, q.deviation(share, deviations))
		}
		return most
	}
	p.span, p.perRecord = span, span/(records-float64(swampedWithin*ofRecords))
	for i, share := range []float64{clip(p.first/span, 0), clip(p.second/span, 0)} {
		own, reach := &p.each[i], float64(z*noise(share, 0))
		own.noise, own.farNoise = span*noise(share, 0), span*noise(share, z*nearLimit(1, 1))
		own.frailNoise = own.farNoise * frailty(forms[0])
		share = min(max(0.5, share-reach), share+reach)
		ends := wilson(share*records, records) // which needs half a record more on a handful
		own.sampling, own.tolerated = span*(max(share-ends[0], ends[1]-share)+0.5/records)/z, span*MostNoise
	}
}

// truths returns a table whose rows hold the records of each true class, if the target has classes.
func (p *PairedTable) truths() *table {
	t := newTable(p.table.Rows, 1)
	t.terms = p.table.Target
	if p.table.Kind == target.Region {
		t.target = t.terms
	}
	for class, row := range slices.Concat(p.byClass, p.Agreement) { // of which a joint table has one
		for _, count := range row {
			t.add(p.table.Row(class), 0, float64(count))
		}
	}
	return t
}

// moments are sums over some records of two models' losses, as shares of the greatest, and of the square of their difference.
type moments struct {
	records, first, second, squares float64
	// sigma is the standard deviation of the noise in each sum, and ofRecords that in their number.
	sigma, ofRecords float64
}

// exactMoments takes the loss at some place among a table's.
func exactMoments(t target.Table, c counts.Compared, place int, part counts.Part) (m moments) {
	if t.Kind == target.Region {
		totals, steps := part.Totals[3*place:], float64(t.Loss.Steps)
		return moments{records: float64(part.Histogram[0][0]), first: float64(totals[0]) / steps, second: float64(totals[1]) / steps, squares: float64(totals[2]) / steps}
	}
	for row, cells := range part.Histogram {
		for column, count := range cells {
			a, b := c.In(row, column)
			n := float64(count)
			m.records, m.first, m.second, m.squares = m.records+n, m.first+float64(n*a), m.second+float64(n*b), m.squares+float64(n*square(a-b))
		}
	}
	return m
}

// noisyMoments is the same from a table's sums, which each of so many hospitals has rounded down.
func noisyMoments(sums []Sum, place int, steps float64, hospitals int) moments {
	read := func(i int) float64 { return (float64(sums[3*place+i].Total) + float64(hospitals)/2) / steps }
	number := sums[len(sums)-1]
	return moments{float64(number.Total) / steps, read(0), read(1), read(2), number.allowed() / steps, number.allowed() / steps}
}

// outOf allows for a number of enrolled records that is public. Each that has withdrawn left a half in every sum.
func (m moments) outOf(enrolled float64, mayWithdraw bool) moments {
	if !mayWithdraw {
		m.records, m.ofRecords = enrolled, 0
	}
	blanks := (enrolled - m.records) / 2
	m.first, m.second, m.squares = m.first-blanks, m.second-blanks, m.squares-blanks
	return m
}

func lacksBins(l counts.Layout) bool {
	return slices.ContainsFunc(slices.Concat(l.Binning, l.Second), func(b *binning.Bins) bool { return b != nil && b.Unfitted })
}

// addLoss gives the interval of a paired t-test.
func (p *PairedTable) addLoss(l counts.Layout, c counts.Compared, m moments) {
	n, t := m.records, p.table
	p.estimates[c.Figure], p.records = nil, n
	if !(n > max(pairedClarity*m.sigma, 3)) || (c.NeedsBins && lacksBins(l)) {
		return
	}
	mean := (m.first - m.second) / n
	spread := max(m.squares-float64(n*square(mean)), 0) + m.sigma // which noise may have hidden
	if c.Figure == "cost" {
		spread += unseenRecords
	} else if !p.method.IgnoresUnseen { // what was added for noise stands for such records too
		spread += max(unseenRecords-m.sigma, 0)
	}
	student := 1 + 1.21/(n-1) + 2/square(n-1) // its quantile over the normal one
	e := &paired{
		first: c.Most * m.first / n, second: c.Most * m.second / n, centre: c.Most * mean, onlyDifference: t.Kind == target.Gap,
		sampling: c.Most * student * math.Sqrt(spread/(n*(n-1))), noise: c.Most * math.Sqrt(float64(2*square(m.sigma))+square(mean*m.ofRecords)) / n,
	}
	switch t.Kind {
	case target.Gap:
		e.rounding = float64(columnShare*max(e.first+e.second, 0)) + c.Most/float64(t.GapScale().High)
	case target.Region:
		e.rounding = c.Most / float64(t.Loss.Steps)
	}
	e.addFarNoise(quotient{c.Most * math.Sqrt2 * m.sigma / n, m.ofRecords / n, 0})
	// A withdrawn record leaves nothing in a sum, or a half.
	e.addEach(c.Most, n, m.ofRecords, quotient{m.sigma / n, m.ofRecords / n, 0}, quotient{m.sigma / n, m.ofRecords / n, 0.5})
	for i, value := range []float64{e.first, e.second} {
		if !e.onlyDifference {
			e.each[i].tolerated = Find(c.Figure).tolerating(p.truths(), value, 0).tolerated
		}
	}
	p.estimates[c.Figure] = e
}

// pairedAUROC takes an exact joint table of so many bins for each model. It has DeLong's (1988) variance, or is nil without two records of each class.
func pairedAUROC(joint [][]uint64, bins int, method Method) *paired {
	alone := [2]*table{newTable(2, bins), newTable(2, bins)}
	for class, cells := range joint {
		for column, count := range cells {
			alone[0].add(class, column/bins, float64(count))
			alone[1].add(class, column%bins, float64(count))
		}
	}
	if slices.Min(alone[0].rows) < 2 {
		return nil
	}
	p := new(paired)
	p.first, _ = auroc(alone[0])
	p.second, _ = auroc(alone[1])
	p.centre = p.first - p.second
	var variance float64
	for class, cells := range joint {
		first, second, n := placements(alone[0], class), placements(alone[1], class), alone[0].rows[class]
		for column, count := range cells {
			variance += float64(count) * square(first[column/bins]-second[column%bins]-p.centre) / (n * (n - 1))
		}
		if !method.IgnoresUnseen {
			variance += unseenRecords / (n * n)
		}
	}
	p.sampling = math.Sqrt(variance)
	p.addEach(1, slices.Min(alone[0].rows), 0, quotient{}) // by Birnbaum and Klose's (1957) bound
	return p
}

// placements returns, for a record of one class in each bin, the share of the other class with which it is in the right order. A tie counts half.
func placements(t *table, class int) (shares []float64) {
	var below float64
	for _, count := range t.cells[1-class] {
		share := (below + count/2) / t.rows[1-class]
		if class == 0 {
			share = 1 - share
		}
		shares, below = append(shares, share), below+count
	}
	return shares
}
