// Package binfit places a submission's bins where a model's predictions on some records lie. Call [Fit].
// Only the team runs it: everyone else checks the result with package binning.
package binfit

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A team fits its bins on its own machine, and no rule depends on how. Poor bins cost it points, and cannot
// make a figure false. journal/2027-01-08-the-team-submits-the-step-model.md has what these were measured to cost.

// An Axis ties the integers in whose order a model ranks records to the predictions that they stand for.
type Axis struct {
	// Value returns a key's prediction. It never falls as the key rises.
	Value func(key int64) float64
	// Key returns the greatest key whose prediction is at most this.
	Key func(prediction float32) int64
	// Integer means that the keys are an integer model's scores, so that the bins get cuts.
	Integer bool
}

// Floats is the axis of a model whose predictions are float32s.
var Floats = Axis{
	Value: func(key int64) float64 {
		size := min(max(key, -key), int64(math.Float32bits(math.MaxFloat32)))
		return math.Copysign(float64(math.Float32frombits(uint32(size))), float64(key))
	},
	Key: func(prediction float32) int64 { return int64(binning.KeyOf(prediction)) },
}

// CutsOf returns the keys at which some bins are cut. Their own cuts may be another model's, so those are
// kept only if each stands for its edge on this axis. They can then tell apart scores that no float32 edge could.
func (a Axis) CutsOf(b *binning.Bins) []int64 {
	const lastBits = 4 * binning.Max * 0x1p-23 // by which edges are moved apart
	cuts, areOwn := make([]int64, len(b.Edges)), a.Integer && len(b.Cuts) > 0
	for i, edge := range b.Edges {
		cuts[i] = a.Key(edge)
		if areOwn && b.Cuts[i] != cuts[i] {
			areOwn = i+1 != b.Negative && math.Abs(a.Value(b.Cuts[i])-float64(edge)) <= lastBits*math.Abs(float64(edge))+leastEdge
		}
	}
	if areOwn {
		return b.Cuts
	}
	return cuts
}

// Resized returns as many bins as a table has, spread as these are.
func Resized(b *binning.Bins, t target.Table) *wire.Bins {
	ones := slices.Repeat([]float64{1}, b.Len())
	return SampleOf(t, b.Risks).Fit(t, true, &Earlier{Floats.CutsOf(b), [][]float64{ones, make([]float64, b.Len())}})
}

// A Sample is what a model made of some records, in one table.
type Sample struct {
	Axis
	Keys []int64
	// Copies is how many of the records were made from each real one, if more than one.
	Copies int
	// Positive is the share of the records that have the outcome, or 0 if no labels show that.
	Positive float64
	// near means that the keys were worked out from predictions, so that the model's own lie a little to either side.
	near bool
}

// SampleOf returns the sample of some predictions. It leaves out NaN, and holds a risk between 0 and 1.
func SampleOf(t target.Table, predictions []float32) Sample { return Floats.SampleOf(t, predictions) }

// SampleOf is [SampleOf] for a model on this axis.
func (a Axis) SampleOf(t target.Table, predictions []float32) Sample {
	least, most := limits(t)
	s := Sample{Axis: a, near: a.Integer}
	for _, p := range predictions {
		if p == p {
			s.Keys = append(s.Keys, s.Key(min(max(p, least), most)))
		}
	}
	return s
}

// WithTiesRejoined is for a risk that is a sum of votes. Rounding can give equal sums of different members' votes slightly different
// keys, and an order that the team's model lacks. If that holds for over 1% of the records, no cut is put between such keys.
func (s Sample) WithTiesRejoined() Sample {
	const rounding = 0x1p-20 // of a leaf
	keys, moved := slices.Sorted(slices.Values(s.Keys)), 0
	for i := 1; i < len(keys); i++ {
		if below := s.Value(keys[i-1]); keys[i] != keys[i-1] && s.Value(keys[i])-below < rounding*below {
			keys[i], moved = keys[i-1], moved+1
		}
	}
	if 100*moved > len(keys) {
		s.Keys, s.near = keys, true
	}
	return s
}

// limits returns the least and the greatest value that a fitted bin may have.
func limits(t target.Table) (least, most float32) {
	if t.Kind == target.Risk {
		return 0, 1
	}
	return -math.MaxFloat32 / 2, math.MaxFloat32 / 2
}

// Fit returns one table's bins, for a model that gave these predictions on some records. It is nil if there are none.
func Fit(t target.Table, noisy bool, predictions []float32) *wire.Bins {
	return SampleOf(t, predictions).Fit(t, noisy, nil)
}

// An Earlier is a published table of counts, by row and then by bin, with the keys at which its bins were cut.
type Earlier struct {
	Cuts   []int64
	Counts [][]float64
}

