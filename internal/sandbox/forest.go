package sandbox

import (
	"math"
	"slices"

	onnxruntime "github.com/yalue/onnxruntime_go"

	"github.com/tallyboard/tallyboard/internal/forest"
)

// trialRecords is how many records both engines must agree on.
const trialRecords = 128

// withForest returns a session that leaves the model's trees to package forest.
// It returns s itself if that package declines them, or if the two sessions differ
// on a sample of the records. Nobody is told which: it may depend on the records.
func (s *session) withForest(features []float32) (*session, error) {
	split, err := loadSplit(s.job)
	if split == nil {
		return s, err
	}
	return s.replaceIfSame(&session{job: s.job, engine: split}, features)
}

func (s *session) replaceIfSame(other *session, features []float32) (*session, error) {
	var sample []float32
	for i, count := 0, min(trialRecords, s.Batch, s.Records); i < count; i++ {
		sample = append(sample, features[i*s.Records/count*s.width():][:s.width()]...)
	}
	want, err := s.result(sample)
	if want == nil {
		return s, err
	}
	got, err := other.result(sample)
	if got == nil || !slices.Equal(got.labels, want.labels) || !slices.EqualFunc(got.scores, want.scores, sameScore) {
		return s, err
	}
	return other, nil
}

func sameScore(a, b float64) bool {
	return math.Float64bits(a) == math.Float64bits(b) || math.IsNaN(a) && math.IsNaN(b)
}

// A splitGraph is an engine that runs a model as [forest.Parts].
type splitGraph struct {
	head, tail *graph // head may be nil
	forest     *forest.Forest
}

// loadSplit returns nil if the runtime must run the whole model.
func loadSplit(j *job) (*splitGraph, error) {
	parts, err := forest.Split(j.Model)
	if err != nil {
		return nil, nil
	}
	g := &splitGraph{forest: parts.Forest}
	if parts.Head != nil {
		if g.head, err = loadGraph(parts.Head, []string{j.InputName}, []string{parts.HeadOutput}); g.head == nil {
			return nil, err
		}
	}
	if g.tail, err = loadGraph(parts.Tail, parts.TailInputs, j.outputNames()); g.tail == nil {
		return nil, err
	}
	return g, nil
}

func (g *splitGraph) run(inputs ...onnxruntime.Value) (_ []onnxruntime.Value, err error) {
	if g.head != nil {
		if inputs, err = g.head.run(inputs...); inputs == nil {
			return nil, err
		}
		defer inputs[0].Destroy()
	}
	features, ok := inputs[0].(*onnxruntime.Tensor[float32])
	if !ok {
		return nil, nil
	}
	shape := features.GetShape()
	labels, scores := g.forest.Evaluate(features.GetData(), int(shape[1]))
	var results []onnxruntime.Value
	if labels != nil {
		tensor, err := onnxruntime.NewTensor(shape[:1], labels)
		if err != nil {
			return nil, err
		}
		defer tensor.Destroy()
		results = append(results, tensor)
	}
	tensor, err := onnxruntime.NewTensor(onnxruntime.Shape{shape[0], int64(g.forest.Width())}, scores)
	if err != nil {
		return nil, err
	}
	defer tensor.Destroy()
	return g.tail.run(append(results, tensor)...)
}
