package metrics

import "slices"

// Curves are what a histogram says at each threshold. A record is flagged if its risk is above the threshold.
// A curve that needs a class which has no records is empty.
type Curves struct {
	// ROC runs from (0, 0) to (1, 1), and PrecisionRecall by rising recall. Both pass over empty bins.
	ROC             []ROCPoint       `json:"roc"`
	PrecisionRecall []PrecisionPoint `json:"precision_recall"`
	// Calibration has a point for each tenth of the range of risk that holds records, rising.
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
func CurvesOf(histogram [][]uint64) *Curves {
	if !isHistogram(histogram) {
		return nil
	}
	t := tableOf(histogram)
	negatives, positives := t.rows[0], t.rows[1]
	c := &Curves{ROC: []ROCPoint{}, PrecisionRecall: []PrecisionPoint{}, Calibration: calibration(t), NetBenefit: []BenefitPoint{}}
	if negatives*positives > 0 {
		c.ROC = append(c.ROC, ROCPoint{Threshold: 1})
	}
	var alarms, found float64 // false and true positives
	for bin, count := range slices.Backward(t.columns) {
		alarms, found = alarms+t.cells[0][bin], found+t.cells[1][bin]
		threshold := float64(bin) / float64(len(t.columns))
		if count > 0 && negatives*positives > 0 {
			c.ROC = append(c.ROC, ROCPoint{threshold, alarms / negatives, found / positives})
		}
		if count > 0 && positives > 0 {
			c.PrecisionRecall = append(c.PrecisionRecall, PrecisionPoint{threshold, found / positives, found / (found + alarms)})
		}
		if odds := threshold / (1 - threshold); t.total > 0 {
			c.NetBenefit = append(c.NetBenefit, BenefitPoint{threshold, (found - odds*alarms) / t.total, (positives - odds*negatives) / t.total})
		}
	}
	slices.Reverse(c.NetBenefit)
	return c
}

func calibration(t *table) []CalibrationPoint {
	points := []CalibrationPoint{}
	for _, b := range t.bands() {
		if b.records > 0 {
			points = append(points, CalibrationPoint{b.expected / b.records, b.positives / b.records, wilson(b.positives, b.records), uint64(b.records)})
		}
	}
	return points
}
