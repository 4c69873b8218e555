package binning

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file chooses the rows and the columns of a table whose truth is a time or a number. Each member works out the rows from the
// challenge's file, so no product that goes into them may be fused with a sum. A team chooses the columns for each model, and those need not have the same bits on every machine.
// journal/2027-01-04-outcomes.md has the measurements behind each rule.

// Resolution returns the greatest of 1, 0.1, 0.01 and 0.001 of which every value is a multiple, or else 0.
func Resolution(values []float64) float64 {
	for _, resolution := range []float64{1, 0.1, 0.01, 0.001} {
		between := func(value float64) bool {
			return math.Abs(value-roundTo(value, resolution)) > max(1e-4*resolution, 1e-7*math.Abs(value))
		}
		if len(values) > 0 && !slices.ContainsFunc(values, between) {
			return resolution
		}
	}
	return 0
}

// TimeGrid returns the ends of up to so many intervals of time, each with an equal share of a sample's events.
// The C-index loses only the order of two records in one interval, and that leaves the fewest such pairs.
// With no events to go by, the intervals widen steadily up to longest. That is a guess, and fit only for made-up records.
func TimeGrid(eventTimes []float64, steps int, longest, resolution float64) []float32 {
	times := slices.Sorted(slices.Values(eventTimes))
	return fullestGrid(steps, resolution, func(i, n int) float64 {
		share := float64(i+1) / float64(n)
		if len(times) == 0 {
			return longest * share * share
		}
		return times[int(math.Ceil(share*float64(len(times))))-1]
	})
}

// TimeResolution returns the step between a sample's times, given the ends of the intervals and the [Resolution] in which they are written.
// Visits every week or month tie far more events than whole days suggest. Harrell compares no two events at one time, and a table would count
// each such pair as half right. So if that is beyond chance, and could move a C-index, the step grows until it implies as many ties as the sample has.
//
// It stays as it was if no one step fits the intervals, as when only the events are seen at visits. A table would then take
// pairs for tied whose order it does not know, and give a C-index that it should leave out. It also stays if one heap alone has the ties, which says nothing of the other intervals.
func TimeResolution(grid []float32, times, eventTimes []float64, resolution float64) float64 {
	times, eventTimes = slices.Sorted(slices.Values(times)), slices.Sorted(slices.Values(eventTimes))
	net := func(step float64) float64 { return netMissedTies(grid, eventTimes, step) }
	if !IsHeaped(grid, eventTimes, resolution) || !IsHeaped(grid, withoutLargestHeap(eventTimes), resolution) {
		return resolution
	}
	const growth = 1.02
	step := max(resolution, float64(grid[len(grid)-1])/1e4)
	for step > 0 && net(step)+net(growth*step) > 0 {
		step *= growth
	}
	if misjudged(grid, times, eventTimes, step) > mostMissedTies {
		return resolution
	}
	return step
}

// withoutLargestHeap returns rising values without the commonest.
func withoutLargestHeap(sorted []float64) []float64 {
	var from, to, first int
	for i, value := range sorted {
		if value != sorted[first] {
			first = i
		}
		if i+1-first > to-from {
			from, to = first, i+1
		}
	}
	return slices.Concat(sorted[:from], sorted[to:])
}

// IsHeaped reports whether more of a sample's events or numbers are tied than a resolution implies, beyond chance and by enough to move a figure.
func IsHeaped(grid []float32, values []float64, resolution float64) bool {
	sorted, n := slices.Sorted(slices.Values(values)), float64(len(values))
	return netMissedTies(grid, sorted, resolution) > max(n*n/500, 3*math.Sqrt(2*netMissedTies(grid, sorted, 0)))
}

// HasLargeHeap reports whether one time has a tenth of a sample's events, or the very start has a twentieth, as when times are rounded to the nearest visit.
// Even in an interval of its own, it leaves a C-index little extrapolation for the others.
func HasLargeHeap(eventTimes []float64) bool {
	sorted, heap := slices.Sorted(slices.Values(eventTimes)), max(len(eventTimes)/10, fewestInHeap)
	if atStart := max(len(sorted)/20, fewestInHeap); atStart <= len(sorted) && sorted[atStart-1] == 0 {
		return true
	}
	for i := heap - 1; i < len(sorted); i++ {
		if sorted[i] == sorted[i+1-heap] {
			return true
		}
	}
	return false
}

