package challenge

import (
	"cmp"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const defaultSubgroupRecords = 5

// Grouping is the subgroups of one column: its values, or for numbers the cuts between bands.
type Grouping struct {
	Column string    `toml:"column" json:"column"`
	Values []string  `toml:"values,omitempty" json:"values"`
	Cuts   []float32 `toml:"cuts,omitempty" json:"cuts,omitempty"`
}

func (f *File) setGroupings(spec *wire.ChallengeSpec) {
	for _, g := range f.Subgroups {
		if len(g.Values) == 0 && len(g.Cuts) > 0 {
			g.Values = bands(g.Cuts)
		}
		spec.Groupings = append(spec.Groupings, &wire.Grouping{Column: g.Column, Values: g.Values, Cuts: g.Cuts})
	}
	spec.MinSubgroupRecords = f.MinSubgroupRecords
	if len(f.Subgroups) > 0 {
		spec.MinSubgroupRecords = cmp.Or(f.MinSubgroupRecords, defaultSubgroupRecords)
	}
}

func bands(cuts []float32) []string {
	names := []string{fmt.Sprint("under ", cuts[0])}
	for i, cut := range cuts[1:] {
		names = append(names, fmt.Sprint(cuts[i], " to under ", cut))
	}
	return append(names, fmt.Sprint(cuts[len(cuts)-1], " and over"))
}

func groupingsOf(spec *wire.ChallengeSpec) (groupings []Grouping) {
	for _, g := range spec.Groupings {
		groupings = append(groupings, Grouping{Column: g.Column, Values: g.Values, Cuts: g.Cuts})
	}
	return groupings
}
