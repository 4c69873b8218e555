package metrics

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Version 1's formulas on a table of survival, which estimate the C-index on the exact times.

// pairs has, for one record in each cell, how many records it can be compared with, and against how many its risk is in the right order.
type pairs struct{ comparable, concordant [][]float64 }

// pairsOf follows Harrell: two records can be compared if one had the event while the other was still followed, and equal
// risks count half. Across intervals the table says which came first. Within one, either is as likely, unless their times
// are tied. Then two events cannot be compared, and a censored record counts as the later, as in scikit-survival.
func pairsOf(t *table) pairs {
	var p pairs
	for range t.rows {
		p.comparable = append(p.comparable, make([]float64, len(t.columns)))
		p.concordant = append(p.concordant, make([]float64, len(t.columns)))
	}
	// add credits the pairs of an event in one row with a record in another, of which this share can be compared.
	add := func(row int, others []float64, share float64, isFirst bool) {
		all, below := lists.Sum(others), 0.0
		for bin, count := range others {
			right := below + count/2
			if !isFirst {
				right = all - right
			}
			p.comparable[row][bin] += float64(share * all)
			p.concordant[row][bin] += float64(share * right)
			below += count
		}
	}
	earlierEvents, later := make([]float64, len(t.columns)), append([]float64(nil), t.columns...)
	for i := range t.intervals() {
		censored, events, tied := 2*i, 2*i+1, t.tiedShare(i)
		for bin := range later {
			later[bin] -= t.cells[censored][bin] + t.cells[events][bin]
		}
		add(events, later, 1, true)
		add(events, earlierEvents, 1, false)
		add(censored, earlierEvents, 1, false)
		add(events, t.censored(i), (1+tied)/2, true)
		add(censored, t.events(i), (1+tied)/2, false)
		fellows := float64((t.rows[events] - 1) * (1 - tied))
		for bin, count := range t.events(i) {
			p.comparable[events][bin] += fellows
			p.concordant[events][bin] += fellows / 2
			earlierEvents[bin] += count
		}
	}
	return p
}

// sum adds up a value for each record.
func (t *table) sum(each [][]float64) (sum float64) {
	for row, values := range each {
		sum += dot(t.cells[row], values)
	}
	return sum
}

// fewestExtrapolated is the number of intervals from which they are short enough for [extrapolatedCIndex] to extrapolate.
const fewestExtrapolated = 8

// extrapolated is the share of what longer intervals would lose that [extrapolatedCIndex] adds. It would be a third if a model told as little
// apart within each interval. It tells more in the first and the last, which hold the tails, and a strong one all the more: 0.37 to 0.5 was measured.
const extrapolated = 0.45

// extrapolatedCIndex is Harrell's concordance index. What is lost of it by not knowing the order within an interval grows with the square of
// the interval's length. So it adds a part of what would be lost as well if the intervals were twice as long (Richardson, 1911).
// It does not do so for the bins, since a team chooses those, and could gain by it.
func extrapolatedCIndex(t *table) (float64, slope) {
	value, fineSlope := concordance(t)
	joined, weight := t.joinedIntervals()
	if weight == 0 {
		return value, fineSlope
	}
	coarse, coarseSlope := concordance(joined)
	return value + float64(weight*(value-coarse)), func(row, bin int) float64 {
		return float64((1+weight)*fineSlope(row, bin)) - float64(weight*coarseSlope(t.joinedRow(row), bin))
	}
}

// joinedIntervals returns the table with its intervals joined in pairs, and its weight in [extrapolatedCIndex]. That is less than
// extrapolated if an interval holds few times, and 0 if each holds one, for then nothing was lost.
func (t *table) joinedIntervals() (joined *table, weight float64) {
	grid := t.target.Grid
	if len(grid) < fewestExtrapolated {
		return nil, 0
	}
	longer := &wire.Target{Resolution: t.target.Resolution}
	var within float64 // an interval counts by its pairs of events, since one time can hold very many
	for i, end := range grid {
		pairs := square(t.rows[2*i+1]) + 1
		weight, within = weight+float64(pairs*(1-square(t.tiedShare(i)))), within+pairs
		if i%2 == 1 || i == len(grid)-1 {
			longer.Grid = append(longer.Grid, end)
		}
	}
	joined = newTable(2*len(longer.Grid)+2, len(t.columns))
	joined.target = longer
	for row, counts := range t.cells {
		for bin, count := range counts {
			joined.add(t.joinedRow(row), bin, count)
		}
	}
	return joined, extrapolated * weight / within
}

