package export

import (
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
)

// coded turns a record's features into the model's inputs, as the job's [training.Coding] does.
func coded(b *onnx.Builder, x string, plan *training.Plan) string {
	c := plan.Coding
	pick := func(features []int) string {
		places := lists.Convert[int64](features)
		return b.Op("Gather", []string{x, b.Constant(onnx.NewTensor(places, len(places)))}, onnx.Int("axis", 1))
	}
	var parts []string
	if len(c.Numbers) > 0 {
		var centres, scales []float32
		for _, i := range c.Numbers {
			centres, scales = append(centres, plan.Spec.Centres[i]), append(scales, plan.Spec.Scales[i])
		}
		numbers, centre := x, b.Constant(onnx.NewTensor(centres, len(centres)))
		if len(c.Levels) > 0 {
			numbers = pick(c.Numbers)
		}
		if len(c.Gaps) > 0 {
			numbers = b.Op("Where", []string{b.Op("IsNaN", []string{numbers}), centre, numbers})
		}
		numbers = b.Op("Sub", []string{numbers, centre})
		parts = append(parts, b.Op("Div", []string{numbers, b.Constant(onnx.NewTensor(scales, len(scales)))}))
	}
	if len(c.Gaps) > 0 {
		parts = append(parts, cast(b, b.Op("IsNaN", []string{pick(c.Gaps)}), onnx.DataType_FLOAT))
	}
	if len(c.Levels) > 0 {
		var (
			features   []int
			categories []float32
		)
		for _, level := range c.Levels {
			features, categories = append(features, level.Feature), append(categories, float32(level.Category))
		}
		is := b.Op("Equal", []string{pick(features), b.Constant(onnx.NewTensor(categories, len(categories)))})
		parts = append(parts, cast(b, is, onnx.DataType_FLOAT))
	}
	if len(parts) == 1 {
		return parts[0]
	}
	return b.Op("Concat", parts, onnx.Int("axis", 1))
}