// HasCensoredHeap reports whether a twentieth of a sample's records are censored at one time before its last event, and far fewer one step later.
// That is so if follow-up ends at the last visit. A table takes an interval's censored to be spread over it, and so misjudges which events they outlived.
func HasCensoredHeap(times, eventTimes []float64, resolution float64) bool {
	times, eventTimes = slices.Sorted(slices.Values(times)), slices.Sorted(slices.Values(eventTimes))
	before := func(time float64) int {
		return sort.SearchFloat64s(times, time) - sort.SearchFloat64s(eventTimes, time)
	}
	upTo := func(time float64) int { return before(math.Nextafter(time, math.Inf(1))) }
	return len(eventTimes) > 0 && slices.ContainsFunc(times, func(time float64) bool {
		heap, next := upTo(time)-before(time), upTo(time+float64(1.5*resolution))-upTo(time)
		return time < eventTimes[len(eventTimes)-1] && heap >= max(len(times)/20, fewestInHeap) && heap > 4*next
	})
}

// netMissedTies is the sum of [missedTies] among the events themselves.
func netMissedTies(grid []float32, eventTimes []float64, step float64) (net float64) {
	for _, inInterval := range missedTies(grid, eventTimes, eventTimes, step) {
		net += inInterval
	}
	return net
}

// misjudged returns the ties that a step gets wrong in each interval, as a share of a sample's comparable pairs. Both lists must rise.
func misjudged(grid []float32, times, eventTimes []float64, step float64) float64 {
	var gross, comparable float64
	for _, inInterval := range missedTies(grid, times, eventTimes, step) {
		gross += math.Abs(inInterval)
	}
	for _, time := range eventTimes {
		comparable += float64(len(times) - sort.SearchFloat64s(times, math.Nextafter(time, math.Inf(1))))
	}
	return gross / comparable
}

// SetHeapsApart returns a grid of up to so many intervals, and its step, for a sample of which only some times are those of visits.
// No one step says which intervals hold the ties. So each time at which events are heaped gets an interval to itself, one step long,
// and a table knows all of its records to be tied. It returns the given grid and its [TimeResolution] if those do as well.
func SetHeapsApart(grid []float32, steps int, times, eventTimes []float64, resolution float64, noisy bool) ([]float32, float64) {
	times, eventTimes = slices.Sorted(slices.Values(times)), slices.Sorted(slices.Values(eventTimes))
	step := TimeResolution(grid, times, eventTimes, resolution)
	before, short := misjudged(grid, times, eventTimes, step), max(resolution, float64(grid[len(grid)-1])/1e4)
	upTo := func(end float32) int {
		return sort.Search(len(eventTimes), func(i int) bool { return float32(eventTimes[i]) > end })
	}
	if step > resolution { // In a small sample each event between the visits can end an interval, which then only seems to hold one time.
		isLone := func(end float32) bool { return upTo(end)-upTo(math.Nextafter32(end, -1)) < 2 }
		before = max(before, misjudged(slices.DeleteFunc(slices.Clone(grid), isLone), times, eventTimes, step))
		// Some events may be between the visits in any interval in which the sample shows none. A table with noise is so small that it allows for those only if there is a sign of them.
		if !noisy || hasTimesWithin(eventTimes, step/2) {
			before = max(before, unseenMissedTies)
		}
	}
	for ends := len(grid); ends >= 2 && before > fewMissedTies; ends-- {
		apart, last := []float32{}, float32(0)
		plain := TimeGridOf(times, eventTimes, ends, 0, resolution)
		for _, end := range plain {
			start := float32(roundTo(float64(end)-short, resolution))
			if heap := upTo(end) - upTo(start); start > last && heap >= fewestInHeap && 3*heap > upTo(end)-upTo(last) {
				apart = append(apart, start)
			}
			apart, last = append(apart, end), end
		}
		if len(apart) > max(steps, len(grid)) {
			continue
		}
		if (len(apart) > len(plain) || step > short) && GridFits(apart, times, eventTimes) && misjudged(apart, times, eventTimes, short) < before {
			return apart, short
		}
		break
	}
	return grid, step
}