// joinedRow returns a row's place among the joined intervals. The last interval, which has no end, stays by itself.
func (t *table) joinedRow(row int) int {
	interval := row / 2
	if interval == len(t.target.Grid) {
		interval++
	}
	return interval/2*2 + row%2
}

// concordance is the index on the pairs of [pairsOf]. Its slopes give the usual variance of a ratio of U-statistics.
func concordance(t *table) (float64, slope) {
	var events float64
	for i := range t.intervals() {
		events += t.rows[2*i+1]
	}
	p := pairsOf(t)
	comparable := t.sum(p.comparable) / 2 // each pair was counted from both ends
	value := t.sum(p.concordant) / 2 / comparable
	if math.IsNaN(t.divisor(events, t.draws()/2)) || comparable <= 0 {
		value = math.NaN()
	}
	return value, func(row, bin int) float64 {
		return (p.concordant[row][bin] - float64(value*p.comparable[row][bin])) / comparable
	}
}

// A C-index is held within mostConcordanceGap of the exact one in a table with fewestForConcordance bins or more.
// With fewer, the organiser has chosen a coarse figure.
const mostConcordanceGap, fewestForConcordance = 0.005, 16

// fits reports whether what a bin loses is judged. A tied one loses nothing. A crowded one does not fit the model,
// and is left to the interval and the bound, as for any bins that a team supplies.
func (t *table) fits(bin int) bool {
	return !t.isTied(bin) && t.columns[bin] <= 3*t.total/float64(len(t.columns))
}

// lostWithinBins estimates what the C-index loses because a model goes on ordering the records within bins that fit it. A bin
// holds half as many pairs as it makes with a neighbour, a third as well ordered, and they count as half right. Three fifths
// more are for the outer bins, and for what extrapolation leaves of a strong model.
func lostWithinBins(t *table) float64 {
	var right, wrong, unknown float64
	later := append([]float64(nil), t.columns...)
	for i := range t.intervals() {
		for bin := range later {
			later[bin] -= t.censored(i)[bin] + t.events(i)[bin]
			if bin > 0 && t.fits(bin-1) && t.fits(bin) {
				right, wrong = right+float64(t.events(i)[bin]*later[bin-1]), wrong+float64(t.events(i)[bin-1]*later[bin])
				unknown += float64(t.events(i)[bin] * t.events(i)[bin-1] * (1 - t.tiedShare(i)))
			}
		}
	}
	skill := (math.Abs(right-wrong) - float64(3*root(right+wrong))) / max(right+wrong, 1) // as far as it is beyond chance
	return 1.6 * clip(skill, 0) * (right + wrong + unknown) / 12 / (t.sum(pairsOf(t).comparable) / 2)
}

// lostInTable estimates the most that the C-index loses in any one way. The factors were measured, as journal/bugs/W103-crowded-intervals.md says.
//
// The better a model orders the other pairs, the better it orders those in one interval. Extrapolation makes up for that if the intervals hold about
// equal shares of the events, but not for one that is crowded, as with a long tail of early events. It makes up for less if there are few intervals,
// or few times in each. A model that is next to perfect also orders the pairs in one bin, however few of the events its neighbours hold.
func lostInTable(t *table) float64 {
	value, _ := extrapolatedCIndex(t)
	skill, inBins, crowded := math.Abs(value-0.5), lostWithinBins(t), 0.0
	for i := range t.intervals() {
		crowded = max(crowded, t.rows[2*i+1]*(t.rows[2*i+1]-1)*(1-t.tiedShare(i)))
	}
	inCrowded := 0.55 * skill * crowded / max(t.sum(pairsOf(t).comparable), 1)
	_, weight := t.joinedIntervals()
	unmade := inCrowded * (1 - weight/extrapolated)
	if len(t.target.Grid) < fewestExtrapolated {
		unmade += float64(extrapolated * skill * sharingIntervals(t))
	}
	return max(inCrowded, inBins+unmade+restsOnLastInterval(t, value), one(skill > 0.45)*unorderedInTime(t))
}

// restsOnLastInterval returns how far the C-index would move if no event in the last interval came before a record that was censored there.
// That one has no end, and holds many events if the sample missed the late ones.
func restsOnLastInterval(t *table, value float64) float64 {
	below, same, above := ordered(t.events(t.intervals()-1), t.censored(t.intervals()-1))
	return math.Abs(below+same/2-float64(value*(below+same+above))) / max(t.sum(pairsOf(t).comparable), 1)
}

