package challenge

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Column is a feature's entry in the data dictionary.
type Column struct {
	// Missing overrules the one in [File], which says when to set it.
	Missing     *bool    `toml:"missing" json:"missing"`
	Categories  []string `toml:"categories,omitempty" json:"categories,omitempty"`
	Unit        string   `toml:"unit,omitempty" json:"unit,omitempty"`
	Description string   `toml:"description,omitempty" json:"description,omitempty"`
}

func (f *File) setColumns(spec *wire.ChallengeSpec) error {
	for _, name := range slices.Sorted(maps.Keys(f.Columns)) {
		if !slices.Contains(spec.Features, name) {
			return fmt.Errorf("there is a column %q, which is not one of the features", name)
		}
	}
	if !f.Missing && len(f.Columns) == 0 {
		return nil
	}
	for _, name := range spec.Features[:max(len(spec.Features)-int(spec.Encoder.GetWidth()), 0)] {
		given := cmp.Or(f.Columns[name], new(Column))
		missing := f.Missing && !slices.ContainsFunc(f.Subgroups, func(g Grouping) bool { return g.Column == name })
		c := &wire.Column{Name: name, Missing: *cmp.Or(given.Missing, &missing), Categories: given.Categories, Unit: given.Unit, Description: given.Description}
		if !proto.Equal(c, &wire.Column{Name: name}) {
			spec.Columns = append(spec.Columns, c)
		}
	}
	return nil
}

func columnsOf(spec *wire.ChallengeSpec) map[string]*Column {
	if len(spec.Columns) == 0 {
		return nil
	}
	columns := map[string]*Column{}
	for _, c := range spec.Columns {
		columns[c.Name] = &Column{Missing: new(c.Missing), Categories: c.Categories, Unit: c.Unit, Description: c.Description}
	}
	return columns
}

// An Entry is a feature's line in the data dictionary, in words.
type Entry struct {
	Name, Values, Description string
}

// Dictionary describes each feature, in order. It is nil if the organiser has described none.
func Dictionary(spec *wire.ChallengeSpec) (entries []Entry) {
	if len(spec.Columns) == 0 {
		return nil
	}
	for i, c := range form.Dictionary(spec) {
		values := "a number"
		if len(spec.Scales) > 0 && !isDefault(spec.Scales[i]) {
			s := spec.Scales[i]
			plain := func(n int32) string { return strconv.FormatFloat(scale.Value(s, n), 'f', -1, 64) }
			values = plain(s.Low) + " to " + plain(s.High)
		}
		if len(c.Categories) > 0 {
			coded := make([]string, len(c.Categories))
			for code, name := range c.Categories {
				coded[code] = fmt.Sprintf("%s (%d)", name, code)
			}
			values = strings.Join(coded, ", ")
		}
		if c.Unit != "" {
			values += ", in " + c.Unit
		}
		if c.Missing {
			values += "; may be missing"
		}
		entries = append(entries, Entry{c.Name, values, c.Description})
	}
	return entries
}

// isDefault reports whether a scale is the default one, or that times a power of ten. Its ends then say nothing of the feature.
func isDefault(s *wire.Scale) bool {
	power := math.Log10(scale.Value(s, s.High) / defaultScale.Max)
	return s.Low == -s.High && math.Abs(power-math.Round(power)) < 1e-9
}
