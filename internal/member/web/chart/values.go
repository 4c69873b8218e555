package chart

import (
	"fmt"
	"math"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
)

// Survival draws Kaplan-Meier curves against time, or returns nil if there are none. Only the ends of the intervals are known,
// so straight lines join them. The axis of survival starts above 0 if the event is rare, or the curves could not be told apart.
func Survival(curves []metrics.SurvivalCurve, timeLabel string) *Chart {
	if len(curves) == 0 {
		return nil
	}
	longest, lowest := 0.0, 0.99
	for _, curve := range curves {
		last := curve.Points[len(curve.Points)-1]
		longest, lowest = max(longest, last.Time), min(lowest, last.Interval[0])
	}
	c := &Chart{XLabel: timeLabel, YLabel: "Still free of the event", high: 1}
	step := stepFor(1 - lowest)
	c.low = max(1-step*math.Ceil((1-lowest)/step), 0)
	c.setX(0, longest)
	for at := 1.0; at > c.low-step/2; at -= step {
		c.YTicks = append(c.YTicks, Tick{c.y(at), fmt.Sprintf("%.4g%%", math.Abs(math.Round(1e4*at)/100))})
	}
	for i, curve := range curves {
		style, points := fmt.Sprint("risk-", 1+i*3/max(len(curves)-1, 1)), []point{{0, 1}}
		for _, p := range curve.Points {
			points = append(points, point{p.Time, p.Survival})
			label := fmt.Sprintf("Risk %s, at %g: %.1f%% (%.1f%% to %.1f%%)", curve.Risk, p.Time, 100*p.Survival, 100*p.Interval[0], 100*p.Interval[1])
			c.Dots = append(c.Dots, Dot{c.x(p.Time), c.y(p.Survival), c.y(max(p.Interval[0], c.low)), c.y(p.Interval[1]), label, style})
		}
		c.line(style, curve.Risk, points...)
	}
	return c
}

// Observed draws the mean and the middle half of what was observed against the mean prediction, or returns nil if there are no points.
func Observed(observed []metrics.ObservedPoint, name string) *Chart {
	if len(observed) == 0 {
		return nil
	}
	low, high := math.Inf(1), math.Inf(-1)
	for _, p := range observed {
		low, high = min(low, p.Predicted, p.Observed, p.Quartiles[0]), max(high, p.Predicted, p.Observed, p.Quartiles[2])
	}
	c := &Chart{XLabel: "Predicted " + name, YLabel: "Observed"}
	c.setX(low, high)
	c.low, c.high = c.from, c.reach
	for _, tick := range c.XTicks {
		c.YTicks = append(c.YTicks, Tick{round(bottom - (tick.At-left)/(right-left)*(bottom-top)), tick.Label})
	}
	var points []point
	for _, p := range observed {
		points = append(points, point{p.Predicted, p.Observed})
		label := fmt.Sprintf("Predicted %.4g, observed %.4g on average and %.4g to %.4g in the middle half, of %d records", p.Predicted, p.Observed, p.Quartiles[0], p.Quartiles[2], p.Records)
		c.Dots = append(c.Dots, Dot{c.x(p.Predicted), c.y(p.Observed), c.y(p.Quartiles[0]), c.y(p.Quartiles[2]), label, ""})
	}
	c.line("model", "Mean", points...)
	c.line("reference", "Ideal", point{c.low, c.low}, point{c.high, c.high})
	return c
}

// setX widens a range to round numbers, and puts a grid line at each.
func (c *Chart) setX(low, high float64) {
	step := stepFor(max(high-low, math.Abs(high)/100, 1e-9))
	first := math.Floor(low / step)
	last := max(math.Ceil(high/step), first+1)
	c.from, c.reach = first*step, last*step
	for i := first; i <= last; i++ {
		c.XTicks = append(c.XTicks, Tick{c.x(i * step), strconv.FormatFloat(i*step, 'g', 6, 64)})
	}
}