// Fit returns one table's bins, or nil if the sample is empty.
//
// It cuts at the threshold. With exact counts, it gives the largest heaps of equal keys a bin each, spreads an eighth of a risk's
// cuts evenly, and puts a few beyond the sample. The rest follow the sample's quantiles, or else an earlier table, which knows the real records.
func (s Sample) Fit(t target.Table, noisy bool, earlier *Earlier) *wire.Bins {
	if len(s.Keys) == 0 || !t.HasBins() {
		return nil
	}
	s.Keys = slices.Sorted(slices.Values(s.Keys))
	cuts, heaps := cutSet{most: t.Columns - 1, within: [2]int64{-intmodel.MaxValue, intmodel.MaxValue}}, s.heaps()
	if t.Kind == target.Risk {
		cuts.add(s.Key(binning.Threshold(t.Target)))
	}
	if s.near {
		cuts.avoided = slices.Compact(slices.Clone(s.Keys))
	}
	if !s.Integer {
		least, most := limits(t)
		cuts.within = [2]int64{s.Key(least), s.Key(most) - 1}
	}
	if target.IsOnGrid(t.Target) {
		cuts.add(s.midway(t)...)
	}
	for _, h := range heaps[:min(len(heaps), t.Columns/16)] {
		if !noisy && h.records >= max(2, 5*s.Copies/2, 4*len(s.Keys)/t.Columns) {
			cuts.add(h.key, h.key-1)
		}
	}
	along := s.quantiles(t, noisy)
	if earlier != nil {
		along = earlier.needs(t, s)
		if !noisy {
			cuts.add(earlier.aroundHeaps()...)
		}
	} else if even := t.Columns / 8; !noisy && t.Kind == target.Risk {
		for j := 1; j < even; j++ {
			cuts.add(s.Key(float32(j) / float32(even)))
		}
		cuts.add(s.beyond(3 * t.Columns / 32)...)
		along = s.byRecall()
	}
	cuts.fill(along.spread)

	// A model of few values leaves bins over. They part those values, and then any others that it may have.
	for _, below := range []int64{0, 1} {
		for _, h := range heaps {
			cuts.add(h.key - below)
		}
	}
	least, most := s.Keys[0], s.Keys[len(s.Keys)-1]
	cuts.fill(density{[]int64{least, most}, []float64{1}}.spread)
	cuts.avoided = nil
	for distance := int64(0); len(cuts.keys) < cuts.most; distance++ {
		cuts.add(most+distance, least-distance, least+distance)
	}
	return s.binsAt(t, cuts.keys)
}

// A cutSet holds rising keys, and takes no more once it is full.
type cutSet struct {
	keys    []int64
	most    int
	within  [2]int64 // the least and the greatest that it takes
	avoided []int64  // rising keys from which it keeps each cut by a sixteenth of the gap between them
}

func (c *cutSet) add(keys ...int64) {
	for _, key := range keys {
		if next, _ := slices.BinarySearch(c.avoided, key+1); 0 < next && next < len(c.avoided) {
			below, above := c.avoided[next-1], c.avoided[next]
			key = min(max(key, below+(above-below)/16), above-1-(above-below)/16)
		}
		at, found := slices.BinarySearch(c.keys, key)
		if !found && len(c.keys) < c.most && c.within[0] <= key && key <= c.within[1] {
			c.keys = slices.Insert(c.keys, at, key)
		}
	}
}

// fill adds as many of a spacing's cuts as fit. Many of them can fall on one key, so it asks for more than there is room for.
func (c *cutSet) fill(spacing func(count int) []int64) {
	best := c.keys
	for count := c.most - len(c.keys); count <= 4*c.most && len(best) < c.most; count++ {
		tried := cutSet{slices.Clone(c.keys), c.most + 1, c.within, c.avoided}
		tried.add(spacing(count)...)
		if len(tried.keys) > c.most {
			break
		}
		best = tried.keys
	}
	c.keys = best
}

// beyond returns so many cuts above a sorted sample's keys. The hospitals have far more records, and on a rare outcome
// their highest decide average precision. If the tail is exponential, the last cut leaves a twentieth as many above it.
func (s Sample) beyond(count int) (cuts []int64) {
	top := s.Keys[len(s.Keys)-1-len(s.Keys)/10:]
	var excess float64
	for _, key := range top {
		excess += float64(key-top[0]) / float64(len(top))
	}
	for j := 1; j <= count; j++ {
		cuts = append(cuts, top[len(top)-1]+int64(float64(j)*excess*3/float64(count)))
	}
	return cuts
}

type heap struct {
	key     int64
	records int
}

// heaps returns the different keys of a sorted sample, with the commonest first, and among equals the highest.
func (s Sample) heaps() (heaps []heap) {
	for i, key := range s.Keys {
		if i == 0 || key != s.Keys[i-1] {
			heaps = append(heaps, heap{key: key})
		}
		heaps[len(heaps)-1].records++
	}
	slices.SortFunc(heaps, func(a, b heap) int { return cmp.Or(b.records-a.records, cmp.Compare(b.key, a.key)) })
	return heaps
}

