package training

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Coding turns a record's features into the model's inputs, which come in the order of its fields. Each names features by their places.
type Coding struct {
	// Numbers are centred and scaled. A gap counts as the centre.
	Numbers []int
	// Gaps are the numbers that may be missing. Each has a further input, which is 1 for a gap.
	Gaps []int
	// Levels have an input each, which is 1 for that category. A gap has none of them.
	Levels []Level
}

// A Level is one category of one feature.
type Level struct{ Feature, Category int }

// Inputs returns how many there are.
func (c Coding) Inputs() int { return len(c.Numbers) + len(c.Gaps) + len(c.Levels) }

// NeedsCoding reports whether a challenge has a feature with categories or gaps.
func NeedsCoding(challenge *wire.ChallengeSpec) bool {
	return slices.ContainsFunc(challenge.Columns, func(c *wire.Column) bool { return c.Missing || len(c.Categories) > 0 })
}

// codingOf takes each category for a number in a job that is not coded.
func codingOf(spec *wire.JobSpec, challenge *wire.ChallengeSpec) (c Coding, _ error) {
	columns := map[string]*wire.Column{}
	for _, column := range challenge.Columns {
		if column.Missing && !spec.Coded {
			return c, errors.New("this challenge's records may have gaps, so its jobs must be coded")
		}
		columns[column.Name] = column
	}
	for i, name := range challenge.Features {
		column := columns[name]
		if spec.Coded && len(column.GetCategories()) > 0 {
			for category := range column.Categories {
				c.Levels = append(c.Levels, Level{i, category})
			}
			continue
		}
		c.Numbers = append(c.Numbers, i)
		if column.GetMissing() {
			c.Gaps = append(c.Gaps, i)
		}
	}
	return c, nil
}

// code sets a record's inputs, in fixed point.
func (p *Plan) code(inputs []int64, record []float32) {
	for j, i := range p.Coding.Numbers {
		inputs[j] = 0
		if !math.IsNaN(float64(record[i])) {
			inputs[j] = scaled(record[i], p.Spec.Centres[i], p.Spec.Scales[i])
		}
	}
	inputs = inputs[len(p.Coding.Numbers):]
	for j, i := range p.Coding.Gaps {
		inputs[j] = indicator(math.IsNaN(float64(record[i])))
	}
	inputs = inputs[len(p.Coding.Gaps):]
	for j, level := range p.Coding.Levels {
		inputs[j] = indicator(record[level.Feature] == float32(level.Category))
	}
}

func indicator(holds bool) int64 {
	if holds {
		return One
	}
	return 0
}
