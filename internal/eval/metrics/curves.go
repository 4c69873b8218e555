package metrics

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
)

// mostBenefitNoise is how far noise in the false positives may move a point of the decision curve, as a share
// of the prevalence, which is the greatest net benefit. A point that it could move further is left out.
const mostBenefitNoise = 0.2

// Curves are what a histogram says at each threshold. A record is flagged if its risk is above the threshold.
// A curve that needs a class which has no records is empty, and a point that noise could put far off is left out.
type Curves struct {
	// ROC runs from (0, 0) to (1, 1), and PrecisionRecall by rising recall. Both pass over empty bins.
	ROC             []ROCPoint       `json:"roc"`
	PrecisionRecall []PrecisionPoint `json:"precision_recall"`
	// Reach is the top of the range of risk that matters. On a rare outcome it is far below 1.
	Reach float64 `json:"reach"`
	// Calibration has a point for each tenth of that range which holds records, rising. The last takes any higher risks too.
	Calibration []CalibrationPoint `json:"calibration"`
	// NetBenefit is the decision curve of Vickers and Elkin, by rising threshold. Treating nobody is worth 0.
	NetBenefit []BenefitPoint `json:"net_benefit"`
}

// ROCPoint is a point on the receiver operating characteristic.
type ROCPoint struct {
	Threshold         float64 `json:"threshold"`
	FalsePositiveRate float64 `json:"false_positive_rate"`
	TruePositiveRate  float64 `json:"true_positive_rate"`
}

// PrecisionPoint is a point on the precision-recall curve.
type PrecisionPoint struct {
	Threshold float64 `json:"threshold"`
	Recall    float64 `json:"recall"`
	Precision float64 `json:"precision"`
}

// CalibrationPoint sets the mean risk of some records against how many of them were positive.
type CalibrationPoint struct {
	Predicted float64  `json:"predicted"`
	Observed  float64  `json:"observed"`
	Interval  Interval `json:"interval"` // of Observed
	Records   uint64   `json:"records"`
}

// BenefitPoint is the true positives for each record, less the false ones weighted by the threshold's odds.
type BenefitPoint struct {
	Threshold float64 `json:"threshold"`
	Model     float64 `json:"model"`
	TreatAll  float64 `json:"treat_all"`
}

// CurvesOf returns the curves of a histogram, or nil if there is none.
func CurvesOf(histogram [][]uint64, bins *binning.Bins) *Curves {
	if !isHistogram(histogram, bins) || bins.Unfitted {
		return nil
	}
	return curvesOf(tableOf(histogram, bins))
}

// curvesOf keeps each rate in its range, and keeps it from falling as more records are flagged. Only noise calls for either.
func curvesOf(t *table) *Curves {
	negatives, positives := t.inRow(0), t.inRow(1)
	area, slope := auroc(t)
	if t.noise.variance > 0 && (math.IsNaN(area) || t.noiseVariance(slope) > square(MostNoise)) {
		negatives, positives = math.NaN(), math.NaN()
	}
	c := &Curves{ROC: []ROCPoint{}, PrecisionRecall: []PrecisionPoint{}, Reach: reach(t), NetBenefit: []BenefitPoint{}}
	c.Calibration = calibration(t, c.Reach)
	if negatives*positives > 0 {
		c.ROC = append(c.ROC, ROCPoint{Threshold: 1})
	}
	var alarms, found float64 // false and true positives
	var alarmRate, recall float64
	for bin, count := range slices.Backward(t.columns) {
		alarms, found = alarms+t.cells[0][bin], found+t.cells[1][bin]
		alarmRate, recall = clip(alarms/negatives, alarmRate), clip(found/positives, recall)
		edge, _ := t.bins.Range(bin)
		threshold, empty := float64(edge), count == 0 && t.noise.variance == 0
		if !empty && negatives*positives > 0 {
			c.ROC = append(c.ROC, ROCPoint{threshold, alarmRate, recall})
		}
		draws := float64(len(t.columns) - bin)
		if precision := t.shareOf(found, found+alarms, draws, 2*draws); !empty && positives > 0 && !math.IsNaN(precision) {
			c.PrecisionRecall = append(c.PrecisionRecall, PrecisionPoint{threshold, recall, precision})
		}
		// The odds multiply the noise in the false positives, so near a risk of 1 the curve would show nothing else.
		odds := threshold / (1 - threshold)
		noise := odds * z * math.Sqrt(t.noise.variance*float64(len(t.columns)-bin))
		if t.total > 0 && (t.noise.variance == 0 || !math.IsNaN(t.inRow(1))) && noise <= mostBenefitNoise*max(t.rows[1], 0) {
			benefit := min(found, t.rows[1]) - odds*max(alarms, 0)
			c.NetBenefit = append(c.NetBenefit, BenefitPoint{threshold, benefit / t.total, (t.rows[1] - odds*t.rows[0]) / t.total})
		}
	}
	slices.Reverse(c.NetBenefit)
	return c
}

// reach returns the least of 1, 0.5, 0.2, 0.1 and so on, down to 0.001, that is above the risks of
// 99% of the records and 90% of the positive ones, and well above a clinical threshold.
func reach(t *table) float64 {
	var records, positives, highest float64
	for bin, count := range slices.Backward(t.columns) {
		records, positives, highest = records+count, positives+t.cells[1][bin], t.risk(bin)
		if 100*records > t.total || 10*positives > t.rows[1] {
			break
		}
	}
	if t.bins.Clinical {
		highest = max(highest, 1.5*float64(t.bins.Threshold))
	}
	for _, top := range []float64{0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5} {
		if top > highest {
			return top
		}
	}
	return 1
}

func calibration(t *table, reach float64) []CalibrationPoint {
	points := []CalibrationPoint{}
	for _, b := range t.bands(reach) {
		observed := t.shareOf(b.positives, b.records, b.bins, 2*b.bins)
		if math.IsNaN(observed) {
			continue
		}
		sampled := wilson(observed*b.records, b.records)
		if t.noise.variance > 0 {
			noise := z * math.Sqrt(t.noise.variance*b.bins*(observed*observed+(1-observed)*(1-observed))) / b.records
			if !t.method.IsLinear {
				noise *= nearLimit(noise/z, MostNoise)
			}
			sampled = Interval{clip(observed-math.Hypot(observed-sampled[0], noise), 0), clip(observed+math.Hypot(sampled[1]-observed, noise), 0)}
		}
		points = append(points, CalibrationPoint{clip(b.expected/b.records, 0), observed, sampled, uint64(b.records)})
	}
	return points
}