// SetStartApart gives the time 0 an interval to itself, if a sample has it and the first is one step long. A table would take the two times in that for one.
// If there are then more intervals than steps, the two later neighbours with the fewest records are joined, so that a heap keeps its own.
func SetStartApart(grid []float32, steps int, times []float64, step float64) []float32 {
	if !slices.Contains(times, 0) || grid[0] <= 0 || float64(grid[0]) >= 1.5*step {
		return grid
	}
	grid = slices.Concat([]float32{0}, grid)
	if len(grid) <= steps {
		return grid
	}
	records, first := make([]int, len(grid)+1), len(grid)-2
	for _, time := range times {
		interval, _ := slices.BinarySearch(grid, float32(time))
		records[interval]++
	}
	for i := first - 1; i > 0; i-- {
		if records[i]+records[i+1] < records[first]+records[first+1] {
			first = i
		}
	}
	return slices.Delete(grid, first, first+1)
}

// hasTimesWithin reports whether one of some rising times comes less than a step after an earlier one, or after the start.
func hasTimesWithin(times []float64, step float64) bool {
	var last float64
	for _, time := range times {
		if time > last && time-last < step {
			return true
		}
		last = time
	}
	return false
}

// unseenMissedTies is the least share of comparable pairs that a step is then taken to misjudge. journal/bugs/W252-only-some-times-are-of-visits.md has the measurements.
const unseenMissedTies = 0.03

// fewMissedTies is the share of a sample's comparable pairs that a step may misjudge before heaps are set apart. A heap has fewestInHeap records.
const fewMissedTies, fewestInHeap = 0.005, 4

// mostMissedTies is the share of a sample's comparable pairs that a step may misjudge. journal/bugs/W251-times-of-visits.md has the measurements.
const mostMissedTies = 0.05

// missedTies returns how many more of the others than a step implies have the very time of an event, summed over each interval's events. Both must rise.
func missedTies(grid []float32, others, eventTimes []float64, step float64) []float64 {
	upTo := func(end float32) float64 {
		return float64(sort.Search(len(others), func(i int) bool { return float32(others[i]) > end }))
	}
	missed := make([]float64, len(grid))
	for _, time := range eventTimes {
		i, _ := slices.BinarySearch(grid, float32(time))
		if i == len(grid) {
			break
		}
		missed[i] += upTo(float32(time)) - float64(sort.SearchFloat64s(others, time)) - 1
		start, before := float32(0), 0.0
		if i > 0 {
			start, before = grid[i-1], upTo(grid[i-1])
		}
		if step > 0 {
			missed[i] -= (upTo(grid[i]) - before - 1) / max(math.Round(float64(grid[i]-start)/step), 1)
		}
	}
	return missed
}

// crowdedShare is the share of pairs in unknown order from which a grid is worth replacing. Eight intervals that fit leave up to a seventh.
// Past mostShare on a sample, the records may well pass a quarter, and no model then has a C-index. Under 8 intervals get nothing back for
// those pairs, and lose too much of an ordinary model's past mostShareInFew.
const crowdedShare, mostShare, mostShareInFew = 0.175, 0.2, 0.03

// GridFits reports whether intervals with these ends part a sample's events well enough for a C-index.
func GridFits(grid []float32, times, eventTimes []float64) bool {
	share := sharingIntervals(grid, slices.Sorted(slices.Values(times)), eventTimes)
	return share <= mostShareInFew || (len(grid) >= 8 && share <= mostShare)
}

// TimeGridAmong is [TimeGrid] for a sample whose records, with the event or censored, have these times.
// It has more intervals than steps, up to 32, if fewer would not fit. The caller must ask [GridFits] whether those do.
func TimeGridAmong(times, eventTimes []float64, steps int, longest, resolution float64) []float32 {
	grid := TimeGridOf(times, eventTimes, steps, longest, resolution)
	for more := steps/4*4 + 4; more <= 32 && !GridFits(grid, times, eventTimes); more += 4 {
		grid = TimeGridOf(times, eventTimes, more, longest, resolution)
	}
	return grid
}

// TimeGridOf is [TimeGridAmong] with no more intervals than steps. If most records are censored before the events come, the first
// would hold nearly all of them, and a table could give no C-index. The censored then draw some of the intervals to themselves.
func TimeGridOf(times, eventTimes []float64, steps int, longest, resolution float64) []float32 {
	grid := TimeGrid(eventTimes, steps, longest, resolution)
	times = slices.Sorted(slices.Values(times))
	share := sharingIntervals(grid, times, eventTimes)
	if steps < 8 || share <= crowdedShare {
		return grid
	}
	mixed, drawn := slices.Clone(eventTimes), len(eventTimes)*3/5
	for i := range drawn {
		mixed = append(mixed, times[(2*i+1)*len(times)/(2*drawn)])
	}
	if other := TimeGrid(mixed, steps, longest, resolution); sharingIntervals(other, times, eventTimes) < share {
		return other
	}
	return grid
}