// A density has a weight for the gap between each of some rising keys and the next.
type density struct {
	ends    []int64
	weights []float64
}

// spread returns so many cuts at equal steps of weight, and evenly within a gap.
func (d density) spread(count int) (cuts []int64) {
	total, passed := lists.Sum(d.weights), 0.0
	for gap, weight := range d.weights {
		for len(cuts) < count && weight > 0 {
			into := (float64(len(cuts)+1)/float64(count+1)*total - passed) / weight
			if into > 1 {
				break
			}
			cuts = append(cuts, d.ends[gap]+int64(into*float64(d.ends[gap+1]-d.ends[gap])))
		}
		passed += weight
	}
	return cuts
}

// quantiles returns the density of cuts over a sorted sample. A risk's lie at the quantiles 1 − (j/k)², since average precision
// is decided at the top. A number's lie half by quantile and half by value, since an error grows with its bin's width.
func (s Sample) quantiles(t target.Table, noisy bool) density {
	gaps := float64(len(s.Keys) - 1)
	d := density{s.Keys, make([]float64, len(s.Keys)-1)}
	onGrid := func(i int) float64 {
		return min(max(s.Value(s.Keys[i]), float64(t.Grid[0])), float64(t.Grid[len(t.Grid)-1]))
	}
	for i := range d.weights {
		d.weights[i] = 1 / gaps
		switch t.Kind {
		case target.Risk:
			d.weights[i] = math.Sqrt(1-float64(i)/gaps) - math.Sqrt(1-float64(i+1)/gaps)
			if noisy && t.Columns >= 32 { // so many hide little, and the lowest bring most of the noise in an AUROC
				d.weights[i] *= math.Cbrt(float64(i+1) / gaps)
			}
		case target.Number:
			d.weights[i] += (onGrid(i+1) - onGrid(i)) / cmp.Or(onGrid(len(s.Keys)-1)-onGrid(0), 1)
		}
	}
	// Few bins must also keep AUROC, which is decided where the rarer class lies. From three tenths positive to seven, the cuts move to the bottom.
	if t.Kind == target.Risk && noisy {
		share, fromTop := min(max((s.positive()-0.3)/0.4, 0), 1), slices.Clone(d.weights)
		for i := range d.weights {
			d.weights[i] += share * (fromTop[len(fromTop)-1-i] - fromTop[i])
		}
	}
	return d
}

// positive returns the share of the records that have the outcome, by their labels or else by their risks.
func (s Sample) positive() float64 {
	var meanRisk float64
	for i := 0; i < len(s.Keys) && s.Positive == 0; i++ {
		meanRisk += s.Value(s.Keys[i]) / float64(len(s.Keys))
	}
	return max(cmp.Or(s.Positive, meanRisk), 0.001)
}

// byRecall returns the density of a risk's cuts over a sorted sample, for exact counts. A bin costs average precision about its share of the
// positive records, times the precision that it spans. So half of the cuts go where the positives should be, among about
// as many of the highest records as there are of those. The rest lie at the quantiles 1 − (j/k)⁴, in case that is wrong.
//
// AUROC pays for every wide bin that holds positive records, and a weak model has those among its lowest risks too. So the density
// has a floor. That falls away on a very rare outcome, where average precision needs every cut, and only labels tell whether it is one.
// See journal/2027-01-10-a-floor-under-the-cuts.md.
func (s Sample) byRecall() density {
	positive := s.positive()
	floor := min(25*s.Positive, 1.3)
	d := density{s.Keys, make([]float64, len(s.Keys)-1)}
	cutsAbove := func(gap int) float64 {
		share := float64(len(d.weights)-gap) / float64(len(d.weights))
		return math.Pow(share, 0.25) + math.Pow(share*(1+positive)/(share+positive), 0.6)
	}
	for i := range d.weights {
		d.weights[i] = max(cutsAbove(i)-cutsAbove(i+1), floor/float64(len(d.weights)))
	}
	return d
}