// outdoesSurvival says why what a table loses on average and what chance does could together take a C-index past its limit, or is empty.
// The numbers of standard deviations were measured, as journal/bugs/W134-a-c-index-on-few-events.md says.
func outdoesSurvival(t *table) string {
	deviations := 4.0
	switch intervals := len(t.target.Grid); {
	case intervals > 32:
		deviations = 3.5
	case intervals <= 16 && len(t.columns) >= 24 && t.noise.variance > 0: // no limit is promised with noise
		deviations = 2.8
	}
	lost, chance, most := lostInTable(t), deviations*chanceInOrder(t), mostConcordanceGap+unorderedInTimeNoise(t)
	switch together := math.Hypot(0.8*lost, chance); { // the estimate of that loss is on the high side
	case lost > most || (together > most && lost > chance):
		return tooFine
	case together > most:
		return fewEvents
	}
	// Few bins lose enough, and so do heaps and a strong model on few events, that chance must be added to that in full. With noise no limit is promised.
	value, _ := extrapolatedCIndex(t)
	hasFewBins := len(t.columns) < 24
	isStrongOnFew := len(t.target.Grid) > fewestExtrapolated && math.Abs(value-0.5) > 0.3 && chance > most/2
	if t.noise.variance > 0 || (!hasFewBins && !t.target.Heaped && !isStrongOnFew) {
		return ""
	}
	if t.target.Heaped {
		lost = lostWithinBins(t) + lostAmongHeaps(t)
	}
	switch {
	case t.target.Heaped && isCensoredAtStart(t):
		return earlyExits
	case isTooHeaped(t.target) || (t.target.Heaped && (lost > most || restsOnFew(t) || hidesHeaps(t))):
		return heapedTimes
	case lost+float64(3.25*chanceInOrder(t)) > most:
		return fewEvents
	}
	return ""
}

// isTooHeaped reports whether no model has a C-index for a time with exact counts. In the smallest tables, no estimate of what heaps hide held.
// Nor did one if few intervals have the step of the visits, and not one in which times are written: a table then takes those between the visits for tied.
func isTooHeaped(t *wire.Target) bool {
	hasStepOfVisits := !slices.Contains([]float32{0, 0.001, 0.01, 0.1, 1}, t.Resolution)
	return t.Heaped && t.Bins >= fewestForConcordance && (t.Bins < 24 || (len(t.Grid) <= 16 && hasStepOfVisits))
}

// hidesHeaps reports whether a table of 32 intervals or fewer has over a fiftieth of its pairs in unknown order.
// If who is seen only at visits depends on their risk, those pairs can move the C-index even of a model with no skill.
func hidesHeaps(t *table) bool { return len(t.target.Grid) <= 32 && sharingIntervals(t) > 0.02 }

// isCensoredAtStart reports whether over a tenth of the records were censored in a first interval that is the time 0, or holds several times.
// Those at 0 can be compared with no later event, but count for some in that interval, or once it is joined with the next. More intervals do not help.
func isCensoredAtStart(t *table) bool {
	return 10*t.rows[0] > t.total && (t.target.Grid[0] <= 0 || t.tiedShare(0) < 1)
}

// restsOnFew reports whether the events of one interval are over four fifths of all records. Nearly every pair that can be compared then has
// one of the few others, whose risks are the rarest, and so are in the bins that fit worst.
func restsOnFew(t *table) bool {
	for i := range t.intervals() {
		if 5*t.rows[2*i+1] > 4*t.total {
			return true
		}
	}
	return false
}

// lostAmongHeaps estimates what the intervals lose if events are heaped on visits. A table cannot show which of an interval's records are tied,
// and extrapolation makes up for little between heaps. So each pair in unknown order counts for a part of the model's skill, which grows
// as extrapolation has less weight. The parts were measured, as journal/bugs/W252-only-some-times-are-of-visits.md says.
func lostAmongHeaps(t *table) float64 {
	value, _ := extrapolatedCIndex(t)
	_, weight := t.joinedIntervals()
	part := 0.6 - 0.5*weight/extrapolated
	if len(t.target.Grid) <= 16 { // a heap then leaves the other times so few that extrapolation makes up for less
		part *= 1.5
	}
	return float64(part * math.Abs(value-0.5) * sharingIntervals(t))
}

