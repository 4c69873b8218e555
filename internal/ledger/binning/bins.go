// Package binning says into which bins a submission's predictions are counted: its risks of a class, or its numbers.
//
// No one set of bins suits every model: on a rare outcome, most risks can lie under 0.01. So each
// submission brings its own. A team makes them with package binfit and signs them. Everyone else reads
// them with [All], which refuses bins that could misstate a score, and a submission that brings
// none. A team that cannot fit any says so with [Waived], and gets no figure that needs them.
// docs/reference/metrics.md says how much bins can hide.
package binning

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Max is the greatest number of bins.
const Max = target.MaxLoneBins

// Bins divide the risks from 0 to 1, or for a time or a number, all predictions. Bin b holds those above Edges[b−1], up to and including Edges[b].
// They are immutable, and only [New] makes them.
type Bins struct {
	Edges []float32 `json:"edges"`
	// Risks has the risk that stands for each bin's records, in the Brier score and in calibration.
	Risks []float32 `json:"risks"`
	// Cuts has, for an integer model, the greatest integer score at or below each edge. They decide a record's bin.
	Cuts []int64 `json:"cuts,omitempty"`
	// Tied lists the bins that a team said, in version 1, to hold one risk.
	Tied []uint32 `json:"tied,omitempty"`
	// Threshold is the edge above which a record is predicted to be of class 1.
	Threshold float32 `json:"threshold,omitempty"`
	// Negative is the number of bins below the threshold.
	Negative int `json:"-"`
	// Clinical means that the risk alone decides a record's bin, as it does if the organiser set the threshold.
	// Otherwise the threshold is one half, and a model's own label decides.
	Clinical bool `json:"-"`
	// Unfitted means that these only hold the place of bins that the team waived. No figure may rest on them.
	Unfitted bool `json:"unfitted,omitempty"`

	unbounded bool       // the predictions are any numbers, and there is no threshold
	keys      [Max]int32 // integers that order as the edges do, padded with the greatest
}

// Waived returns what a submission brings in place of bins if it does without every figure that needs them.
// Its records are still counted in some, since all reports on a challenge have one shape.
func Waived() *wire.Bins { return new(wire.Bins) }

func isWaived(given *wire.Bins) bool {
	return len(given.GetEdges())+len(given.GetRisks())+len(given.GetTied()) == 0
}

// All checks the bins that a submission brings, and returns those of each table, or nil for a table
// that has none. Errors are for the team.
func All(tables []target.Table, given *wire.Bins) (all []*Bins, err error) {
	edges, risks := 0, 0
	for _, t := range tables {
		if t.HasBins() {
			edges, risks = edges+t.Columns-1, risks+t.Columns
		}
	}
	switch {
	case given == nil && risks > 0:
		return nil, errors.New("the challenge counts predictions in bins, and the submission brings none; fit them to the model on some records, as \"tallyboard submit\" does")
	case len(given.GetCuts()) != 0 && len(given.Cuts) != edges:
		return nil, fmt.Errorf("an integer model needs a cut for each of the %d edges, not %d", edges, len(given.Cuts))
	case isWaived(given):
	case risks == 0:
		return nil, errors.New("the challenge has no histogram of risk; send no bins")
	case len(given.Edges) != edges || len(given.Risks) != risks:
		return nil, fmt.Errorf("the challenge has %d bins, so give %d edges and %d risks, not %d and %d", risks, edges, risks, len(given.Edges), len(given.Risks))
	case !rise(given.Tied, risks):
		return nil, fmt.Errorf("the tied bins must be rising numbers from 0 to %d", risks-1)
	}
	all, edges, risks = make([]*Bins, len(tables)), 0, 0
	for i, t := range tables {
		if !t.HasBins() {
			continue
		}
		all[i], err = New(t.Target, part(given, edges, risks, t.Columns))
		if err != nil && len(tables) > 1 {
			err = fmt.Errorf("for %s, %w", t.Name(), err)
		}
		if err != nil {
			return nil, err
		}
		edges, risks = edges+t.Columns-1, risks+t.Columns
	}
	return all, nil
}

// part returns so many of the given bins, from one edge and one risk on.
func part(given *wire.Bins, edge, risk, count int) *wire.Bins {
	own := new(wire.Bins)
	if len(given.GetCuts()) > 0 {
		own.Cuts = given.Cuts[edge:][:count-1]
	}
	if isWaived(given) {
		return own
	}
	own.Edges, own.Risks = given.Edges[edge:][:count-1], given.Risks[risk:][:count]
	for _, bin := range given.Tied {
		if place := int(bin) - risk; 0 <= place && place < count {
			own.Tied = append(own.Tied, uint32(place))
		}
	}
	return own
}

