package sandbox

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// referenceRatio is the most of its cost that the reference model takes on the kind of processor
// that costs were fitted to.
const referenceRatio = 0.75

// Slowness returns how many times slower this machine is than [model.Model.Cost] assumes, and at least 1.
// It times a network of our own on made-up records, in processor time, and takes the best of
// several tries, since other work on the machine can make one of them twice as slow.
func (p *Pool) Slowness(ctx context.Context) (float64, error) {
	const inputs, width, records, tries = 4, 128, 16384, 5
	ones := func(count int) []float32 { return slices.Repeat([]float32{1.0 / width}, count) }
	b := onnx.NewBuilder()
	x := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, inputs), b.Constant(onnx.NewTensor(ones(inputs*width), inputs, width))})
	weights := b.Constant(onnx.NewTensor(ones(width*width), width, width))
	for range 4 {
		x = b.Op("MatMul", []string{x, weights})
	}
	b.Output(b.Op("MatMul", []string{x, b.Constant(onnx.NewTensor(ones(width), width, 1))}), onnx.DataType_FLOAT, 1)
	reference, err := model.Admit(b.Model().Bytes(), model.Task{Shape: []int{inputs}, Heads: model.Classifier(2)})
	if err != nil {
		return 0, err
	}
	features, err := NewFeatures(ones(records*inputs), inputs)
	if err != nil {
		return 0, err
	}
	defer features.Close()

	best := math.Inf(1)
	for try := 0; try < tries && best > 1; try++ {
		used, err := p.timeRun(ctx, reference, features)
		if err != nil {
			return 0, err
		}
		best = min(best, float64(used)/float64(reference.Cost*records)/referenceRatio)
	}
	return max(best, 1), nil
}

// timeRun returns the processor time that a model takes once it is loaded.
func (p *Pool) timeRun(ctx context.Context, m *model.Model, features *Features) (time.Duration, error) {
	run, err := p.begin(requestFor(m, features.Len(), 1), features)
	if err != nil {
		return 0, err
	}
	defer run.Close()
	if err := run.Load(ctx, 0); err != nil {
		return 0, err
	}
	loading := run.child.cpuTime()
	if _, err := run.Predict(ctx, 0); err != nil {
		return 0, err
	}
	state := run.child.outcome()
	return state.UserTime() + state.SystemTime() - loading, nil
}