// sharingIntervals returns the share of a sample's pairs whose order a table would not show. times must rise.
func sharingIntervals(grid []float32, times, eventTimes []float64) float64 {
	upTo := func(end float32) int {
		return sort.Search(len(times), func(i int) bool { return float32(times[i]) > end })
	}
	var unknown, known float64
	for _, time := range eventTimes {
		interval, _ := slices.BinarySearch(grid, float32(time))
		first, last := 0, len(times)
		if interval > 0 {
			first = upTo(grid[interval-1])
		}
		if interval < len(grid) {
			last = upTo(grid[interval])
		}
		tied := upTo(float32(time)) - sort.SearchFloat64s(times, time)
		unknown, known = unknown+float64(last-first-tied)/2, known+float64(len(times)-last)
	}
	return unknown / max(unknown+known, 1)
}

// ValueGrid returns up to so many values from least to most, to the nearest of which a true number is rounded.
// Their density is the cube root of a sample's, which gives the least squared error (Panter and Dite, 1951).
// With no sample they are evenly spaced, or closer near a least value of 0, as suits a stay, a cost or a dose.
func ValueGrid(values []float64, steps int, least, most, resolution float64) []float32 {
	at := func(share float64) float64 { return least + float64((most-least)*share) }
	switch {
	case len(values) > 0:
		at = cubeRootSpacing(slices.Sorted(slices.Values(values)), least, most)
	case least == 0:
		at = func(share float64) float64 { return most * share * share }
	}
	grid := fullestGrid(steps, resolution, func(i, n int) float64 { return at(float64(i) / float64(max(n-1, 1))) })
	grid[0], grid[len(grid)-1] = float32(least), float32(most)
	moveToHeaps(grid, values)
	return grid
}

// moveToHeaps moves each inner value of a grid to the one that most of its row's records have, if there is such a one, as when pressures are
// written down in tens. Otherwise all of those would be rounded the same way, which no number of records averages out.
func moveToHeaps(grid []float32, values []float64) {
	records, heaps, counted := make([]int, len(grid)), make([]float32, len(grid)), map[float32]int{}
	commonest := make([]int, len(grid))
	for _, value := range values {
		v := float32(value)
		if row, inside := target.Nearest(grid, v); inside {
			records[row]++
			counted[v]++
			if counted[v] > commonest[row] {
				heaps[row], commonest[row] = v, counted[v]
			}
		}
	}
	for row := 1; row < len(grid)-1; row++ {
		if commonest[row] >= fewestInHeap && isTied(commonest[row], records[row]) {
			grid[row] = heaps[row]
		}
	}
}

// fullestGrid rounds the values that at gives for i from 0 to n−1. Several can round to one, so it raises n while they fit in steps.
func fullestGrid(steps int, resolution float64, at func(i, n int) float64) (fullest []float32) {
	for n := steps; n <= 8*steps; n++ {
		grid := make([]float32, n)
		for i := range grid {
			grid[i] = float32(roundTo(at(i, n), resolution))
		}
		grid = slices.Compact(grid)
		if len(grid) > steps {
			break
		}
		if len(grid) > len(fullest) {
			fullest = grid
		}
	}
	return fullest
}

func roundTo(value, resolution float64) float64 {
	if resolution == 0 {
		return value
	}
	return math.Round(value/resolution) * resolution
}

// cubeRootSpacing maps the shares from 0 to 1 onto the range from least to most, so that equal steps land with
// the cube root of the sorted values' density. That is taken to be even between quantiles, and never quite 0.
func cubeRootSpacing(sorted []float64, least, most float64) func(share float64) float64 {
	knots := []float64{least, most}
	for _, perMille := range []int{0, 3, 10, 25, 50, 100, 150, 200, 250, 300, 350, 400, 450, 500} {
		i := perMille * (len(sorted) - 1) / 1000
		knots = append(knots, min(max(sorted[i], least), most), min(max(sorted[len(sorted)-1-i], least), most))
	}
	slices.Sort(knots)
	knots = slices.Compact(knots)
	upTo := func(knot float64) int {
		n, _ := slices.BinarySearch(sorted, math.Nextafter(knot, math.Inf(1)))
		return n
	}
	weights := make([]float64, len(knots)) // up to each knot
	for i := 1; i < len(knots); i++ {
		width, records := knots[i]-knots[i-1], max(float64(upTo(knots[i])-upTo(knots[i-1])), 0.5)
		weights[i] = weights[i-1] + math.Cbrt(records*width*width)
	}
	return func(share float64) float64 {
		weight := float64(share * weights[len(weights)-1])
		i, _ := slices.BinarySearch(weights, weight)
		if i == 0 {
			return least
		}
		return knots[i-1] + (knots[i]-knots[i-1])*(weight-weights[i-1])/(weights[i]-weights[i-1])
	}
}

