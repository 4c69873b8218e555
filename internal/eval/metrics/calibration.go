package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
)

const (
	// leastRisk keeps the log odds of a risk of 0 or 1 finite.
	leastRisk   = 1e-6
	newtonSteps = 30
)

// calibrationSlope fits a logistic regression of the outcome on the log odds of the risk, by Newton's method.
// It is undefined if that does not settle, as when the risks do not vary, or separate the classes.
// It is also if noise could account for much of their spread, since noise in a far bin makes a fit look sure.
func calibrationSlope(t *table) (float64, slope) {
	logOdds, fitted := t.logOdds(), make([]float64, len(t.columns))
	intercept, value := binning.Log(t.inRow(1)/t.inRow(0)), 0.0
	for range newtonSteps {
		var weight, first, second, miss, weightedMiss float64
		for bin, x := range logOdds {
			fitted[bin] = logistic(intercept + float64(value*x))
			w, m := float64(t.columns[bin]*fitted[bin]*(1-fitted[bin])), t.cells[1][bin]-float64(t.columns[bin]*fitted[bin])
			weight, first, second = weight+w, first+float64(w*x), second+float64(w*x*x)
			miss, weightedMiss = miss+m, weightedMiss+float64(m*x)
		}
		centre := first / weight
		information := second - float64(first*centre)
		if !(weight > 0 && information > 1e-9*second) {
			break
		}
		step := (weightedMiss - float64(centre*miss)) / information
		moved := math.Abs(miss/weight) + float64(math.Abs(step)*math.Sqrt(information/weight))
		damping := max(moved/2, 1) // a long step can overshoot, on a rare outcome
		intercept, value = intercept+(miss/weight-float64(centre*step))/damping, value+step/damping
		if moved < 1e-8 && math.Abs(step) < 1e-8 {
			ofNoise := t.noiseVariance(func(_, bin int) float64 { return fitted[bin] * (1 - fitted[bin]) * square(logOdds[bin]-centre) })
			if information <= 2*swampedWithin*math.Sqrt(ofNoise) {
				break
			}
			return value, func(label, bin int) float64 {
				return (float64(label) - fitted[bin]) * (logOdds[bin] - centre) / information
			}
		}
	}
	return math.NaN(), func(int, int) float64 { return math.NaN() }
}

// logOdds returns those of each bin's risk.
func (t *table) logOdds() []float64 {
	logOdds := make([]float64, len(t.columns))
	for bin := range logOdds {
		risk := min(max(t.risk(bin), leastRisk), 1-leastRisk)
		logOdds[bin] = binning.Log(risk / (1 - risk))
	}
	return logOdds
}

// logistic has the same bits on every machine, which [math.Exp] does not promise.
func logistic(x float64) float64 {
	x = min(max(x, -700), 700)
	halvings := math.Round(x / math.Ln2)
	rest, series := float64(halvings*math.Ln2)-x, 1.0
	for k := 14.0; k > 0; k-- {
		series = 1 + float64(series*rest)/k
	}
	return 1 / (1 + math.Ldexp(series, -int(halvings)))
}
