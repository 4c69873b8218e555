package metrics

import (
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// A Difference is one figure of two models on the same records.
type Difference struct {
	Metric string `json:"metric"`
	// First and Second are nil where a pair's counts show only the difference, or for the reason in LeftOut, whose words follow "because".
	First   *float64 `json:"first"`
	Second  *float64 `json:"second"`
	LeftOut string   `json:"left_out,omitempty"`
	// Each has an interval of its own, unless its method [Method.IsLinear].
	FirstInterval  Interval `json:"first_interval,omitzero"`
	SecondInterval Interval `json:"second_interval,omitzero"`
	// Difference is the first less the second. Its interval allows for their being paired, and includes any noise.
	Difference float64  `json:"difference"`
	Interval   Interval `json:"interval"`

	perRecord, span float64 // as in [paired]
}

// Title returns that of its metric.
func (d Difference) Title() string { return Find(d.Metric).Title }

// A Comparison is what the tables of a pair of models show. Its differences are means over those, as a score's figures are.
type Comparison struct {
	Compared
	Tables []PairedTable `json:"tables"`
}

// Records returns how many the comparison covers. With noise, that can be an estimate.
func (c *Comparison) Records() uint64 { return uint64(max(math.Round(c.Tables[0].records), 0)) }

// Compared are the figures of a pair.
type Compared struct {
	Differences []Difference `json:"differences"`
	// LeftOut names the figures that have no records, too few beside the noise, or no bins.
	LeftOut []string `json:"left_out,omitempty"`
}

// A PairedTable is one label, class, number or region.
type PairedTable struct {
	Name string `json:"name"`
	Compared
	// Agreement has, for each true class, the records on which neither model is right, only the second, only the first, and both.
	Agreement [][]int64 `json:"agreement,omitempty"`
	// With noise, Sums are those of each loss: the first's, the second's and their difference squared. The last counts the records.
	Sums []Sum `json:"sums,omitempty"`
	// These are left for the caller to fill in, the first from [Comparison.Leeway].
	CouldMove map[string]float64 `json:"could_move,omitempty"`
	Errata    Errata             `json:"-"`

	method    Method
	byClass   [][]int64 // the agreements of its target
	table     target.Table
	records   float64
	estimates map[string]*paired // nil for a figure that is left out
}

// A paired is an estimate of two models' figures. The interval of their difference lies about a centre.
type paired struct {
	first, second, centre float64
	onlyDifference        bool
	// These are the standard deviations that the sample and the noise give it, and the most that rounding can have moved it.
	sampling, noise, rounding float64
	// farNoise takes the place of noise, unless the method is linear. It allows for noise having inflated the number of records: see [quotient] and [frailty].
	farNoise float64
	// each is the same for either model's own figure, with the most noise at which that is shown. Only its frailNoise includes [frailty].
	each [2]struct{ sampling, noise, farNoise, frailNoise, tolerated float64 }
	// perRecord is the most by which one record can move either model's figure, and span the most that all can.
	perRecord, span float64
}

// Compare reads the exact counts of a pair: for all the records, and then for each subgroup.
func Compare(l counts.Layout, decrypted []uint64, method Method) (all []*Comparison, _ error) {
	parts, err := l.Split(decrypted)
	for _, part := range parts {
		all = append(all, compare(l, method, func(t int, p *PairedTable) {
			for _, row := range part[t].Matrix {
				p.Agreement = append(p.Agreement, []int64{int64(row[0]), int64(row[1]), int64(row[2]), int64(row[3])})
			}
			p.addClasses(0)
			for i, c := range l.Compared(t) {
				p.addLoss(l, c, exactMoments(p.table, c, i, part[t]))
			}
			if p.table.Alone.Kind == target.Risk {
				p.estimates["auroc"] = nil
				if !lacksBins(l) {
					p.estimates["auroc"] = pairedAUROC(part[t].Histogram, p.table.Alone.Columns, method)
				}
			}
		}))
	}
	return all, err
}

// CompareNoisy is to [Compare] what [SplitNoisy] is to [Split].
func CompareNoisy(l counts.Layout, signed []int64, width privacy.Width, hospitals int, records uint64, method Method) (all []*Comparison, _ error) {
	widths, sums := l.NoiseWidths(width), l.Sums()
	if len(signed) != len(widths) {
		return nil, fmt.Errorf("a pair in this challenge has %d counts with noise, not %d", len(widths), len(signed))
	}
	for part := range 1 + l.Subgroups() {
		all = append(all, compare(l, method, func(t int, p *PairedTable) {
			if from, to := l.NoisedAgreements(part, t); from < to {
				p.Agreement = slices.Collect(slices.Chunk(signed[from:to], counts.Agreements))
				p.addClasses(square(max(widths[from].Sigma(hospitals), method.AllowedSigma(widths[from], hospitals))))
			}
			var steps uint64
			for i, sum := range sums {
				if place := len(signed) - len(sums) + i; sum.Part == part && sum.Table == t {
					p.Sums, steps = append(p.Sums, method.sum(sum.Figure, signed[place], widths[place], hospitals)), sum.Steps
				}
			}
			for i, c := range l.Compared(t) {
				m := noisyMoments(p.Sums, i, float64(steps), hospitals)
				if part == 0 {
					m = m.outOf(float64(records), l.Withdrawals > 0)
				}
				p.addLoss(l, c, m)
			}
		}))
	}
	return all, nil
}

// compare has each table filled in, and then takes the means.
func compare(l counts.Layout, method Method, fill func(table int, p *PairedTable)) *Comparison {
	c := new(Comparison)
	for t, table := range l.Tables {
		if table.Kind == target.Idle {
			continue
		}
		p := PairedTable{Name: table.Name(), method: method, table: table, estimates: map[string]*paired{}}
		place := slices.IndexFunc(c.Tables, func(other PairedTable) bool { return other.table.Of == table.Of })
		if place >= 0 {
			p.byClass = c.Tables[place].Agreement
		}
		if table.Kind == target.Gap && place >= 0 { // a loss over classes is shown with those
			p.Agreement, p.estimates = c.Tables[place].Agreement, c.Tables[place].estimates
		} else {
			c.Tables, place = append(c.Tables, p), len(c.Tables)
		}
		fill(t, &p)
		p.Compared = comparedOver(p)
		c.Tables[place] = p
	}
	c.Compared = comparedOver(c.Tables...)
	return c
}

func comparedOver(tables ...PairedTable) Compared {
	c := Compared{Differences: []Difference{}}
	for _, m := range All {
		own := slices.DeleteFunc(slices.Clone(tables), func(p PairedTable) bool {
			_, found := p.estimates[m.Name]
			return !found || (len(tables) > 1 && p.table.AgainstRest && m.isOverClasses(p.table.Target))
		})
		switch mean := meanOfPaired(own, m.Name); {
		case len(own) == 0:
		case mean == nil:
			c.LeftOut = append(c.LeftOut, m.Name)
		default:
			c.Differences = append(c.Differences, mean.shown(m, own[0].method))
		}
	}
	return c
}

// meanOfPaired weighs the tables as [Tables] does, and like [Metric.intervalOfMean] takes their sampling errors to point the same way.
func meanOfPaired(tables []PairedTable, name string) *paired {
	inTarget, mean := map[int]float64{}, new(paired)
	for _, t := range tables {
		inTarget[t.table.Of]++
	}
	for _, t := range tables {
		p, weight := t.estimates[name], 1/(inTarget[t.table.Of]*float64(len(inTarget)))
		if p == nil {
			return nil
		}
		mean.add(p, weight)
		mean.sampling, mean.perRecord = mean.sampling+float64(weight*p.sampling), mean.perRecord+float64(weight*p.perRecord)
	}
	return mean
}

// add takes all but the difference's sampling error, and what one record can do.
func (p *paired) add(q *paired, weight float64) {
	p.first, p.second, p.centre = p.first+float64(weight*q.first), p.second+float64(weight*q.second), p.centre+float64(weight*q.centre)
	p.noise, p.rounding = math.Sqrt(square(p.noise)+square(weight*q.noise)), p.rounding+float64(weight*q.rounding)
	p.farNoise = math.Sqrt(square(p.farNoise) + square(weight*q.farNoise))
	p.onlyDifference, p.span = p.onlyDifference || q.onlyDifference, p.span+float64(weight*q.span)
	for i, own := range q.each {
		sum := &p.each[i]
		sum.sampling, sum.tolerated = sum.sampling+float64(weight*own.sampling), sum.tolerated+float64(weight*own.tolerated)
		sum.noise = math.Sqrt(square(sum.noise) + square(weight*own.noise))
		sum.farNoise, sum.frailNoise = math.Sqrt(square(sum.farNoise)+square(weight*own.farNoise)), math.Sqrt(square(sum.frailNoise)+square(weight*own.frailNoise))
	}
}

func (p *paired) shown(m Metric, method Method) Difference {
	most := m.clip(math.Inf(1))
	if m.Name == "brier" && p.onlyDifference {
		most = loss.MostBrierOverClasses
	}
	within := func(x float64) float64 { return min(max(x, -most), most) }
	noise := p.noise
	if !method.IsLinear {
		noise = max(noise, p.farNoise)
	}
	reach := float64(z*math.Sqrt(square(p.sampling)+square(noise))) + p.rounding
	d := Difference{Metric: m.Name, Difference: within(p.first - p.second), perRecord: p.perRecord, span: p.span}
	capped := m.capOf(p.span, method)
	d.Interval = Interval{min(within(p.centre-reach), d.Difference), max(within(p.centre+reach), d.Difference)}.withinCap(capped, d.Difference)
	var nearness float64 // to being left out, of the model that is nearer
	for _, own := range p.each {
		if own.noise > 0 && !method.IsLinear {
			nearness = max(nearness, own.noise/max(own.tolerated, 0))
		}
	}
	if !(nearness <= 1) {
		d.LeftOut = TooNoisy
	}
	if p.onlyDifference || d.LeftOut != "" {
		return d
	}
	d.First, d.Second = new(m.clip(p.first)), new(m.clip(p.second))
	around := func(value float64, model int) Interval {
		own := p.each[model]
		reach := float64(z*math.Sqrt(square(own.sampling)+square(max(own.farNoise*nearLimit(nearness, 1), own.frailNoise)))) + p.rounding
		return m.around(value, reach, reach).withinCap(capped, value)
	}
	if !method.IsLinear {
		d.FirstInterval, d.SecondInterval = around(*d.First, 0), around(*d.Second, 1)
	}
	return d
}

// Leeway returns, by name, how far so many records could move each difference, whether they are misreported or missing: in each table,
// and in the whole. Each model's own figure could move by half of that.
func (c *Comparison) Leeway(records uint64) (each []map[string]float64, overall map[string]float64) {
	of := func(compared Compared) (leeway map[string]float64) {
		for i := 0; i < len(compared.Differences) && !c.Tables[0].method.BoundsTrustCounts; i++ {
			d := compared.Differences[i]
			leeway = with(leeway, d.Metric, 2*min(float64(records)*d.perRecord, d.span))
		}
		return leeway
	}
	for _, t := range c.Tables {
		each = append(each, of(t.Compared))
	}
	return each, of(c.Compared)
}
