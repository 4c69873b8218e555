package records

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// tellingAUROC is where a classifier counts as telling two sets apart, and tellingColumnAUROC where a column counts as helping.
	tellingAUROC, tellingColumnAUROC = 0.7, 0.6
	// A part of a set stands out if it is this share of it, and so many times rarer in the other. Either set must be
	// large enough to hold fewestInPart such records, at that share, for luck not to explain it.
	tellingPart, rarerBy, fewestInPart = 0.15, 10, 25

	quantiles = 16
	// mostValues and mostCompared bound the work, and fewestCompared is the least that gives an answer.
	mostValues, mostCompared, fewestCompared = 1 << 21, 10_000, 20
)

// A Difference says how well a classifier tells one set's records from another's, by their features alone.
type Difference struct {
	// AUROC is on records that the classifier was not trained on: 0.5 is chance, and 1 is always.
	AUROC float64 `json:"auroc"`
	// Telling means that this is high, and by more than luck, or that one column marks a part of the first set as its own.
	Telling bool `json:"telling"`
	// Columns are those that tell the sets apart by themselves, the most telling first.
	Columns []string `json:"columns"`
}

// Distinguish trains a naive Bayes classifier to tell a from b, which share their features, on half of each,
// and tests it on the other half. It returns nil if either has too few records.
//
// It sees each value's quantile, whether that is missing, and whether it is a whole number. So it finds other
// units, ranges and rounding, and stand-ins for a test that is not run. It misses what only columns together show.
// Of large images and signals it sees only the mean, the least and the greatest value.
// If a has scales, it sees both sets as a model would, rounded to those.
func Distinguish(a, b *Set) *Difference {
	a, b = compared(a), compared(b)
	names := a.Schema.Features
	rows := [2][][]float32{rounded(a, a.Schema.Scales), rounded(b, a.Schema.Scales)}
	if min(len(rows[0]), len(rows[1])) < fewestCompared {
		return nil
	}
	total := [2][]float64{make([]float64, len(rows[0])/2), make([]float64, len(rows[1])/2)}
	// Luck is three standard errors of an AUROC under chance (Mann and Whitney). The luckiest of many columns goes further.
	standardError := math.Sqrt((1/float64(len(total[0])) + 1/float64(len(total[1]))) / 12)
	luck, columnLuck := 3*standardError, math.Sqrt(3*3+2*math.Log(float64(len(names))))*standardError

	d, byColumn := &Difference{Columns: []string{}}, map[string]float64{}
	for column, name := range names {
		evidence := evidenceOf(rows, column)
		byColumn[name] = auroc(evidence)
		marked := marksAPart(evidence)
		if marked || byColumn[name] >= max(tellingColumnAUROC, 0.5+columnLuck) {
			d.Columns = append(d.Columns, name)
		}
		d.Telling = d.Telling || marked
		for set := range total {
			for i, e := range evidence[set] {
				total[set][i] += e
			}
		}
	}
	slices.SortStableFunc(d.Columns, func(x, y string) int { return cmp.Compare(byColumn[y], byColumn[x]) })
	d.AUROC = auroc(total)
	if len(d.Columns) > 0 { // many columns that say nothing can drown one that says much
		d.AUROC = max(d.AUROC, byColumn[d.Columns[0]])
	}
	d.Telling = d.Telling || d.AUROC >= max(tellingAUROC, 0.5+luck)
	return d
}

// marksAPart reports whether many records of the first set have values that the second hardly has. A model reads
// a hospital's result from those alone, though even two fifths of its records make no telling AUROC.
func marksAPart(evidence [2][]float64) bool {
	var shares [2]float64
	for set, all := range evidence {
		for _, e := range all {
			if e >= math.Log(rarerBy) {
				shares[set] += 1 / float64(len(all))
			}
		}
	}
	fewest := min(len(evidence[0]), len(evidence[1]))
	return shares[0] >= max(tellingPart, rarerBy*shares[1]) && shares[0]*float64(fewest) >= fewestInPart
}

// compared returns a copy of all that is held against a sample: some of its rows, from all through it.
func compared(s *Set) *Set {
	if s.Stored != nil {
		s = s.Stored.summary
	}
	part := &Set{Schema: Schema{Features: s.Schema.Features, Scales: s.Schema.Scales}}
	n := min(s.Len(), mostCompared, mostValues/len(s.Schema.Features))
	for i := range n {
		part.Features = append(part.Features, s.Row(i*s.Len()/n)...)
	}
	return part
}

// rounded returns the rows of a set that it may change.
func rounded(s *Set, scales []*wire.Scale) [][]float32 {
	for i := 0; len(scales) == len(s.Schema.Features) && i < len(s.Features); i++ {
		if own := scales[i%len(scales)]; own != nil {
			if n, inside := scale.Round(own, s.Features[i]); inside {
				s.Features[i] = float32(scale.Value(own, n))
			}
		}
	}
	return slices.Collect(slices.Chunk(s.Features, len(s.Schema.Features)))
}

// evidenceOf learns one column from the even rows, and returns each odd row's log-odds of being in the first set.
func evidenceOf(rows [2][][]float32, column int) (evidence [2][]float64) {
	var values []float32
	for _, set := range rows {
		for i := 0; i < len(set); i += 2 {
			values = append(values, set[i][column])
		}
	}
	slices.Sort(values)
	edges := make([]float32, quantiles-1)
	for i := range edges {
		edges[i] = values[(i+1)*len(values)/quantiles]
	}
	const missing = 4 * quantiles
	kindOf := func(value float32) int {
		if math.IsNaN(float64(value)) {
			return missing
		}
		quantile, onEdge := slices.BinarySearch(edges, value)
		kind := 4 * quantile
		if onEdge {
			kind++
		}
		if float64(value) == math.Trunc(float64(value)) {
			kind += 2
		}
		return kind
	}

	var shares [2][missing + 1]float64
	for s, set := range rows {
		for i := 0; i < len(set); i += 2 {
			shares[s][kindOf(set[i][column])] += 2 / float64(len(set))
		}
	}
	unseen := 1 / float64(min(len(rows[0]), len(rows[1])))
	var odds [missing + 1]float64
	for kind := range odds {
		odds[kind] = math.Log((shares[0][kind] + unseen) / (shares[1][kind] + unseen))
	}
	for s, set := range rows {
		evidence[s] = make([]float64, len(set)/2)
		for i := range evidence[s] {
			evidence[s][i] = odds[kindOf(set[2*i+1][column])]
		}
	}
	return evidence
}

// auroc is the chance that a score of the first set is above one of the second, with ties counting half.
func auroc(scores [2][]float64) float64 {
	// One column's scores take only a few values, so only those are sorted.
	counts := map[float64]*[2]int{}
	for set, all := range scores {
		for _, score := range all {
			lists.Entry(&counts, score)[set]++
		}
	}
	below, twiceAbove := 0, 0
	for _, score := range slices.Sorted(maps.Keys(counts)) {
		n := counts[score]
		twiceAbove += n[0] * (2*below + n[1])
		below += n[1]
	}
	return float64(twiceAbove) / 2 / float64(len(scores[0])*len(scores[1]))
}