// ChooseValues returns so many bins for a model that gave these predictions on some records, or nil if there are none.
// grid is that of a number, and nil for a time to an event.
func ChooseValues(bins int, predictions []float32, grid []float32) *wire.Bins {
	seen := sortedValues(predictions)
	if len(seen) == 0 {
		return nil
	}
	runs := divideEvenly(pointsForValues(seen, grid), float32(math.Inf(1)), bins)
	chosen := new(wire.Bins)
	for bin, run := range runs {
		mean, tied := meanOf(run)
		chosen.Risks = append(chosen.Risks, mean)
		if tied && grid == nil {
			chosen.Tied = append(chosen.Tied, uint32(bin))
		}
		if bin+1 < len(runs) {
			last, next := run[len(run)-1].risk, runs[bin+1][0].risk
			chosen.Edges = append(chosen.Edges, float32((float64(last)+float64(next))/2))
		}
	}
	return chosen
}

func sortedValues(predictions []float32) (seen []float64) {
	for _, p := range predictions {
		if math.Abs(float64(p)) < math.MaxFloat32/8 { // neither NaN nor so large that the range would overflow
			seen = append(seen, float64(p))
		}
	}
	slices.Sort(seen)
	return seen
}

// widthOf returns the range of some sorted predictions, or if that is next to nothing, enough for the bins to have distinct edges.
// That must not dwarf a number's grid which is narrow beside its values, as years are, or the bins would be too wide for a score to have a rank.
func widthOf(seen []float64, grid []float32) float64 {
	lowest, highest := seen[0], seen[len(seen)-1]
	least := math.Abs(highest) / 100
	if grid != nil {
		if span := float64(grid[len(grid)-1]) - float64(grid[0]); span > least/20 {
			least = min(least, span)
		}
	}
	return max(highest-lowest, least, 1e-6)
}

// reach returns the range over which bins are spread.
func reach(seen []float64, grid []float32) (least, most float64) {
	lowest, highest := seen[0], seen[len(seen)-1]
	width := widthOf(seen, grid)
	if grid == nil {
		return lowest - width/4, highest + width/4
	}
	return min(lowest-width/50, max(lowest-width/2, float64(grid[0]))), max(highest+width/50, min(highest+width, float64(grid[len(grid)-1])))
}

// A number with exact counts and at least FewestWithSpares bins has Spares of them at either end, where the sample gives no reason
// to expect a record. Otherwise a wild prediction would count as an ordinary one. With noise, a few records could not be seen there.
const Spares, FewestWithSpares = 3, 32

// WildBeyond returns the predictions that lie a quarter of a grid's range past its ends, and so miss every truth by that much.
func WildBeyond(grid []float32) (low, high float32) {
	first, last := float64(grid[0]), float64(grid[len(grid)-1])
	return float32(max(first-(last-first)/4, -math.MaxFloat32/2)), float32(min(last+(last-first)/4, math.MaxFloat32/2))
}

