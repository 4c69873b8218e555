// Package figures is version 1 of the formulas that turn counts into figures and ranks. It is frozen, since a published score never changes.
//
// Version 1 estimated the figures of a model without bins, and left out those that it guessed to be far off. Scores since
// then use package metrics, whose result types this one fills in, and on none of whose formulas it rests. Call [Of].
package figures

import (
	"errors"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// These types only hold results.
type (
	Interval      = metrics.Interval
	Hidden        = metrics.Hidden
	Class         = metrics.Class
	SurvivalCurve = metrics.SurvivalCurve
	SurvivalPoint = metrics.SurvivalPoint
	ObservedPoint = metrics.ObservedPoint
)

// A Result is the figures of one score, or of one of its subgroups.
type Result struct {
	tables  Tables
	overall Metrics
}

// Of computes the figures of a table's counts for each of these targets, in a submission's bins.
func Of(targets []*wire.Target, given *wire.Bins, counted []metrics.Counts) (*Result, error) {
	kinds := target.Tables(targets)
	bins, err := binning.All(kinds, given)
	if err != nil {
		return nil, err
	}
	if len(counted) != len(kinds) {
		return nil, errors.New("the counts are not those of these targets")
	}
	r := new(Result)
	for i, from := range counted {
		c := Counts{Table: kinds[i], Bins: (*Bins)(bins[i]), Matrix: from.Matrix, Histogram: from.Histogram, Signed: (*Noisy)(from.Signed)}
		rough, doubts := compute(c.samples())
		r.tables = append(r.tables, Scored{c, rough.withheld(doubts), rough, doubts})
	}
	r.overall = r.tables.Overall()
	return r, nil
}

// Table returns one table's figures and points to plot, without its counts.
func (r *Result) Table(i int) metrics.Scored {
	t := &r.tables[i]
	return metrics.Scored{Figures: t.Figures.Metrics, Survival: t.Survival(), Observed: t.Observed()}
}

// Overall returns the figures of the whole.
func (r *Result) Overall() metrics.Metrics { return r.overall.Metrics }

// Baseline returns the named figure of a model that ignores the patient, or nil.
func (r *Result) Baseline(name string) *float64 { return r.tables.Baseline(name) }

// Leeway returns how far so many misreported records could move the figures of each table, and of the whole.
func (r *Result) Leeway(most []uint64) (each []map[string]float64, overall map[string]float64) {
	byTable := map[*Scored]map[string]float64{}
	for i := range r.tables {
		each = append(each, r.tables[i].Leeway(most))
		byTable[&r.tables[i]] = each[i]
	}
	return each, r.tables.Means(func(t *Scored) map[string]float64 { return byTable[t] })
}

// Merit returns what a board lists the score by.
func (r *Result) Merit(name string) metrics.Merit {
	merit := metrics.Merit{Figure: r.overall.Merit(name)}
	merit.Standing = r.tables.Standing(name, merit.Figure)
	if merit.Figure != nil {
		merit.Deviation = doubtOfMean(name, r.tables.shares(Find(name))).deviation
	}
	return merit
}
