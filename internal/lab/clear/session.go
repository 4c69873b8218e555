package clear

import (
	"errors"
	"fmt"
	"time"

	onnxruntime "github.com/yalue/onnxruntime_go"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
)

const batchRecords = 1024

// A session runs one model on the calling thread, to which its goroutine must stay locked.
type session struct {
	runtime           *onnxruntime.DynamicAdvancedSession
	features, classes int
	cpu               time.Duration

	// The outputs of the last batch.
	probabilities []float32
	labels        []int64 // nil if the model gives none
}

func newSession(model []byte, features, classes int) (*session, error) {
	if err := ort.Load(); err != nil {
		return nil, err
	}
	input, outputs, err := valueNames(model)
	if err != nil {
		return nil, err
	}
	options, err := ort.NewOptions()
	if err != nil {
		return nil, err
	}
	defer options.Destroy()

	s := &session{features: features, classes: classes, probabilities: make([]float32, batchRecords*classes)}
	if len(outputs) == 2 {
		s.labels = make([]int64, batchRecords)
	}
	defer s.charge(cputime.Thread())
	s.runtime, err = onnxruntime.NewDynamicAdvancedSessionWithONNXData(model, []string{input}, outputs, options)
	if err != nil {
		return nil, fmt.Errorf("load the model: %w", err)
	}
	return s, nil
}

// valueNames returns the name of the input, and those of the probabilities and, if there is one, the label.
// The runtime could say, but would start a spinning thread on every core to do it.
func valueNames(model []byte) (input string, outputs []string, err error) {
	m := new(onnx.Model)
	if proto.Unmarshal(model, m) != nil || m.Graph == nil {
		return "", nil, errors.New("load the model: it is no ONNX file")
	}
	inputs, all, byType := m.Graph.GetInput(), m.Graph.GetOutput(), map[onnx.DataType][]string{}
	for _, output := range all {
		elements := output.GetType().GetTensorType().GetElemType()
		byType[elements] = append(byType[elements], output.Name)
	}
	probabilities, labels := byType[onnx.DataType_FLOAT], byType[onnx.DataType_INT64]
	if len(inputs) != 1 || len(probabilities) != 1 || len(labels) > 1 || len(all) != 1+len(labels) {
		return "", nil, errors.New("the model must have one input, one float32 output and at most one other, an int64 label")
	}
	return inputs[0].Name, append(probabilities, labels...), nil
}

// run fills the outputs for at most batchRecords records.
func (s *session) run(batch []float32) error {
	defer s.charge(cputime.Thread())
	n := len(batch) / s.features
	input, err := onnxruntime.NewTensor(onnxruntime.NewShape(int64(n), int64(s.features)), batch)
	if err != nil {
		return err
	}
	defer input.Destroy()
	probabilities, err := onnxruntime.NewTensor(onnxruntime.NewShape(int64(n), int64(s.classes)), s.probabilities[:n*s.classes])
	if err != nil {
		return err
	}
	defer probabilities.Destroy()
	outputs := []onnxruntime.Value{probabilities}
	if s.labels != nil {
		labels, err := onnxruntime.NewTensor(onnxruntime.NewShape(int64(n)), s.labels[:n])
		if err != nil {
			return err
		}
		defer labels.Destroy()
		outputs = append(outputs, labels)
	}
	if err := s.runtime.Run([]onnxruntime.Value{input}, outputs); err != nil {
		return fmt.Errorf("run the model: %w", err)
	}
	return nil
}

func (s *session) close() { s.runtime.Destroy() }

func (s *session) charge(since time.Duration) { s.cpu += cputime.Thread() - since }
