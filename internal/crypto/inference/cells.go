package inference

import (
	"slices"
	"unsafe"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// This file commits to the two columns that follow from each record's cell: its outcome, and its reciprocal. Each is a weighted
// sum of the same buckets, one for each cell of a page. So where they fit in memory they are filled once, before the coin.

// A pageGroup has as many pages of one zone as the processor has lanes.
type pageGroup struct{ zone, from, to int }

func (p *pagination) pageGroups() (groups []pageGroup) {
	const lanes = 8
	for k, page := range p.pages {
		if last := len(groups) - 1; last < 0 || groups[last].zone != page.zone || k-groups[last].from == lanes {
			groups = append(groups, pageGroup{page.zone, k, k})
		}
		groups[len(groups)-1].to++
	}
	return groups
}

// keepsBuckets allows them as much memory as the outcomes and the cells have, or 1 MiB.
func (l *layout) keepsBuckets() bool {
	buckets := 0
	for _, page := range l.pages {
		if !pedersen.UsesBuckets(l.model.cells(page.table), l.pageSize) {
			return false
		}
		buckets += l.model.cells(page.table)
	}
	return buckets <= max(4*l.records*l.tables(), 1<<20)/int(unsafe.Sizeof(group.Point{}))
}

// commitOutcomes sets the cells and any buckets, and returns the commitment to each page.
func (c *Commitment) commitOutcomes(workers parallel.Pool, l *layout) ([]group.Point, error) {
	c.cells = make([]uint16, len(c.outcomes))
	points, groups, cells := make([]group.Point, len(l.pages)), l.pageGroups(), byPage(l.pages, c.cells)
	if l.keepsBuckets() {
		c.buckets = make([]*group.Buckets, len(groups))
	}
	if err := workers.Each(len(groups), func(n int) {
		g := groups[n]
		table := l.zones[g.zone].table
		outcomes := l.model.outcomes(table)
		for k, page := range l.pages[g.from:g.to] {
			own, rows := cells[g.from+k], c.set.rows[page.first:]
			for i, outcome := range c.outcomes[page.first:][:len(own)] {
				own[i] = rows[i]*uint16(outcomes) + outcome
			}
		}
		if c.buckets != nil {
			c.buckets[n] = pedersen.NewBuckets(cells[g.from:g.to], l.pageSize, l.model.cells(table))
			copy(points[g.from:], pedersen.Blind(c.buckets[n].Remainders(outcomes), c.blinders[g.from:g.to]))
		}
	}); err != nil || c.buckets != nil {
		return points, err
	}
	return l.commitColumn(workers, c.outcomes, l.model.mostOutcomes(), c.blinders)
}

// commitReciprocals commits to 1/(X − v) for every record, and to each page's pad.
func (p *prover) commitReciprocals() error {
	groups, cells := p.pageGroups(), byPage(p.pages, p.commitment.cells)
	byGroup := make([][]group.Point, len(groups))
	p.reciprocalBlinders = scalars.Random(len(p.pages))
	if err := p.workers.Each(len(groups), func(n int) {
		g := groups[n]
		table, blinders := p.ofZone(p.reciprocals, g.zone), p.reciprocalBlinders[g.from:g.to]
		if kept := p.commitment.buckets; kept != nil {
			byGroup[n] = pedersen.Blind(kept[n].Weigh(table), blinders)
		} else {
			byGroup[n] = pedersen.CommitFromTable(cells[g.from:g.to], p.pageSize, table, blinders)
		}
	}); err != nil {
		return err
	}
	points := slices.Concat(byGroup...)
	pedersen.AddValues(points, p.pagePads[1:])
	p.out.Points("H", points...)
	return nil
}
