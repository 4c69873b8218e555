package sandbox

import (
	"errors"
	"slices"
	"sync/atomic"

	onnxruntime "github.com/yalue/onnxruntime_go"
	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/model"
	"github.com/tallyboard/tallyboard/internal/onnx"
)

// predict is a child's task. Its error is always the machine's trouble.
func predict(j *job, features []float32) ([]byte, error) {
	reply := make([]byte, j.Records*predictionBytes)
	s, err := newSession(j, features)
	if err != nil {
		return nil, err
	}
	if s == nil {
		putPredictions(reply, allFailed(j.Records))
		return reply, nil
	}
	// The session is not destroyed: exiting frees it faster.
	var (
		threads errgroup.Group
		taken   atomic.Int64
	)
	for range j.Threads {
		threads.Go(func() error {
			for {
				start := int(taken.Add(1)-1) * j.Batch
				if start >= j.Records {
					return nil
				}
				end := min(start+j.Batch, j.Records)
				predictions, err := s.predictBatch(features[start*j.width() : end*j.width()])
				if err != nil {
					return err
				}
				putPredictions(reply[start*predictionBytes:], predictions)
			}
		})
	}
	return reply, threads.Wait()
}

// A session is a loaded model. Any number of threads may run it at once.
type session struct {
	*job
	engine engine
}

// An engine computes a model's outputs for a batch, which the caller must
// destroy. It returns none if the model gives an error.
type engine interface {
	run(inputs ...onnxruntime.Value) (outputs []onnxruntime.Value, trouble error)
}

// A graph is an ONNX file that the runtime has loaded.
type graph struct {
	runtime *onnxruntime.DynamicAdvancedSession
	outputs int
}

// loadGraph returns nil if the runtime refuses the file.
func loadGraph(file []byte, inputs, outputs []string) (*graph, error) {
	options, err := onnxruntime.NewSessionOptions()
	if err != nil {
		return nil, err
	}
	defer options.Destroy()
	// The runtime's own threads would split sums, and so round them, by their number.
	if err := errors.Join(options.SetIntraOpNumThreads(1), options.SetInterOpNumThreads(1)); err != nil {
		return nil, err
	}
	g := &graph{outputs: len(outputs)}
	if ok, err := attempt(func() (err error) {
		g.runtime, err = onnxruntime.NewDynamicAdvancedSessionWithONNXData(file, inputs, outputs, options)
		return err
	}); !ok {
		return nil, err
	}
	return g, nil
}

func (g *graph) run(inputs ...onnxruntime.Value) ([]onnxruntime.Value, error) {
	outputs := make([]onnxruntime.Value, g.outputs)
	if ok, err := attempt(func() error { return g.runtime.Run(inputs, outputs) }); !ok {
		return nil, err
	}
	return outputs, nil
}

// newSession returns nil if the runtime refuses the model.
func newSession(j *job, features []float32) (*session, error) {
	whole, err := loadGraph(j.Model, []string{j.InputName}, j.outputNames())
	if whole == nil {
		return nil, err
	}
	s := &session{job: j, engine: whole}
	if j.Trees {
		return s.withForest(features)
	}
	return s, nil
}

// predictBatch runs each record of a batch alone if the model gives an error on
// the whole, so that one record cannot make its neighbours fail.
func (s *session) predictBatch(features []float32) ([]model.Prediction, error) {
	predictions, ok, err := s.run(features)
	if ok || err != nil {
		return predictions, err
	}
	for record := range slices.Chunk(features, s.width()) {
		alone, ok, err := s.run(record)
		if err != nil {
			return nil, err
		}
		if !ok {
			alone = allFailed(1)
		}
		predictions = append(predictions, alone...)
	}
	return predictions, nil
}

// run calls the engine once. If the model gives an error, ok is false.
func (s *session) run(features []float32) (predictions []model.Prediction, ok bool, err error) {
	r, err := s.result(features)
	if r == nil {
		return nil, false, err
	}
	// Outputs of a shape that admission did not foresee are the model's doing too.
	predictions, err = s.Outputs.Predict(len(features)/s.width(), r.labels, r.scores)
	return predictions, err == nil, nil
}

// A result holds a model's outputs for a batch.
type result struct {
	labels []int64
	scores []float64
}

// result returns nil if the model gives an error.
func (s *session) result(features []float32) (*result, error) {
	input, err := s.input(len(features)/s.width(), features)
	if err != nil {
		return nil, err
	}
	defer input.Destroy()
	outputs, err := s.engine.run(input)
	if outputs == nil {
		return nil, err
	}
	r := new(result)
	for _, output := range outputs {
		// The data is a copy in Go's memory, and outlives its tensor.
		switch tensor := output.(type) {
		case *onnxruntime.Tensor[int64]:
			r.labels = tensor.GetData()
		case *onnxruntime.Tensor[float64]:
			r.scores = tensor.GetData()
		}
		output.Destroy()
	}
	return r, nil
}

func (s *session) input(records int, features []float32) (onnxruntime.Value, error) {
	shape := onnxruntime.Shape{int64(records)}
	for _, size := range s.Shape {
		shape = append(shape, int64(size))
	}
	if s.InputType == onnx.DataType_FLOAT {
		return onnxruntime.NewTensor(shape, features)
	}
	doubles := make([]float64, len(features))
	for i, v := range features {
		doubles[i] = float64(v)
	}
	return onnxruntime.NewTensor(shape, doubles)
}
