package challenge

import (
	"math"
	"slices"
)

// evenSteps are the values that lie a whole number of steps from an origin. With a size of 0, they are all values.
type evenSteps struct{ origin, size float64 }

const (
	// Over mostSteps between a sample's ends leave so few records on each that no bin is tied.
	mostSteps = 1000
	// fewestOnSteps different values do not fall on steps by chance.
	fewestOnSteps = 10
	// A value may be off its step by stepSlack of one, as twelfths are when they are written with two decimals.
	stepSlack = 0.1
)

// nearest returns the step that is nearest to a value.
func (s evenSteps) nearest(value float32) float32 {
	if s.size == 0 {
		return value
	}
	return float32(s.origin + float64(s.size*math.Round((float64(value)-s.origin)/s.size)))
}

// stepsOf finds the steps that a feature comes in, such as 1, 5 or 0.01, from its sorted values.
func stepsOf(values []float32) evenSteps {
	distinct := slices.Compact(slices.Clone(values))
	var whole evenSteps
	if !slices.ContainsFunc(distinct, func(v float32) bool { return float64(v) != math.Round(float64(v)) }) {
		whole.size = 1
	}
	if len(distinct) < fewestOnSteps {
		return whole
	}
	if steps, found := stepsThrough(distinct); found && steps.size > 1.5*whole.size {
		return steps
	}
	if whole.size > 0 {
		return whole
	}
	// One stray value, such as a mean that stands in for the missing ones, is at an end of the narrowest gap.
	narrowest := 0
	for i := range distinct[1:] {
		if distinct[i+1]-distinct[i] < distinct[narrowest+1]-distinct[narrowest] {
			narrowest = i
		}
	}
	for _, stray := range []int{narrowest, narrowest + 1} {
		if steps, found := stepsThrough(slices.Delete(slices.Clone(distinct), stray, stray+1)); found {
			return steps
		}
	}
	return evenSteps{}
}

// stepsThrough returns the steps on which all of some rising values lie, if any two neighbours are one step apart.
func stepsThrough(distinct []float32) (_ evenSteps, found bool) {
	var gaps []float64
	for i, value := range distinct[1:] {
		gaps = append(gaps, float64(value)-float64(distinct[i]))
	}
	// The narrow gaps come first, so that the step is known well by the time that a wide one is counted in steps.
	slices.Sort(gaps)
	span, count := gaps[0], 1.0
	for _, gap := range gaps[1:] {
		span, count = span+gap, count+math.Round(gap*count/span)
	}
	steps := evenSteps{origin: float64(distinct[0]), size: span / count}
	isOff := func(v float32) bool { return !(math.Abs(float64(steps.nearest(v)-v)) <= stepSlack*steps.size) }
	return steps, count <= mostSteps && !slices.ContainsFunc(distinct, isOff)
}