// Join returns what a submission brings, given the bins of each table. It is nil if none has bins, or if one lacks them.
func Join(tables []target.Table, each []*wire.Bins) *wire.Bins {
	if target.WithBins(tables) == 0 {
		return nil
	}
	joined := new(wire.Bins)
	for i, t := range tables {
		if !t.HasBins() {
			continue
		}
		own := each[i]
		if own == nil {
			return nil
		}
		for _, bin := range own.Tied {
			joined.Tied = append(joined.Tied, uint32(len(joined.Risks))+bin)
		}
		joined.Edges, joined.Risks = append(joined.Edges, own.Edges...), append(joined.Risks, own.Risks...)
		joined.Cuts = append(joined.Cuts, own.Cuts...)
	}
	return joined
}

// Joined is the reverse of [All], for showing a score's bins in the form that a submission brings. If several
// tables have bins, the result has only the lists, and its methods must not be called. It is nil if none has.
func Joined(all []*Bins) *Bins {
	all = slices.DeleteFunc(slices.Clone(all), func(b *Bins) bool { return b == nil })
	if len(all) <= 1 {
		return cmp.Or(all...)
	}
	joined := &Bins{Unfitted: all[0].Unfitted}
	for _, own := range all {
		for _, bin := range own.Tied {
			joined.Tied = append(joined.Tied, uint32(len(joined.Risks))+bin)
		}
		joined.Edges, joined.Risks = append(joined.Edges, own.Edges...), append(joined.Risks, own.Risks...)
		joined.Cuts = append(joined.Cuts, own.Cuts...)
	}
	return joined
}

// New is [All] for one table of a target that has bins. It takes nil for bins that were waived.
func New(t *wire.Target, given *wire.Bins) (*Bins, error) {
	count, waived, cuts := int(t.Bins), isWaived(given), given.GetCuts()
	switch {
	case count == 0 && waived:
		return nil, nil
	case count < 2 || count > Max:
		return nil, fmt.Errorf("a histogram has 2 to %d bins, not %d", Max, count)
	case waived:
		given = placeholders(t)
	}
	if len(given.Edges) != count-1 || len(given.Risks) != count {
		return nil, fmt.Errorf("there are %d bins, so give %d edges and %d risks, not %d and %d", count, count-1, count, len(given.Edges), len(given.Risks))
	}
	b := &Bins{Edges: given.Edges, Risks: given.Risks, Cuts: cuts, Tied: given.Tied, Unfitted: waived, unbounded: len(t.Grid) > 0}
	b.Clinical = t.Threshold != 0 || len(t.Classes) > 2 || b.unbounded
	if !b.unbounded {
		b.Threshold = Threshold(t)
		b.Negative = slices.Index(b.Edges, b.Threshold) + 1
	}
	for i := range b.keys {
		b.keys[i] = math.MaxInt32
	}
	for i, edge := range b.Edges {
		b.keys[i] = KeyOf(edge)
	}
	if err := b.check(); err != nil {
		return nil, err
	}
	return b, nil
}

// Threshold returns the risk above which a target's records are predicted to be of class 1.
func Threshold(t *wire.Target) float32 {
	return cmp.Or(t.Threshold, 0.5)
}

// check writes each comparison so that NaN fails it.
func (b *Bins) check() error {
	for i, edge := range b.Edges {
		rises := i == 0 || edge > b.Edges[i-1]
		if b.unbounded && !(rises && math.Abs(float64(edge)) < math.MaxFloat32) {
			return fmt.Errorf("the edges of the bins must be finite and rise, and edge %d, which is %v, does not", i, edge)
		}
		if !b.unbounded && (!rises || !(edge < 1) || math.Signbit(float64(edge))) {
			return fmt.Errorf("the edges of the bins must rise, from 0 or more to less than 1, and edge %d, which is %v, does not", i, edge)
		}
	}
	if b.Negative == 0 && !b.unbounded {
		return fmt.Errorf("the class changes at a risk of %v, so that must be one of the edges of the bins", b.Threshold)
	}
	for bin, risk := range b.Risks {
		low, high := b.Range(bin)
		aboveLow := risk > low || (bin == 0 && math.Float32bits(risk) == 0)
		if !aboveLow || !(risk <= high) {
			return fmt.Errorf("the risk of bin %d is %v, which is outside that bin: it must be above %v and at most %v", bin, risk, low, high)
		}
	}
	if n := len(b.Cuts); n > 0 && (n != len(b.Edges) || !slices.IsSorted(b.Cuts) || b.Cuts[0] < -intmodel.MaxValue || b.Cuts[n-1] > intmodel.MaxValue) {
		return errors.New("there must be a cut for each edge, in order and below 2^53 in size")
	}
	if !rise(b.Tied, b.Len()) {
		return fmt.Errorf("the tied bins must be rising numbers from 0 to %d", b.Len()-1)
	}
	return nil
}

// rise reports whether the bins' numbers rise strictly, and stay below count.
func rise(bins []uint32, count int) bool {
	for i, bin := range bins {
		if bin >= uint32(count) || (i > 0 && bin <= bins[i-1]) {
			return false
		}
	}
	return true
}