// chooseWithSpares is [ChooseValues] with the [Spares]. The outermost holds only wild predictions. The others have two edges, which
// bound their records' errors, and the first is narrow, since the long tail of an ordinary model can reach it.
func chooseWithSpares(t *wire.Target, predictions []float32) *wire.Bins {
	bins, grid := int(t.Bins)-2*Spares, t.Grid
	usual := ChooseValues(bins, predictions, grid)
	if usual == nil {
		return nil
	}
	seen := sortedValues(predictions)
	least, most := reach(seen, grid)
	if rows := rowsAsBins(t, bins, seen); rows != nil {
		usual, least, most = rows, min(least, float64(rows.Risks[0])), max(most, float64(rows.Risks[bins-1]))
	}
	below, above := seen[0]-widthOf(seen, grid)/4, seen[len(seen)-1]+widthOf(seen, grid)/4
	down := func(x float32) float32 { return math.Nextafter32(x, -math.MaxFloat32) }
	up := func(x float32) float32 { return math.Nextafter32(x, math.MaxFloat32) }
	low, high, step := down(float32(min(least, below))), up(float32(max(most, above))), float32(seen[0]-below)
	lowest, highest := WildBeyond(grid)
	lowest, highest = min(lowest, low-step), max(highest, high+step)
	// A score counts how far its records' bins reach, so one beside the spares that holds much of the sample must end soon after that.
	if outer := seen[:sort.SearchFloat64s(seen, float64(up(usual.Edges[0])))]; couldHideMuch(seen, len(outer), usual.Risks[0]-low) {
		low = max(low, down(min(usual.Risks[0], float32(seen[0]))-(usual.Edges[0]-float32(seen[0]))))
	}
	if outer := seen[sort.SearchFloat64s(seen, float64(up(usual.Edges[bins-2]))):]; couldHideMuch(seen, len(outer), high-usual.Risks[bins-1]) {
		greatest := float32(seen[len(seen)-1])
		high = min(high, up(max(usual.Risks[bins-1], greatest)+(greatest-usual.Edges[bins-2])))
	}
	lower, higher := min(low*0.75+lowest/4, down(low)), max(high*0.75+highest/4, up(high))
	lowest, highest = min(lowest, down(lower)), max(highest, up(higher))
	return &wire.Bins{
		Edges: slices.Concat([]float32{lowest, lower, low}, usual.Edges, []float32{high, higher, highest}),
		Risks: slices.Concat([]float32{lowest, lower, low}, usual.Risks, []float32{up(high), up(higher), up(highest)}),
	}
}

// couldHideMuch reports whether a bin that holds so many of the sorted predictions, and reaches so far, could hide 2% of how far they lie from their median.
func couldHideMuch(seen []float64, records int, reach float32) bool {
	var spread float64
	for _, value := range seen {
		spread += math.Abs(value - seen[len(seen)/2])
	}
	return records > 1 && float64(records)*float64(reach) > spread/50 // a single one is only the end of a tail
}

// pointsForValues returns more than [Max] points, which reach past the predictions seen, as a larger test set does.
// A C-index needs only the order, so most of its weight is on quantiles, a little more on the higher risks, where the
// events are. A number's is spaced as in [ValueGrid].
func pointsForValues(seen []float64, grid []float32) (points []point) {
	least, most := reach(seen, grid)
	onSeen := 0.97
	if grid != nil {
		onSeen = 0.05
	}
	n := float64(len(seen))
	for i, value := range seen {
		rank := (float64(i) + 0.5) / n
		points = append(points, point{float32(value), onSeen * (0.5 + rank) / n, 1})
	}
	const count = 8 * Max
	at := cubeRootSpacing(seen, least, most)
	for i := range count {
		points = append(points, point{risk: float32(at((float64(i) + 0.5) / count)), weight: (1 - onSeen) / count})
	}
	slices.SortStableFunc(points, func(a, b point) int { return cmp.Compare(a.risk, b.risk) })

	// Predictions that differ only by a runtime's rounding are one point, so that no edge comes between them.
	merged := points[:1]
	for _, p := range points[1:] {
		last := &merged[len(merged)-1]
		if float64(p.risk-last.risk) > 5e-7*math.Abs(float64(p.risk)) {
			merged = append(merged, p)
			continue
		}
		last.weight, last.records = last.weight+p.weight, last.records+p.records
	}
	return merged
}

// meanOf is [standIn] for predictions on any scale.
func meanOf(run []point) (_ float32, tied bool) {
	var sum float64
	var records, commonest int
	for _, p := range run {
		sum, records, commonest = sum+float64(p.risk)*float64(p.records), records+p.records, max(commonest, p.records)
	}
	first, last, pull := run[0].risk, run[len(run)-1].risk, 4.0
	tied = isTied(commonest, records)
	if tied {
		pull = 0
	}
	mean := (sum + pull*(float64(first)+float64(last))/2) / (float64(records) + pull)
	return min(max(float32(mean), first), last), tied
}

// isTied reports whether most of a bin's records have one prediction, given how many have the commonest.
func isTied(commonest, records int) bool { return commonest > 1 && 3*commonest > 2*records }
