package form

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// maxCategories bounds the categories of one feature, and maxDictionaryBytes all the columns, which travel with every receipt.
const maxCategories, maxDictionaryBytes = 1000, 64 << 10

// Dictionary returns a column for each of a challenge's features, in order.
func Dictionary(spec *wire.ChallengeSpec) []*wire.Column {
	columns, given := make([]*wire.Column, len(spec.Features)), spec.Columns
	for i, name := range spec.Features {
		if len(given) > 0 && given[0].GetName() == name {
			columns[i], given = given[0], given[1:]
		} else {
			columns[i] = &wire.Column{Name: name}
		}
	}
	return columns
}

// checkDictionary runs after the check that there is a scale for every feature or for none.
func checkDictionary(spec *wire.ChallengeSpec) error {
	if proto.Size(&wire.ChallengeSpec{Columns: spec.Columns}) > maxDictionaryBytes {
		return fmt.Errorf("the columns' categories and texts may take %d KiB in all; shorten them", maxDictionaryBytes>>10)
	}
	given := spec.Columns
	for i, c := range Dictionary(spec) {
		if len(given) > 0 && given[0] == c {
			given = given[1:]
			if err := checkColumn(spec, c); err != nil {
				return fmt.Errorf("the column %q: %w", c.Name, err)
			}
		}
		if len(spec.Scales) == 0 {
			continue
		}
		s := spec.Scales[i]
		if s.Missing != c.Missing || (len(c.Categories) > 0 && !proto.Equal(s, CategoryScale(c))) {
			return fmt.Errorf("the scale of %q does not fit its column", c.Name)
		}
	}
	if len(given) > 0 {
		return fmt.Errorf("the column %q is not a feature, or is out of the features' order", given[0].GetName())
	}
	return nil
}

// CategoryScale returns the scale of a column of categories, which holds their places in the list.
func CategoryScale(c *wire.Column) *wire.Scale {
	return &wire.Scale{High: int32(len(c.Categories) - 1), Missing: c.Missing}
}

func checkColumn(spec *wire.ChallengeSpec, c *wire.Column) error {
	isGrouping := func(g *wire.Grouping) bool { return g.Column == c.Name }
	isPadded := func(name string) bool { return name != strings.TrimSpace(name) }
	switch {
	case len(spec.Shape) > 1 && (c.Missing || len(c.Categories) > 0):
		return errors.New("only a table can have missing values or categories")
	case len(c.Categories) == 1 || len(c.Categories) > maxCategories:
		return fmt.Errorf("give 2 to %d categories", maxCategories)
	case slices.ContainsFunc(c.Categories, isPadded):
		return errors.New("a category cannot begin or end with a space")
	case c.Missing && slices.ContainsFunc(spec.Groupings, isGrouping):
		return errors.New(`it gives subgroups, so it cannot be missing; give it a category such as "unknown"`)
	}
	return errors.Join(checkDistinct("category", c.Categories), CheckText("the unit", c.Unit, 40), CheckText("the description", c.Description, 400))
}
