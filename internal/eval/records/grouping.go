package records

import (
	"math"
	"slices"
	"strconv"
)

// A Grouping divides records into subgroups by one column, which may also be a feature.
type Grouping struct {
	Column string
	// Values names the subgroups. Without Cuts, a cell holds one of them, as a label does.
	Values []string
	// Cuts are for a column of numbers: where each subgroup after the first begins, rising.
	Cuts []float32
}

// subgroupColumn returns the column that adds a grouping's digit to each record's stratum.
// It must come after the groupings before it.
func (b *builder) subgroupColumn(g Grouping, first bool) column {
	spellings := spellingsOf(g.Values)
	return column{name: g.Column, addText: func(text string) error {
		value, err := g.subgroupOf(text, spellings)
		if first || len(b.set.Strata) == 0 { // there is no stratum yet if the first grouping's cells were all empty
			b.set.Strata = append(b.set.Strata, 0)
		}
		stratum := &b.set.Strata[len(b.set.Strata)-1]
		*stratum = *stratum*len(g.Values) + value
		return err
	}}
}

func (g Grouping) subgroupOf(text string, spellings *spellings) (int, error) {
	if g.Cuts == nil {
		if value, ok := spellings.find(text); ok {
			return value, nil
		}
		return 0, notOneOf("subgroups", g.Values)
	}
	x, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(x) {
		return 0, notNumber(text)
	}
	value, atCut := slices.BinarySearch(g.Cuts, float32(x))
	if atCut {
		value++
	}
	return value, nil
}

// A textColumn is one that a file needs beside the features.
type textColumn struct {
	name string
	cell func(record int) string
}

// textColumns returns those that make a saved set read back the same.
func (s *Set) textColumns() (columns []textColumn) {
	for place := 0; s.Labels != nil && place < len(s.Schema.Targets); place++ {
		columns = append(columns, s.truthCells(place)...)
	}
	if s.IDs != nil {
		columns = append(columns, textColumn{s.Schema.idColumn(), func(i int) string { return s.IDs[i] }})
	}
	below := 1
	for _, g := range slices.Backward(s.Schema.Groupings) {
		if unit := below; s.Strata != nil && !slices.Contains(s.Schema.Features, g.Column) {
			columns = append(columns, textColumn{g.Column, func(i int) string { return g.cell(s.Strata[i] / unit % len(g.Values)) }})
		}
		below *= len(g.Values)
	}
	return columns
}

// cell returns text that reads as a subgroup.
func (g Grouping) cell(value int) string {
	switch {
	case g.Cuts == nil:
		return g.Values[value]
	case value == 0:
		return formatFeature(math.Nextafter32(g.Cuts[0], float32(math.Inf(-1))))
	}
	return formatFeature(g.Cuts[value-1])
}
