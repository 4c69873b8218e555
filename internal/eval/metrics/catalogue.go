package metrics

import (
	"math"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Metric describes one figure.
type Metric struct {
	Name    string `json:"name"` // in JSON, in CSV and in a challenge's rank_by
	Title   string `json:"title"`
	Meaning string `json:"meaning"`
	// Ranks means that a board can be ranked by it. The others are won by a model that ignores the patient.
	Ranks         bool `json:"ranks"`
	LowerIsBetter bool `json:"lower_is_better"`
	// HasUnit means that it is in the unit of the number that is predicted, or of a loss, and so has no greatest value. For most others that is 1.
	HasUnit bool `json:"has_unit"`
	// IsNew means that a score of version 1 lacks it, though later ones in the same challenge have it.
	IsNew bool `json:"-"`

	// hasCorners means that its slopes jump, as the operating point passes from one bin to the next.
	hasCorners bool

	least     float64 // its least possible value
	rooted    bool    // its formula gives its square
	unbounded bool    // it has no greatest value, though it has no unit
	mostNoise float64 // if it is not [MostNoise]
	source    source
	askedBy   func(*wire.Target) bool // nil if every target has it
	formula   formula
	enclose   enclosure                    // nil if bins hide nothing of it, or nothing bounds that
	pair      func(*table) (pairing, bool) // if it is a concordance
	field     func(*Metrics) **float64
}

// source is the counts that a metric is computed from. Those from riskHistogram to clippedTable have bins.
type source int

const (
	anyMatrix source = iota
	binaryMatrix
	riskHistogram
	survivalTable
	numberTable
	clippedTable
	regionSums
)

func (s source) isIn(t target.Table) bool {
	switch s {
	case anyMatrix:
		return t.HasClasses() && !t.AgainstRest
	case binaryMatrix:
		return anyMatrix.isIn(t) && t.Rows == 2
	case riskHistogram:
		return t.Kind == target.Risk
	case survivalTable:
		return t.Kind == target.Survival
	case regionSums:
		return t.Kind == target.Region
	}
	return t.Kind == target.Number && t.Clipped == (s == clippedTable)
}

func (m Metric) isAskedBy(t *wire.Target) bool { return m.askedBy == nil || m.askedBy(t) }

func (m Metric) isIn(t target.Table) bool {
	if m.isOverClasses(t.Target) {
		return t.Kind == target.Class
	}
	return m.source.isIn(t) && m.isAskedBy(t.Target)
}

// isOverClasses reports whether the metric is a target's loss over more than two classes, which goes with its confusion matrix.
func (m Metric) isOverClasses(t *wire.Target) bool {
	return target.HasLossOverClasses(t) && loss.Of(t)[0].Figure == m.Name
}

// plain returns the metric's name without [target.ClippedPrefix]. A clipped error has the formula and the interval of the plain one.
func (m Metric) plain() string { return strings.TrimPrefix(m.Name, target.ClippedPrefix) }

// Applies reports whether any of these tables has this metric.
func (m Metric) Applies(tables ...target.Table) bool {
	return slices.ContainsFunc(tables, m.isIn)
}

// TitleIn returns the title of the figure of a whole score with these tables, which says if it is a mean.
func (m Metric) TitleIn(tables []target.Table) string {
	if m.isMeanIn(tables) && m.plain() != "mean_error" {
		return "mean " + m.Title
	}
	return m.Title
}

func (m Metric) isMeanIn(tables []target.Table) bool {
	first := slices.IndexFunc(tables, m.isIn)
	return first >= 0 && m.Applies(tables[first+1:]...)
}

// finish turns what the formula gives into the figure.
func (m Metric) finish(value float64) float64 {
	if m.rooted {
		return root(value)
	}
	return m.clip(value)
}

func (m Metric) clip(value float64) float64 {
	if m.HasUnit || m.unbounded {
		return min(max(value, m.least), math.MaxFloat32)
	}
	return clip(value, m.least)
}

// All lists the metrics, in the order in which to show them.
var All = []Metric{
	{
		Name: "accuracy", Title: "accuracy", Ranks: true,
		Meaning: "The share of records that were given the right class.",
		formula: accuracy, field: func(m *Metrics) **float64 { return &m.Accuracy },
	}, {
		Name: "balanced_accuracy", Title: "balanced accuracy", Ranks: true,
		Meaning: "The mean sensitivity of the classes that have records, so that a rare class counts as much as a common one.",
		formula: balancedAccuracy, field: func(m *Metrics) **float64 { return &m.BalancedAccuracy },
	}, {
		Name: "macro_f1", Title: "macro F1", Ranks: true,
		Meaning: "The mean F1 of the classes that have records or were predicted.",
		formula: macroF1, field: func(m *Metrics) **float64 { return &m.MacroF1 },
	}, {
		Name: "mcc", Title: "MCC", Ranks: true, least: -1,
		Meaning: "Matthews' correlation between the predicted and the true class: 0 is chance and 1 is perfect.",
		formula: mcc, field: func(m *Metrics) **float64 { return &m.MCC },
	}, {
		Name: "kappa", Title: "kappa", Ranks: true, least: -1,
		Meaning: "Cohen's agreement with the true class beyond chance: 0 is chance and 1 is perfect.",
		formula: kappa, field: func(m *Metrics) **float64 { return &m.Kappa },
	}, {
		Name: "quadratic_kappa", Title: "quadratic kappa", Ranks: true, least: -1, askedBy: (*wire.Target).GetOrdered,
		Meaning: "Cohen's kappa for grades, in which a miss counts as the square of its distance: 0 is chance and 1 is perfect.",
		formula: quadraticKappa, field: func(m *Metrics) **float64 { return &m.QuadraticKappa },
	}, {
		Name: "cost", Title: "cost", Ranks: true, LowerIsBetter: true, HasUnit: true, askedBy: hasRule(wire.Loss_RULE_COST),
		Meaning: "The mean over the records of what the challenge charges for their true and their predicted class. Lower is better.",
		formula: meanOfRule, field: func(m *Metrics) **float64 { return &m.Cost },
	}, {
		Name: "sensitivity", Title: "sensitivity", source: binaryMatrix,
		Meaning: "Of the patients with the condition, the share that the model finds.",
		formula: recall(1), field: func(m *Metrics) **float64 { return &m.Sensitivity },
	}, {
		Name: "specificity", Title: "specificity", source: binaryMatrix,
		Meaning: "Of the patients without the condition, the share that the model clears.",
		formula: recall(0), field: func(m *Metrics) **float64 { return &m.Specificity },
	}, {
		Name: "ppv", Title: "PPV", source: binaryMatrix,
		Meaning: "Positive predictive value: of the patients whom the model flags, the share who have the condition.",
		formula: precision(1), field: func(m *Metrics) **float64 { return &m.PPV },
	}, {
		Name: "npv", Title: "NPV", source: binaryMatrix,
		Meaning: "Negative predictive value: of the patients whom the model clears, the share who are free of the condition.",
		formula: precision(0), field: func(m *Metrics) **float64 { return &m.NPV },
	}, {
		Name: "f1", Title: "F1", Ranks: true, source: binaryMatrix,
		Meaning: "The harmonic mean of sensitivity and positive predictive value.",
		formula: f1(1), field: func(m *Metrics) **float64 { return &m.F1 },
	}, {
		Name: "auroc", Title: "AUROC", Ranks: true, source: riskHistogram,
		Meaning: "The chance that a patient with the condition gets a higher risk than one without: 0.5 is chance.",
		formula: auroc, pair: byLabel, enclose: encloseConcordance(byLabel), field: func(m *Metrics) **float64 { return &m.AUROC },
	}, {
		Name: "partial_auroc", Title: "partial AUROC", Ranks: true, source: riskHistogram, askedBy: hasSpecificity,
		Meaning: "The area under the ROC curve from the challenge's specificity up, scaled so that 0.5 is chance and 1 is perfect.",
		formula: partialAUROC, hasCorners: true, field: func(m *Metrics) **float64 { return &m.PartialAUROC },
	}, {
		Name: "sensitivity_at_specificity", Title: "sensitivity at the set specificity", Ranks: true, source: riskHistogram, askedBy: hasSpecificity,
		Meaning: "The share of patients with the condition who are found, at the risk where the model has the challenge's specificity.",
		formula: sensitivityAtSpecificity, hasCorners: true, field: func(m *Metrics) **float64 { return &m.SensitivityAtSpecificity },
	}, {
		Name: "average_precision", Title: "average precision", Ranks: true, source: riskHistogram,
		Meaning: "The area under the precision-recall curve: chance is the share of patients with the condition.",
		formula: averagePrecision, enclose: enclosePrecision, field: func(m *Metrics) **float64 { return &m.AveragePrecision },
	}, {
		Name: "brier", Title: "Brier score", Ranks: true, LowerIsBetter: true, source: riskHistogram,
		Meaning: "The mean squared gap between the predicted risk and the outcome. Lower is better.",
		formula: meanLoss(square), enclose: encloseLoss(square), field: func(m *Metrics) **float64 { return &m.Brier },
	}, {
		Name: "log_loss", Title: "log loss", Ranks: true, LowerIsBetter: true, HasUnit: true, source: riskHistogram, askedBy: hasRule(wire.Loss_RULE_LOG_LOSS),
		Meaning: "The mean negative logarithm of the probability given to the true class, clipped and weighted as the challenge says. Lower is better.",
		formula: meanOfRule, enclose: encloseLogLoss, field: func(m *Metrics) **float64 { return &m.LogLoss },
	}, {
		Name: "calibration_slope", Title: "calibration slope", IsNew: true, least: -math.MaxFloat32, unbounded: true, source: riskHistogram,
		Meaning: "The slope of the outcome's log odds on those that were predicted. 1 is ideal, and below 1 the risks are too extreme.",
		formula: calibrationSlope, field: func(m *Metrics) **float64 { return &m.CalibrationSlope },
	}, {
		Name: "calibration_error", Title: "calibration error", LowerIsBetter: true, source: riskHistogram,
		Meaning: "The mean gap between the predicted risk and the observed rate. Lower is better, and few records inflate it.",
		formula: calibrationError, field: func(m *Metrics) **float64 { return &m.CalibrationError },
	}, {
		Name: "c_index", Title: "C-index", Ranks: true, source: survivalTable,
		Meaning: "Harrell's concordance, on the challenge's grid of times: of two patients, the chance that the one who has the event first gets the higher risk. 0.5 is chance.",
		formula: cIndex, pair: byTime, enclose: encloseConcordance(byTime), field: func(m *Metrics) **float64 { return &m.CIndex },
	}, {
		Name: "mae", Title: "MAE", Ranks: true, LowerIsBetter: true, HasUnit: true, source: numberTable,
		Meaning: "Mean absolute error: how far the prediction is from the truth, on average. Lower is better.",
		formula: meanLoss(math.Abs), enclose: encloseLoss(math.Abs), field: func(m *Metrics) **float64 { return &m.MAE },
	}, {
		Name: "rmse", Title: "RMSE", Ranks: true, LowerIsBetter: true, HasUnit: true, rooted: true, source: numberTable,
		Meaning: "Root mean squared error, in which the largest misses count the most. Lower is better.",
		formula: meanLoss(square), enclose: encloseLoss(square), field: func(m *Metrics) **float64 { return &m.RMSE },
	}, {
		Name: "r2", Title: "R²", Ranks: true, least: -math.MaxFloat32, source: numberTable,
		Meaning: "The share of the truth's variance that the model explains: 0 is no better than the mean, and 1 is perfect.",
		formula: rSquared, enclose: encloseR2, field: func(m *Metrics) **float64 { return &m.R2 },
	}, {
		Name: "mean_error", Title: "mean error", HasUnit: true, least: -math.MaxFloat32, source: numberTable,
		Meaning: "The prediction less the truth, on average. Above 0, the model predicts too much.",
		formula: meanLoss(signed), enclose: encloseLoss(signed), field: func(m *Metrics) **float64 { return &m.MeanError },
	}, {
		Name: "clipped_mae", Title: "clipped MAE", Ranks: true, LowerIsBetter: true, HasUnit: true, source: clippedTable,
		Meaning: "Mean absolute error" + onceClipped + " Lower is better.",
		formula: meanLoss(math.Abs), enclose: encloseLoss(math.Abs), field: func(m *Metrics) **float64 { return &m.ClippedMAE },
	}, {
		Name: "clipped_rmse", Title: "clipped RMSE", Ranks: true, LowerIsBetter: true, HasUnit: true, rooted: true, source: clippedTable,
		Meaning: "Root mean squared error" + onceClipped + " Lower is better.",
		formula: meanLoss(square), enclose: encloseLoss(square), field: func(m *Metrics) **float64 { return &m.ClippedRMSE },
	}, {
		Name: "clipped_r2", Title: "clipped R²", Ranks: true, least: -math.MaxFloat32, source: clippedTable,
		Meaning: "The share of the truth's variance that the model explains" + onceClipped,
		formula: rSquared, enclose: encloseR2, field: func(m *Metrics) **float64 { return &m.ClippedR2 },
	}, {
		Name: "clipped_mean_error", Title: "clipped mean error", HasUnit: true, least: -math.MaxFloat32, source: clippedTable,
		Meaning: "The prediction less the truth, on average" + onceClipped,
		formula: meanLoss(signed), enclose: encloseLoss(signed), field: func(m *Metrics) **float64 { return &m.ClippedMeanError },
	}, {
		Name: "dice", Title: "Dice", Ranks: true, source: regionSums,
		Meaning: "The overlap of the drawn region and the true one, as a mean over the patients: 0 is none and 1 is perfect.",
		formula: fromSums, field: func(m *Metrics) **float64 { return &m.Dice },
	}, {
		Name: "surface_dice", Title: "surface Dice", Ranks: true, source: regionSums, askedBy: hasTolerances,
		Meaning: "The share of the drawn and the true surface that is within the challenge's tolerance of the other, as a mean over the patients.",
		formula: fromSums, field: func(m *Metrics) **float64 { return &m.SurfaceDice },
	}, {
		Name: "hd95", Title: "HD95", Ranks: true, LowerIsBetter: true, HasUnit: true, source: regionSums, askedBy: hasCap,
		Meaning: "The distance within which 95% of each surface lies from the other, capped as the challenge says, as a mean over the patients. Lower is better.",
		formula: fromSums, field: func(m *Metrics) **float64 { return &m.HD95 },
	},
}

const onceClipped = ", once each error is clipped, so that a rare wild prediction counts for less."
