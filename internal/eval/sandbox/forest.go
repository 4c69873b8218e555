package sandbox

import (
	"math"
	"slices"

	onnxruntime "github.com/yalue/onnxruntime_go"

	"github.com/tallyboard/tallyboard/internal/eval/forest"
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
	var want, got workspace
	if ok, err := s.run(&want, sample); !ok {
		return s, err
	}
	if ok, err := other.run(&got, sample); !ok || !slices.Equal(got.labels, want.labels) || !slices.EqualFunc(got.scores, want.scores, sameScore) {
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
		g.head, err = loadGraph(parts.Head, []string{j.InputName}, []string{parts.HeadOutput})
		if g.head == nil {
			return nil, err
		}
	}
	g.tail, err = loadGraph(parts.Tail, parts.TailInputs, j.outputNames())
	if g.tail == nil {
		return nil, err
	}
	return g, nil
}

func (g *splitGraph) run(space *workspace, inputs, outputs []onnxruntime.Value) (bool, error) {
	if g.head != nil {
		made := []onnxruntime.Value{nil} // only the runtime knows its shape
		if ok, err := g.head.run(space, inputs, made); !ok {
			return false, err
		}
		defer made[0].Destroy()
		inputs = made
	}
	features, ok := inputs[0].(*onnxruntime.Tensor[float32])
	if !ok {
		return false, nil
	}
	shape := features.GetShape()
	g.forest.Evaluate(&space.forest, features.GetData(), int(shape[1]))
	var results tensors
	defer results.destroy()
	if space.forest.Labels != nil {
		lend(&results, space.forest.Labels, int(shape[0]))
	}
	lend(&results, space.forest.Scores, int(shape[0]), g.forest.Width())
	if results.err != nil {
		return false, results.err
	}
	return g.tail.run(space, results.values, outputs)
}
