package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
)

// A Difference is one figure of two models on the same records.
type Difference struct {
	Metric string  `json:"metric"`
	First  float64 `json:"first"`
	Second float64 `json:"second"`
	// Difference is the first less the second. Its interval allows for their being paired, and includes any noise.
	Difference float64  `json:"difference"`
	Interval   Interval `json:"interval"`
}

// Title returns that of its metric.
func (d Difference) Title() string { return Find(d.Metric).Title }

// A Comparison is what the table of a pair of models shows.
type Comparison struct {
	Differences []Difference `json:"differences"`
	// LeftOut names the figures that have no records, or too few beside the noise.
	LeftOut []string `json:"left_out,omitempty"`
}

// pairedClarity is by how many deviations of their noise a figure's records must stand above none. Nearer to that, a ratio is far from normal.
const pairedClarity = 10

// Compare reads the table of a pair. It uses only the bins that a pair can fill, so the noise of the others is left out.
func (c Counts) Compare() *Comparison {
	var (
		classes  [2]outcomes
		variance float64
	)
	for truth := range classes {
		for bin := range binning.PairBins {
			count := float64(c.Histogram[truth][bin])
			if c.Signed != nil {
				count, variance = float64(c.Signed.Histogram[truth][bin]), square(c.Signed.Sigma)
			}
			classes[truth][bin^(3*(1-truth))] = count // in class 0, a model is right if it gives 0
		}
	}
	var all outcomes
	for i := range all {
		all[i] = classes[0][i] + classes[1][i]
	}
	specificity, sensitivity := classes[0].paired(variance), classes[1].paired(variance)
	comparison := &Comparison{Differences: []Difference{}}
	comparison.add("accuracy", all.paired(2*variance))
	comparison.add("balanced_accuracy", sensitivity, specificity)
	comparison.add("sensitivity", sensitivity)
	comparison.add("specificity", specificity)
	return comparison
}

// outcomes counts the records on which neither model is right, only the second, only the first, and both.
type outcomes [binning.PairBins]float64

// shares are those of some records on which each model is right. Their difference has an interval about a centre.
type shares struct{ first, second, centre, variance float64 }

// paired takes the variance of each count's noise, and returns nil if there are too few records. It is Bonett and Price's (2012)
// interval, which adds a record to each kind of disagreement, with the noise's variance by the delta method.
func (o outcomes) paired(noise float64) *shares {
	records := o[0] + o[1] + o[2] + o[3]
	if !(records > pairedClarity*math.Sqrt(4*noise)) {
		return nil
	}
	padded := records + 2
	centre := (o[2] - o[1]) / padded
	// Noise can hide disagreements. Those that their difference shows are certain.
	disagreeing := (max(o[1]+o[2], math.Abs(o[2]-o[1])) + 2) / padded
	ofNoise := float64(noise*(2+float64(4*square(centre)))) / square(records)
	return &shares{(o[2] + o[3]) / records, (o[1] + o[3]) / records, centre, max(disagreeing-square(centre), 0)/padded + ofNoise}
}

// add takes the mean of some shares, of different records.
func (c *Comparison) add(name string, parts ...*shares) {
	var mean shares
	n := float64(len(parts))
	for _, p := range parts {
		if p == nil {
			c.LeftOut = append(c.LeftOut, name)
			return
		}
		mean = shares{mean.first + p.first/n, mean.second + p.second/n, mean.centre + p.centre/n, mean.variance + p.variance/(n*n)}
	}
	difference, reach := clip(mean.first-mean.second, -1), float64(z*math.Sqrt(mean.variance))
	ends := Interval{min(clip(mean.centre-reach, -1), difference), max(clip(mean.centre+reach, -1), difference)}
	c.Differences = append(c.Differences, Difference{name, clip(mean.first, 0), clip(mean.second, 0), difference, ends})
}
