package metrics

// Metric describes one figure.
type Metric struct {
	Name    string `json:"name"` // in JSON, in CSV and in a challenge's rank_by
	Title   string `json:"title"`
	Meaning string `json:"meaning"`
	// Ranks means that a board can be ranked by it. The others are won by a model that ignores the patient.
	Ranks         bool `json:"ranks"`
	LowerIsBetter bool `json:"lower_is_better"`

	least   float64 // its least possible value; the greatest is 1
	source  source
	formula formula
	field   func(*Metrics) **float64
}

// source is the counts that a metric is computed from.
type source int

const (
	anyMatrix source = iota
	binaryMatrix
	riskHistogram
)

// Applies reports whether a challenge with so many classes and bins has this metric.
func (m Metric) Applies(classes, bins int) bool {
	return m.source == anyMatrix || classes == 2 && (m.source == binaryMatrix || bins > 0)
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
		formula: auroc, field: func(m *Metrics) **float64 { return &m.AUROC },
	}, {
		Name: "average_precision", Title: "average precision", Ranks: true, source: riskHistogram,
		Meaning: "The area under the precision-recall curve: chance is the share of patients with the condition.",
		formula: averagePrecision, field: func(m *Metrics) **float64 { return &m.AveragePrecision },
	}, {
		Name: "brier", Title: "Brier score", Ranks: true, LowerIsBetter: true, source: riskHistogram,
		Meaning: "The mean squared gap between the predicted risk and the outcome. Lower is better.",
		formula: brier, field: func(m *Metrics) **float64 { return &m.Brier },
	}, {
		Name: "calibration_error", Title: "calibration error", LowerIsBetter: true, source: riskHistogram,
		Meaning: "The mean gap between the predicted risk and the observed rate. Lower is better, and few records inflate it.",
		formula: calibrationError, field: func(m *Metrics) **float64 { return &m.CalibrationError },
	},
}