// needs returns the density of cuts that an earlier table calls for. Half follow the root of what each of
// its bins could hide, and half are shared among the bins that held any record.
func (e *Earlier) needs(t target.Table, s Sample) density {
	first, middle, last := e.Cuts[0], e.Cuts[len(e.Cuts)/2], e.Cuts[len(e.Cuts)-1]
	least, most := min(first-(middle-first)/2, s.Keys[0]), max(last+(last-middle)/2, s.Keys[len(s.Keys)-1])
	if low, high := limits(t); !s.Integer {
		least, most = max(least, min(s.Key(low), first)), min(most, max(s.Key(high), last))
	}
	d := density{ends: slices.Concat([]int64{least}, e.Cuts, []int64{most})}
	hidden, used := e.hidden(t), make([]float64, len(e.Cuts)+1)
	for bin := range used {
		if d.ends[bin+1]-d.ends[bin] > 1 && e.records(bin) > 0 {
			used[bin] = 1
		}
		hidden[bin] = used[bin] * math.Sqrt(hidden[bin])
	}
	allHidden, allUsed := cmp.Or(lists.Sum(hidden), 1), cmp.Or(lists.Sum(used), 1)
	for bin := range used {
		d.weights = append(d.weights, hidden[bin]/allHidden+used[bin]/allUsed)
	}
	return d
}

// aroundHeaps returns the cuts of each bin that held records, and has room for only one key. The highest come first.
func (e *Earlier) aroundHeaps() (cuts []int64) {
	for bin := len(e.Cuts) - 1; bin > 0; bin-- {
		if e.Cuts[bin]-e.Cuts[bin-1] == 1 && e.records(bin) > 0 {
			cuts = append(cuts, e.Cuts[bin], e.Cuts[bin-1])
		}
	}
	return cuts
}

func (e *Earlier) records(bin int) (records float64) {
	for _, row := range e.Counts {
		records += row[bin]
	}
	return records
}

// hidden returns by how much the order within each bin could move the table's figures. For a risk, those are
// AUROC and average precision, where a change in the first counts five times as much.
func (e *Earlier) hidden(t target.Table) []float64 {
	hidden := make([]float64, len(e.Cuts)+1)
	var found, flagged float64 // in the bins above
	for bin := len(hidden) - 1; bin >= 0; bin-- {
		records := e.records(bin)
		if t.Kind != target.Risk {
			hidden[bin] = records * records
			continue
		}
		negative, positive := e.Counts[0][bin], e.Counts[1][bin]
		if negative > 0 && positive > 0 {
			best, worst := (found+positive)/(flagged+positive), (found+positive/2)/(flagged+negative+positive/2)
			hidden[bin] = positive / lists.Sum(e.Counts[1]) * (5*negative/lists.Sum(e.Counts[0]) + best - worst)
		}
		found, flagged = found+positive, flagged+records
	}
	return hidden
}

// binsAt returns the bins that some cuts make of a sorted sample. Each bin's value is the mean of its predictions.
func (s Sample) binsAt(t target.Table, cuts []int64) *wire.Bins {
	least, most := limits(t)
	bins := &wire.Bins{Edges: s.edgesAt(t, cuts)}
	if s.Integer {
		bins.Cuts = cuts
	}
	keys := s.Keys
	for bin := range len(cuts) + 1 {
		var total, records float64
		for ; len(keys) > 0 && (bin == len(cuts) || keys[0] <= cuts[bin]); keys = keys[1:] {
			total, records = total+s.Value(keys[0]), records+1
		}
		below, above := bins.Edges[max(bin-1, 0)], bins.Edges[min(bin, len(cuts)-1)]
		if records == 0 {
			total, records = float64(below)+float64(above), 2
		}
		low, high := math.Nextafter32(below, most), above
		if bin == 0 {
			low = least
		}
		if bin == len(cuts) {
			high = most
		}
		bins.Risks = append(bins.Risks, min(max(float32(total/records), low), high))
	}
	return bins
}

// leastEdge keeps the risks of an integer model's bins above the denormal numbers, which a processor may read as 0.
const leastEdge = 0x1p-120

// edgesAt returns the predictions at some cuts. An integer model can rank records whose predictions are
// one float32, as risks near 1 are, so edges are moved apart by their last bits until they rise.
func (s Sample) edgesAt(t target.Table, cuts []int64) []float32 {
	least, most := limits(t)
	edges := lists.Map(cuts, func(cut int64) float32 { return float32(s.Value(cut)) })
	if t.Kind != target.Risk {
		makeRise(edges, least, most)
		return edges
	}
	threshold := binning.Threshold(t.Target)
	at := slices.Index(cuts, s.Key(threshold))
	edges[at] = threshold
	if s.Integer && threshold > 2*leastEdge {
		least = leastEdge
	}
	makeRise(edges[:at], least, threshold)
	makeRise(edges[at+1:], math.Nextafter32(threshold, most), most)
	return edges
}

// makeRise moves some numbers as little as it takes for them to rise strictly, from least or more to below end.
func makeRise(xs []float32, least, end float32) {
	for i := range xs {
		xs[i] = max(xs[i], least)
		least = math.Nextafter32(xs[i], math.MaxFloat32)
	}
	for i := len(xs) - 1; i >= 0; i-- {
		xs[i] = min(xs[i], math.Nextafter32(end, -math.MaxFloat32))
		end = xs[i]
	}
}
