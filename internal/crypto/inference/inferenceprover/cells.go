package inferenceprover

import (
	"slices"
	"unsafe"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen/pedersenprover"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// This file commits to the two columns that follow from each record's cell: its outcome, and its reciprocal. Each is a weighted
// sum of the same buckets, one for each cell of a page. So where they fit in memory they are filled once, before the coin.

// A pageGroup has as many pages of one zone as the processor has lanes.
type pageGroup struct{ zone, from, to int }

func pageGroups(p *inference.Pagination) (groups []pageGroup) {
	const lanes = 8
	for k, page := range p.Pages {
		if last := len(groups) - 1; last < 0 || groups[last].zone != page.Zone || k-groups[last].from == lanes {
			groups = append(groups, pageGroup{page.Zone, k, k})
		}
		groups[len(groups)-1].to++
	}
	return groups
}

// keepsBuckets allows them as much memory as the outcomes and the cells have, or 1 MiB.
func keepsBuckets(l *inference.Layout) bool {
	buckets := 0
	for _, page := range l.Pages {
		if !pedersenprover.UsesBuckets(l.Model.Cells(page.Table), l.PageSize) {
			return false
		}
		buckets += l.Model.Cells(page.Table)
	}
	return buckets <= max(4*l.Records*l.Tables(), 1<<20)/int(unsafe.Sizeof(group.Point{}))
}

// commitOutcomes sets the cells and any buckets, and returns the commitment to each page.
func (c *Commitment) commitOutcomes(workers parallel.Pool, l *inference.Layout) ([]group.Point, error) {
	c.cells = make([]uint16, len(c.outcomes))
	points, groups, cells := make([]group.Point, len(l.Pages)), pageGroups(l.Pagination), byPage(l.Pages, c.cells)
	if keepsBuckets(l) {
		c.buckets = make([]*group.Buckets, len(groups))
	}
	if err := workers.Each(len(groups), func(n int) {
		g := groups[n]
		table := l.Zones[g.zone].Table
		outcomes := l.Model.Outcomes(table)
		for k, page := range l.Pages[g.from:g.to] {
			own, rows := cells[g.from+k], c.set.rows[page.First:]
			for i, outcome := range c.outcomes[page.First:][:len(own)] {
				own[i] = rows[i]*uint16(outcomes) + outcome
			}
		}
		if c.buckets != nil {
			c.buckets[n] = pedersenprover.NewBuckets(cells[g.from:g.to], l.PageSize, l.Model.Cells(table))
			copy(points[g.from:], pedersenprover.Blind(c.buckets[n].Remainders(outcomes), c.blinders[g.from:g.to]))
		}
	}); err != nil || c.buckets != nil {
		return points, err
	}
	return commitColumn(l.Pagination, workers, c.outcomes, mostOutcomes(l.Model), c.blinders)
}

// commitReciprocals commits to 1/(X − v) for every record, and to each page's pad.
func (p *prover) commitReciprocals() error {
	groups, cells := pageGroups(p.Pagination), byPage(p.Pages, p.commitment.cells)
	byGroup := make([][]group.Point, len(groups))
	p.reciprocalBlinders = scalars.Random(len(p.Pages))
	if err := p.workers.Each(len(groups), func(n int) {
		g := groups[n]
		table, blinders := p.OfZone(p.Reciprocals, g.zone), p.reciprocalBlinders[g.from:g.to]
		if kept := p.commitment.buckets; kept != nil {
			byGroup[n] = pedersenprover.Blind(kept[n].Weigh(table), blinders)
		} else {
			byGroup[n] = pedersenprover.CommitFromTable(cells[g.from:g.to], p.PageSize, table, blinders)
		}
	}); err != nil {
		return err
	}
	points := slices.Concat(byGroup...)
	pedersenprover.AddValues(points, p.pagePads[1:])
	p.out.Points("H", points...)
	return nil
}
