// Package chart lays out a score's curves and intervals, as coordinates for package web's SVG templates.
package chart

import (
	"fmt"
	"math"
	"strings"
)

// The plot's place in a chart, which is 320 by 300.
const (
	left, right = 48, 308
	top, bottom = 8, 256
)

// Chart is a plot.
type Chart struct {
	XLabel, YLabel string
	XTicks, YTicks []Tick
	Lines          []Line
	Dots           []Dot

	low, high   float64 // of y
	from, reach float64 // the least and the greatest x
}

// Tick is a grid line.
type Tick struct {
	At    float64
	Label string
}

// Line is a curve. Its style is "model", "reference", "none", or "risk-1" to "risk-4".
type Line struct{ Style, Label, Points string }

// Dot is a point, with an interval from Y1 to Y2.
type Dot struct {
	X, Y, Y1, Y2 float64
	Label        string
	Style        string // that of its line, if there are several
}

type point struct{ x, y float64 }

// newChart has a grid line at each multiple of step from low to high.
func newChart(xLabel, yLabel string, reach, low, high, step float64) *Chart {
	c := &Chart{reach: reach, XLabel: xLabel, YLabel: yLabel, low: low, high: high}
	for i := range 6 {
		at := reach * float64(i) / 5
		c.XTicks = append(c.XTicks, Tick{c.x(at), fmt.Sprintf("%.3g%%", 100*at)})
	}
	for i := 0.0; i*step <= high*(1+1e-9); i++ {
		c.YTicks = append(c.YTicks, Tick{c.y(i * step), fmt.Sprintf("%.3g", 100*i*step)})
	}
	return c
}

// newSquare is for a share against a share, each from 0 to reach.
func newSquare(xLabel, yLabel string, reach float64) *Chart {
	c := newChart(xLabel, yLabel, reach, 0, reach, reach/5)
	for i := range c.YTicks {
		c.YTicks[i].Label += "%"
	}
	return c
}

func (c *Chart) x(value float64) float64 {
	return round(left + (value-c.from)/(c.reach-c.from)*(right-left))
}

func (c *Chart) y(value float64) float64 {
	return round(bottom - (value-c.low)/(c.high-c.low)*(bottom-top))
}

func round(pixels float64) float64 { return math.Round(10*pixels) / 10 }

// line adds a curve. The template hides whatever falls below the plot. That part is cut short, since a browser drops the dashes of a very long line.
func (c *Chart) line(style, label string, points ...point) {
	var pairs []string
	floor := c.low - (c.high-c.low)/10
	add := func(x, y float64) { pairs = append(pairs, fmt.Sprintf("%g,%g", c.x(x), c.y(max(y, floor)))) }
	for i, p := range points {
		if last := points[max(i-1, 0)]; (last.y < floor) != (p.y < floor) {
			add(last.x+(p.x-last.x)*(floor-last.y)/(p.y-last.y), floor)
		}
		add(p.x, p.y)
	}
	c.Lines = append(c.Lines, Line{style, label, strings.Join(pairs, " ")})
}

// AddInterval adds a dot with its interval, as far as those are on the chart.
func (c *Chart) AddInterval(x, y float64, ends [2]float64) {
	if y >= c.low {
		label := fmt.Sprintf("At %.3g%%: %.4f, from %.4f to %.4f", 100*x, y, ends[0], ends[1])
		c.Dots = append(c.Dots, Dot{c.x(x), c.y(y), c.y(max(ends[0], c.low)), c.y(min(ends[1], c.high)), label, "small"})
	}
}

// Span is a value and its interval.
type Span struct{ Low, Value, High float64 }

// Whisker is a span in a picture that is 100 wide.
type Whisker Span

// Whiskers puts spans on one scale, which they fill. A nil span gets a nil whisker.
func Whiskers(spans []*Span) []*Whisker {
	low, high := math.Inf(1), math.Inf(-1)
	for _, s := range spans {
		if s != nil {
			low, high = min(low, s.Low, s.Value), max(high, s.High, s.Value)
		}
	}
	place := func(value float64) float64 { return round(4 + 92*(value-low)/max(high-low, 1e-9)) }
	whiskers := make([]*Whisker, len(spans))
	for i, s := range spans {
		if s != nil {
			whiskers[i] = &Whisker{place(s.Low), place(s.Value), place(s.High)}
		}
	}
	return whiskers
}
