package challenge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const fewFeatures = 32

// A Cure is a change to one feature, which helps to make hospitals' records look like the public sample.
type Cure struct {
	Column string `json:"column"`
	// Scale is the finest that does so. If it is nil, none does, and the feature must be left out.
	Scale *Scale `json:"scale"`
	// Words says that to the organiser.
	Words string `json:"words"`
}

// Cures returns the changes after which none of some sets, each from [records.Compared], can be told from the sample.
// It returns nil if none is needed, if no feature would be left, or if the records are not a table.
//
// It makes the most telling feature ten times coarser, again and again, and leaves one out once nearly nothing is left of it.
// It then takes back the steps that turn out not to be needed, so each change is, though other choices may do as well.
// Each step reads every feature, so beyond fewFeatures it takes many at once, and takes nothing back.
func Cures(spec *wire.ChallengeSpec, sample *records.Set, sets []*records.Set) (cures []Cure) {
	if len(spec.Shape) > 0 || len(spec.Features) == 0 || len(spec.Inputs) > 0 {
		return nil
	}
	c := &curing{sample: records.Compared(sample), sets: sets, steps: make([]int, len(spec.Features))}
	for column, entry := range form.Dictionary(spec) {
		var own *wire.Scale
		if len(spec.Scales) > 0 {
			own = spec.Scales[column]
		}
		c.ladders = append(c.ladders, c.ladderOf(column, own, len(entry.Categories) > 0))
	}
	isWide := len(spec.Features) > fewFeatures
	for set := c.firstTold(); set != nil; set = c.firstTold() {
		telling := c.byTelling(set)
		for i, found := range telling {
			if i == 0 || (isWide && (found.auroc >= telling[0].auroc-0.05 || i < len(telling)/20)) {
				c.steps[found.column]++
			}
		}
		if len(c.kept()) == 0 {
			return nil
		}
	}
	for column, name := range spec.Features {
		for needed, step := c.steps[column], 0; step <= needed && !isWide; step++ {
			c.steps[column] = step
			if step == needed || c.firstTold() == nil {
				break
			}
		}
		switch step := c.steps[column]; {
		case step == len(c.ladders[column]):
			cures = append(cures, Cure{name, nil, fmt.Sprintf("leave %s out of features: no scale hides how it differs, unless that is a mistake in its unit or its gaps", name)})
		case step > 0 && len(spec.Scales) == 0:
			coarser := c.ladders[column][step]
			cures = append(cures, Cure{name, asInFile(coarser), fmt.Sprintf("round %s to steps of %g, in the sample and at every hospital", name, scale.Value(coarser, 1))})
		case step > 0:
			s := asInFile(c.ladders[column][step])
			number := func(x float64) string { return strconv.FormatFloat(x, 'f', -1, 64) }
			cures = append(cures, Cure{name, s, fmt.Sprintf("scales.%q = { min = %s, max = %s, decimals = %d }", name, number(s.Min), number(s.Max), *s.Decimals)})
		}
	}
	return cures
}

// curing is a search for cures.
type curing struct {
	sample *records.Set
	sets   []*records.Set
	// Each feature has a ladder of ever coarser scales, which starts with its own. The step beyond the last leaves it out.
	ladders [][]*wire.Scale
	steps   []int
}

// ladderOf has only scales that change some value, and that keep nine tenths of the sample from having the same one.
func (c *curing) ladderOf(column int, own *wire.Scale, isCategory bool) []*wire.Scale {
	ladder, values := []*wire.Scale{own}, columnOf(c.sample, column)
	all := slices.Clone(values)
	for _, set := range c.sets {
		all = append(all, columnOf(set, column)...)
	}
	if isCategory || len(values) == 0 {
		return ladder
	}
	finest, least, most := scale.MaxDecimals, float64(slices.Min(all)), float64(slices.Max(all))
	if own != nil {
		finest, least, most = int(own.Decimals)-1, scale.Value(own, own.Low), scale.Value(own, own.High)
	}
	for decimals := finest; decimals >= -scale.MaxDecimals; decimals-- {
		step := math.Pow10(-decimals)
		coarser, err := scale.New(math.Floor(least/step)*step, math.Ceil(most/step)*step, decimals)
		if err != nil || !dropsDigits(coarser, all) {
			continue
		}
		counts, commonest := map[int32]int{}, 0
		for _, value := range values {
			n, _ := scale.Round(coarser, value)
			counts[n]++
			commonest = max(commonest, counts[n])
		}
		if 10*commonest > 9*len(values) {
			break
		}
		ladder = append(ladder, coarser)
	}
	return ladder
}

// columnOf leaves out missing values.
func columnOf(set *records.Set, column int) (values []float32) {
	for i := range set.Len() {
		if value := set.Row(i)[column]; !math.IsNaN(float64(value)) {
			values = append(values, value)
		}
	}
	return values
}

func (c *curing) kept() (columns []int) {
	for column, step := range c.steps {
		if step < len(c.ladders[column]) {
			columns = append(columns, column)
		}
	}
	return columns
}

// difference is what a hospital would find of these features, on their present scales.
func (c *curing) difference(set *records.Set, columns []int) *records.Difference {
	only := func(whole *records.Set) *records.Set {
		part := new(records.Set)
		for _, column := range columns {
			part.Schema.Features, part.Schema.Scales = append(part.Schema.Features, whole.Schema.Features[column]), append(part.Schema.Scales, c.ladders[column][c.steps[column]])
		}
		for i := range whole.Len() {
			for _, column := range columns {
				part.Features = append(part.Features, whole.Row(i)[column])
			}
		}
		return part
	}
	return records.Distinguish(only(set), only(c.sample))
}

// firstTold returns a set that can be told from the sample, or nil. It moves that to the front, since it is likely to be the next one too.
func (c *curing) firstTold() *records.Set {
	for i, set := range c.sets {
		if d := c.difference(set, c.kept()); d != nil && d.Telling {
			c.sets = slices.Concat(c.sets[i:], c.sets[:i])
			return set
		}
	}
	return nil
}

type tellingColumn struct {
	column int
	auroc  float64
}

// byTelling returns the features, starting with the one that does most to give a set away.
func (c *curing) byTelling(set *records.Set) (all []tellingColumn) {
	for _, column := range c.kept() {
		d := c.difference(set, []int{column})
		if d.Telling { // as it is if it marks a part of the set, whatever its AUROC
			d.AUROC = 1 + d.AUROC/100
		}
		all = append(all, tellingColumn{column, d.AUROC})
	}
	slices.SortStableFunc(all, func(a, b tellingColumn) int { return cmp.Compare(b.auroc, a.auroc) })
	return all
}