// chanceInOrder is the standard deviation of what the unknown order within bins and intervals does to a C-index.
// A record's place in each is taken to be uniform, and moving it from one end to the other changes so many pairs (Hoeffding, 1948).
func chanceInOrder(t *table) float64 {
	value, _ := concordance(t)
	variance := varianceInIntervals(t, value)
	if joined, weight := t.joinedIntervals(); weight > 0 {
		variance += float64(weight * weight * max(varianceInIntervals(joined, value)-variance, 0))
	}
	for bin, later := range t.columns {
		var earlier float64 // events
		for i := 0; i < t.intervals() && t.fits(bin); i++ {
			events, censored := t.events(i)[bin], t.censored(i)[bin]
			later -= events + censored
			variance += float64(events*(square(later+censored/2-earlier)+square(events)/3)) / 12
			variance += float64(censored*square(earlier+events/2)) / 12
			earlier += events
		}
	}
	return root(variance) / max(t.sum(pairsOf(t).comparable)/2, 1)
}

// varianceInIntervals is the part of that which comes of the order in time, in pairs squared, for a C-index of this value.
func varianceInIntervals(t *table, value float64) (variance float64) {
	for i := range t.intervals() {
		allCensored, allEvents := t.rows[2*i], t.rows[2*i+1]
		var censoredBelow, eventsBelow, sum float64
		for bin, events := range t.events(i) {
			censored := t.censored(i)[bin]
			censoredBelow, eventsBelow = censoredBelow+censored/2, eventsBelow+events/2
			sum += float64(events * square(float64(2*eventsBelow)-allEvents+censoredBelow-float64(value*allCensored)))
			sum += float64(censored * square(float64((1-value)*allEvents)-eventsBelow))
			censoredBelow, eventsBelow = censoredBelow+censored/2, eventsBelow+events/2
		}
		variance += float64(sum*(1-t.tiedShare(i))) / 12
	}
	return variance
}

// Eight intervals that fit the events leave the order of up to a seventh of the pairs unknown, and extrapolation makes up for that.
// Past mostSharing it does so badly, so no model has a C-index.
const mostSharing = 0.25

// sharingIntervals returns the share of the pairs that can be compared whose order in time is unknown. No model or bins can change it.
func sharingIntervals(t *table) (share float64) {
	for i := range t.intervals() {
		share += float64(t.rows[2*i+1] * (t.rows[2*i+1] - 1 + t.rows[2*i]) * (1 - t.tiedShare(i)))
	}
	return share / max(t.sum(pairsOf(t).comparable), 1)
}

// hiddenByIntervals takes every pair whose order the table does not show to be right, and then every one to be wrong.
func hiddenByIntervals(t *table) Hidden {
	var right, wrong, couldBeRight, couldBeWrong float64
	later := append([]float64(nil), t.columns...)
	for i := range t.intervals() {
		for bin := range later {
			later[bin] -= t.censored(i)[bin] + t.events(i)[bin]
		}
		below, same, above := ordered(t.events(i), later)
		censoredBelow, censoredSame, censoredAbove := ordered(t.events(i), t.censored(i))
		unknown := same + censoredSame + t.rows[2*i+1]*(t.rows[2*i+1]-1)/2
		right, wrong = right+below, wrong+above
		couldBeRight, couldBeWrong = couldBeRight+unknown+censoredBelow, couldBeWrong+unknown+censoredAbove
	}
	value, _ := extrapolatedCIndex(t)
	highest, lowest := (right+couldBeRight)/(right+wrong+couldBeRight), right/(right+wrong+couldBeWrong)
	if defined(value+highest+lowest) == nil {
		return nil
	}
	return Hidden{"c_index": clip(max(highest-value, value-lowest), 0)}
}

// ordered counts the pairs of one of these records and one of the others, by whether the other's bin is below, the same or above.
func ordered(these, others []float64) (below, same, above float64) {
	passed, all := 0.0, lists.Sum(others)
	for bin, count := range these {
		below += float64(count * passed)
		same += float64(count * others[bin])
		passed += others[bin]
		above += float64(count * (all - passed))
	}
	return below, same, above
}

// extrapolatedLeeway lets each misreported record be the one that is in the most pairs, and turn every one of them.
// Which pairs can be compared follows from the truth alone.
func extrapolatedLeeway(t *table, moved float64) float64 {
	turned := func(t *table) float64 {
		comparable, most := pairsOf(t).comparable, 0.0
		for _, row := range comparable {
			most = max(most, row[0])
		}
		return moved * most / (t.sum(comparable) / 2)
	}
	bound := turned(t)
	if joined, weight := t.joinedIntervals(); weight > 0 {
		bound += float64(weight * (bound + turned(joined)))
	}
	return clip(bound, 0)
}
