// Package binning says into which bins of predicted risk a submission's records are counted.
//
// No one set of bins suits every model: on a rare outcome, most risks can lie under 0.01. So each
// submission brings its own. A team makes them with [Choose] and signs them. Everyone else reads
// them with [New], which refuses bins that could misstate a score, and gives the standard bins
// to a submission that brings none. docs/metrics.md says how much bins can hide.
package binning

import (
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Max is the greatest number of bins.
const Max = 64

// Bins divide the risks from 0 to 1. Bin b holds those above Edges[b−1], up to and including Edges[b].
// They are immutable, and only [New] makes them.
type Bins struct {
	Edges []float32 `json:"edges"`
	// Risks has the risk that stands for each bin's records, in the Brier score and in calibration.
	Risks []float32 `json:"risks"`
	// Tied lists the bins whose records all have one risk, as in a leaf of a tree.
	// Average precision interpolates within the others.
	Tied []uint32 `json:"tied,omitempty"`
	// Threshold is the edge above which a record is predicted to be of class 1.
	Threshold float32 `json:"threshold"`
	// Negative is the number of bins below the threshold.
	Negative int `json:"-"`
	// Clinical means that the organiser set the threshold, so the risk alone decides a record's class.
	// Otherwise the threshold is one half, and a model's own label decides.
	Clinical bool `json:"-"`

	keys [Max]int32 // the edges' bits, which order as the edges do, padded with the greatest integer
}

// New checks the bins that a submission brings to a challenge. If it brings none, it gets the
// standard ones. The result is nil for a challenge with no histogram. Errors are for the team.
func New(spec *wire.ChallengeSpec, given *wire.Bins) (*Bins, error) {
	count := int(spec.Bins)
	switch {
	case count == 0 && given == nil:
		return nil, nil
	case count == 0:
		return nil, fmt.Errorf("%s has no histogram of risk; send no bins", spec.Name)
	case count < 2 || count > Max:
		return nil, fmt.Errorf("a histogram has 2 to %d bins, not %d", Max, count)
	case given == nil:
		given = standard(count, Threshold(spec))
	}
	if len(given.Edges) != count-1 || len(given.Risks) != count {
		return nil, fmt.Errorf("%s has %d bins, so give %d edges and %d risks, not %d and %d",
			spec.Name, count, count-1, count, len(given.Edges), len(given.Risks))
	}
	b := &Bins{Edges: given.Edges, Risks: given.Risks, Tied: given.Tied, Threshold: Threshold(spec), Clinical: spec.Threshold != 0}
	b.Negative = slices.Index(b.Edges, b.Threshold) + 1
	for i := range b.keys {
		b.keys[i] = math.MaxInt32
	}
	for i, edge := range b.Edges {
		b.keys[i] = int32(math.Float32bits(edge))
	}
	if err := b.check(); err != nil {
		return nil, err
	}
	return b, nil
}

// Threshold returns the risk above which a challenge's records are predicted to be of class 1.
func Threshold(spec *wire.ChallengeSpec) float32 {
	if spec.Threshold == 0 {
		return 0.5
	}
	return spec.Threshold
}

// check writes each comparison so that NaN fails it.
func (b *Bins) check() error {
	for i, edge := range b.Edges {
		rises := i == 0 || edge > b.Edges[i-1]
		if !rises || !(edge < 1) || math.Signbit(float64(edge)) {
			return fmt.Errorf("the edges of the bins must rise, from 0 or more to less than 1, and edge %d, which is %v, does not", i, edge)
		}
	}
	if b.Negative == 0 {
		return fmt.Errorf("the class changes at a risk of %v, so that must be one of the edges of the bins", b.Threshold)
	}
	for bin, risk := range b.Risks {
		low, high := b.Range(bin)
		aboveLow := risk > low || (bin == 0 && math.Float32bits(risk) == 0)
		if !aboveLow || !(risk <= high) {
			return fmt.Errorf("the risk of bin %d is %v, which is outside that bin: it must be above %v and at most %v", bin, risk, low, high)
		}
	}
	for i, bin := range b.Tied {
		if bin >= uint32(b.Len()) || (i > 0 && bin <= b.Tied[i-1]) {
			return fmt.Errorf("the tied bins must be rising numbers from 0 to %d", b.Len()-1)
		}
	}
	return nil
}

// Len returns the number of bins, which is 0 if b is nil.
func (b *Bins) Len() int {
	if b == nil {
		return 0
	}
	return len(b.Risks)
}

// Range returns a bin's lower and upper edge.
func (b *Bins) Range(bin int) (low, high float32) { return bounds(b.Edges, bin) }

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

// IsTied reports whether a bin's records all have one risk, by the team's word.
func (b *Bins) IsTied(bin int) bool {
	_, found := slices.BinarySearch(b.Tied, uint32(bin))
	return found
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
	key, bin := max(int32(math.Float32bits(risk)), 0), int32(0) // a negative risk has negative bits
	for step := int32(Max / 2); step > 0; step /= 2 {
		bin += step * above(key, b.keys[(bin+step-1)%Max])
	}
	if b.Clinical {
		return int(bin)
	}
	lowest, highest := class*b.Negative, b.Negative-1+class*(b.Len()-b.Negative)
	return min(max(int(bin), lowest), highest)
}

// above returns 1 if x > y, and else 0. Neither is negative.
func above(x, y int32) int32 { return int32(uint32(y-x) >> 31) }

// standard returns bins that are equal in log odds, with five eighths of them below one half. With 64,
// the edges run from 0.00017 to 0.994. They suit any model whose risks are roughly calibrated.
// Every machine must get the same bits, so only multiplication and division are used.
func standard(count int, threshold float32) *wire.Bins {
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
