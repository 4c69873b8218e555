package figures

import (
	"math"
	"strings"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Metric describes one figure.
type Metric struct {
	Name string // in JSON, in CSV and in a challenge's rank_by
	// Ranks means that a board can be ranked by it. The others are won by a model that ignores the patient.
	Ranks         bool
	LowerIsBetter bool
	// HasUnit means that it is in the unit of the number that is predicted, and so has no greatest value. For the others that is 1.
	HasUnit bool

	least   float64 // its least possible value
	rooted  bool    // its formula gives its square
	source  source
	formula formula
	field   func(*Metrics) **float64
}

// source is the counts that a metric is computed from. Those from riskHistogram on have bins.
type source int

const (
	anyMatrix source = iota
	binaryMatrix
	riskHistogram
	survivalTable
	numberTable
	clippedTable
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
	}
	return t.Kind == target.Number && t.Clipped == (s == clippedTable)
}

// plain returns the metric's name without [clippedPrefix]. A clipped error has the formula and the interval of the plain one.
func (m Metric) plain() string { return strings.TrimPrefix(m.Name, clippedPrefix) }

// finish turns what the formula gives into the figure.
func (m Metric) finish(value float64) float64 {
	if m.rooted {
		return root(value)
	}
	return m.clip(value)
}

func (m Metric) clip(value float64) float64 {
	if m.HasUnit {
		return min(max(value, m.least), math.MaxFloat32)
	}
	return clip(value, m.least)
}

// All lists the metrics, in the order in which to show them.
var All = []Metric{
	{
		Name: "accuracy", Ranks: true,
		formula: accuracy, field: func(m *Metrics) **float64 { return &m.Accuracy },
	}, {
		Name: "balanced_accuracy", Ranks: true,
		formula: balancedAccuracy, field: func(m *Metrics) **float64 { return &m.BalancedAccuracy },
	}, {
		Name: "macro_f1", Ranks: true,
		formula: macroF1, field: func(m *Metrics) **float64 { return &m.MacroF1 },
	}, {
		Name: "mcc", Ranks: true, least: -1,
		formula: mcc, field: func(m *Metrics) **float64 { return &m.MCC },
	}, {
		Name: "kappa", Ranks: true, least: -1,
		formula: kappa, field: func(m *Metrics) **float64 { return &m.Kappa },
	}, {
		Name: "sensitivity", source: binaryMatrix,
		formula: recall(1), field: func(m *Metrics) **float64 { return &m.Sensitivity },
	}, {
		Name: "specificity", source: binaryMatrix,
		formula: recall(0), field: func(m *Metrics) **float64 { return &m.Specificity },
	}, {
		Name: "ppv", source: binaryMatrix,
		formula: precision(1), field: func(m *Metrics) **float64 { return &m.PPV },
	}, {
		Name: "npv", source: binaryMatrix,
		formula: precision(0), field: func(m *Metrics) **float64 { return &m.NPV },
	}, {
		Name: "f1", Ranks: true, source: binaryMatrix,
		formula: f1(1), field: func(m *Metrics) **float64 { return &m.F1 },
	}, {
		Name: "auroc", Ranks: true, source: riskHistogram,
		formula: auroc, field: func(m *Metrics) **float64 { return &m.AUROC },
	}, {
		Name: "average_precision", Ranks: true, source: riskHistogram,
		formula: averagePrecision, field: func(m *Metrics) **float64 { return &m.AveragePrecision },
	}, {
		Name: "brier", Ranks: true, LowerIsBetter: true, source: riskHistogram,
		formula: brier, field: func(m *Metrics) **float64 { return &m.Brier },
	}, {
		Name: "calibration_error", LowerIsBetter: true, source: riskHistogram,
		formula: calibrationError, field: func(m *Metrics) **float64 { return &m.CalibrationError },
	}, {
		Name: "c_index", Ranks: true, source: survivalTable,
		formula: cIndex, field: func(m *Metrics) **float64 { return &m.CIndex },
	}, {
		Name: "mae", Ranks: true, LowerIsBetter: true, HasUnit: true, source: numberTable,
		formula: meanLoss(math.Abs), field: func(m *Metrics) **float64 { return &m.MAE },
	}, {
		Name: "rmse", Ranks: true, LowerIsBetter: true, HasUnit: true, rooted: true, source: numberTable,
		formula: meanLoss(square), field: func(m *Metrics) **float64 { return &m.RMSE },
	}, {
		Name: "r2", Ranks: true, least: -math.MaxFloat32, source: numberTable,
		formula: rSquared, field: func(m *Metrics) **float64 { return &m.R2 },
	}, {
		Name: "mean_error", HasUnit: true, least: -math.MaxFloat32, source: numberTable,
		formula: meanLoss(signed), field: func(m *Metrics) **float64 { return &m.MeanError },
	}, {
		Name: "clipped_mae", Ranks: true, LowerIsBetter: true, HasUnit: true, source: clippedTable,
		formula: meanLoss(math.Abs), field: func(m *Metrics) **float64 { return &m.ClippedMAE },
	}, {
		Name: "clipped_rmse", Ranks: true, LowerIsBetter: true, HasUnit: true, rooted: true, source: clippedTable,
		formula: meanLoss(square), field: func(m *Metrics) **float64 { return &m.ClippedRMSE },
	}, {
		Name: "clipped_r2", Ranks: true, least: -math.MaxFloat32, source: clippedTable,
		formula: rSquared, field: func(m *Metrics) **float64 { return &m.ClippedR2 },
	}, {
		Name: "clipped_mean_error", HasUnit: true, least: -math.MaxFloat32, source: clippedTable,
		formula: meanLoss(signed), field: func(m *Metrics) **float64 { return &m.ClippedMeanError },
	},
}

// clippedPrefix begins the name of each figure of a number whose target is clipped.
const clippedPrefix = "clipped_"
