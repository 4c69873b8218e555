package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// The formulas on a table of survival. Each interval of time has a row for the records that were censored in it, and then
// one for those that had the event. The columns are bins of rising risk.

func (t *table) intervals() int                  { return len(t.rows) / 2 }
func (t *table) censored(interval int) []float64 { return t.cells[2*interval] }
func (t *table) events(interval int) []float64   { return t.cells[2*interval+1] }

// tiedShare is the chance that two records in an interval have the very same time. An interval
// of 4 days holds 4 times if they are recorded in whole days, and the last interval has no end.
func (t *table) tiedShare(interval int) float64 {
	grid, resolution := t.target.Grid, float64(t.target.Resolution)
	if resolution == 0 || interval == len(grid) {
		return 0
	}
	width := float64(grid[interval])
	if interval > 0 {
		width -= float64(grid[interval-1])
	}
	return 1 / max(math.Round(width/resolution), 1)
}

// missedShare is the share of an interval's events for which a record that was censored in it was no longer at risk. That is half, but for
// the few times that an interval holds at the target's resolution: a record outlives the events at its own time.
func (t *table) missedShare(interval int) float64 {
	ownTime := t.tiedShare(interval)
	switch {
	case t.method.inOldOrder:
		return (1 - ownTime) / 2
	case t.target.ClosedGrid: // the censored are then those from the interval's start until just before its end
		return 1 - (1-ownTime)/2
	}
	return 1 - (1+ownTime)/2
}

// padSurvival adds an early event and a late survivor at either end of the risks.
func padSurvival(t *table) {
	for _, row := range []int{1, len(t.rows) - 2} {
		t.add(row, 0, 1)
		t.add(row, len(t.columns)-1, 1)
	}
}

// riskGroups is how many Kaplan-Meier curves a score has, if its model gives so many different risks.
const riskGroups = 4

// riskWords names so many groups.
var riskWords = [riskGroups + 1][]string{1: {"all"}, 2: {"lower", "higher"}, 3: {"lowest", "middle", "highest"}, 4: {"lowest", "low", "high", "highest"}}

// SurvivalCurve is the Kaplan-Meier estimate for one group of records, of about equal size, by rising predicted risk.
type SurvivalCurve struct {
	Risk    string          `json:"risk"` // the group in a word, such as "lowest"
	Records uint64          `json:"records"`
	Points  []SurvivalPoint `json:"points"`
}

// SurvivalPoint is the share of a group that is still free of the event at the end of an interval.
type SurvivalPoint struct {
	Time     float64  `json:"time"`
	Survival float64  `json:"survival"`
	Interval Interval `json:"interval"`
	AtRisk   uint64   `json:"at_risk"` // at the interval's start
}

// survivalCurve is the life-table form of the estimate, in which a censored record is at risk for half of its interval.
// The intervals are from Greenwood's variance and the noise. The curve ends where too few records are left to go on, or noise could put it far off.
func survivalCurve(t *table, from, to int) SurvivalCurve {
	atRisk, bins := lists.Sum(t.columns[from:to]), float64(to-from)
	curve := SurvivalCurve{Records: uint64(max(atRisk, 0)), Points: []SurvivalPoint{}}
	survival, shown, variance := 1.0, 1.0, 0.0 // the last is Greenwood's, of the logarithm
	slopes := make([]float64, len(t.rows))     // of the estimate, by a count in each row
	for i, end := range t.target.Grid {
		events, censored := lists.Sum(t.events(i)[from:to]), lists.Sum(t.censored(i)[from:to])
		exposed := t.divisor(atRisk-float64(censored*t.missedShare(i)), 2*bins*float64(t.intervals()-i))
		if math.IsNaN(exposed) {
			break
		}
		hazard := min(events/exposed, 1)
		for row := range slopes { // a later record is at risk in every interval up to its own, so its noise adds up over them
			inExposed := one(row >= 2*i) - float64(one(row == 2*i)*t.missedShare(i))
			slopes[row] = float64(slopes[row]*(1-hazard)) - survival*(one(row == 2*i+1)-float64(hazard*inExposed))/exposed
		}
		noise := math.Sqrt(t.noise.variance * bins * dot(slopes, slopes))
		survival *= 1 - hazard
		if hazard < 1 {
			variance += max(hazard, 0) / (exposed * (1 - hazard))
		}
		if noise > MostNoise || t.noise.variance*bins > square(2*MostNoise*exposed) {
			break
		}
		shown = min(shown, max(survival, 0)) // only noise could make it rise
		reach := z * math.Hypot(survival*math.Sqrt(variance), noise*nearLimit(noise, MostNoise))
		ends := Interval{min(max(survival-reach, 0), shown), min(survival+reach, 1)}
		if reach == 0 { // no events yet, or no survivors
			ends = wilson(shown*exposed, exposed)
		}
		curve.Points = append(curve.Points, SurvivalPoint{shortest(end), shown, ends, uint64(atRisk)})
		atRisk -= events + censored
	}
	return curve
}