// Len returns the number of bins, which is 0 if b is nil.
func (b *Bins) Len() int {
	if b == nil {
		return 0
	}
	return len(b.Risks)
}

// Range returns a bin's lower and upper edge.
func (b *Bins) Range(bin int) (low, high float32) {
	low, high = bounds(b.Edges, bin)
	if b.unbounded && bin == 0 {
		low = -math.MaxFloat32
	}
	if b.unbounded && bin == len(b.Edges) {
		high = math.MaxFloat32
	}
	return low, high
}

func bounds(edges []float32, bin int) (low, high float32) {
	low, high = 0, 1
	if bin > 0 {
		low = edges[bin-1]
	}
	if bin < len(edges) {
		high = edges[bin]
	}
	return low, high
}

// IsSingle reports whether a bin has room for at most one score: one integer, or without cuts one float32.
// Such a bin hides no order. The two outer bins never count.
func (b *Bins) IsSingle(bin int) bool {
	switch {
	case bin == 0 || bin == len(b.Edges):
		return false
	case len(b.Cuts) > 0:
		return b.Cuts[bin]-b.Cuts[bin-1] <= 1
	}
	return b.keys[bin]-1 == b.keys[bin-1]
}

// Class returns the class that a bin's records are predicted to have.
func (b *Bins) Class(bin int) int { return int(above(int32(bin), int32(b.Negative-1))) }

// Of returns a record's bin, from its risk and the class that the model gave it. Where the two
// disagree, the record moves to the nearest bin of that class, unless the threshold is clinical.
// NaN counts as the threshold. The search has no branch on the risk, so its time says nothing of the records.
func (b *Bins) Of(risk float32, class int) int {
	if risk != risk {
		risk = b.Threshold
	}
	key, bin := KeyOf(risk), int32(0)
	for step := int32(Max / 2); step > 0; step /= 2 {
		bin += step * above(key, b.keys[(bin+step-1)%Max])
	}
	if b.Clinical {
		return int(bin)
	}
	lowest, highest := class*b.Negative, b.Negative-1+class*(b.Len()-b.Negative)
	return min(max(int(bin), lowest), highest)
}

// KeyOf returns an integer that orders as x does. Both zeros get 0.
func KeyOf(x float32) int32 {
	bits := int32(math.Float32bits(x))
	size, sign := bits&math.MaxInt32, bits>>31
	return (size ^ sign) - sign
}

// above returns 1 if x > y, and else 0.
func above(x, y int32) int32 { return int32(uint64(int64(y)-int64(x)) >> 63) }

// placeholders returns the bins of a submission that waived its own. Every machine must get the same
// bits, so each product is rounded before it is added to anything.
func placeholders(t *wire.Target) *wire.Bins {
	count := int(t.Bins)
	if len(t.Grid) == 0 {
		return evenLogOdds(count, Threshold(t))
	}
	bins := new(wire.Bins)
	for bin := range count {
		// A number's bins are spaced as its grid is. A risk of an event may be on any scale, so half of its bins lie within ±1.
		at := float64(bin*(len(t.Grid)-1)) / float64(count-1)
		below := min(int(at), len(t.Grid)-2)
		low, high := float64(t.Grid[below]), float64(t.Grid[below+1])
		value := low + float64((at-float64(below))*(high-low))
		if t.Event != "" {
			x := float64(2*bin+1-count) / float64(count)
			value = x / (1 - math.Abs(x))
		}
		if bin > 0 {
			bins.Edges = append(bins.Edges, float32((float64(bins.Risks[bin-1])+value)/2))
		}
		bins.Risks = append(bins.Risks, float32(value))
	}
	return bins
}

// evenLogOdds returns bins that are equal in log odds, with five eighths of them below one half. With 64,
// the edges run from 0.00017 to 0.994.
// Every machine must get the same bits, so only multiplication and division are used.
func evenLogOdds(count int, threshold float32) *wire.Bins {
	edges, half := make([]float32, count-1), count*5/8-1
	ratio, odds := 1+16/float64(count), 1.0
	for distance := range count {
		if half-distance >= 0 {
			edges[half-distance] = float32(1 / (1 + odds))
		}
		if half+distance < len(edges) {
			edges[half+distance] = float32(odds / (1 + odds))
		}
		odds = float64(odds * ratio)
	}
	next, _ := slices.BinarySearch(edges, threshold)
	edges[min(next, len(edges)-1)] = threshold
	return Between(edges...)
}

// Between returns the bins that these edges make, each with the risk at its middle.
func Between(edges ...float32) *wire.Bins {
	bins := &wire.Bins{Edges: edges}
	for bin := range len(edges) + 1 {
		low, high := bounds(edges, bin)
		bins.Risks = append(bins.Risks, inside((float64(low)+float64(high))/2, low, high))
	}
	return bins
}

// inside returns the nearest risk that is above low and at most high.
func inside(risk float64, low, high float32) float32 {
	return min(max(float32(risk), math.Nextafter32(low, 1)), high)
}
