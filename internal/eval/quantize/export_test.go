package quantize

import (
	"errors"
	"math"
	"slices"
	"testing"

	onnxruntime "github.com/yalue/onnxruntime_go"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// run returns a file's outputs in the stock runtime, for records of this shape.
func run(t *testing.T, file []byte, features []float32, record ...int) (outputs [][]float64) {
	m, names := new(onnx.Model), []string(nil)
	if err := errors.Join(ort.Load(), proto.Unmarshal(file, m)); err != nil {
		t.Fatal(err)
	}
	for _, output := range m.Graph.Output {
		names = append(names, output.Name)
	}
	shape := onnxruntime.Shape{int64(len(features) / count(record))}
	for _, side := range record {
		shape = append(shape, int64(side))
	}
	options := must(onnxruntime.NewSessionOptions())
	defer options.Destroy()
	options.SetIntraOpNumThreads(1)
	session := must(onnxruntime.NewDynamicAdvancedSessionWithONNXData(file, []string{m.Graph.Input[0].Name}, names, options))
	defer session.Destroy()
	input, values := must(onnxruntime.NewTensor(shape, features)), make([]onnxruntime.Value, len(names))
	defer input.Destroy()
	if err := session.Run([]onnxruntime.Value{input}, values); err != nil {
		t.Fatal(err)
	}
	for _, value := range values {
		defer value.Destroy()
		switch value := value.(type) {
		case *onnxruntime.Tensor[int64]:
			outputs = append(outputs, onnx.NewTensor(value.GetData()).Numbers())
		case *onnxruntime.Tensor[float64]:
			outputs = append(outputs, slices.Clone(value.GetData()))
		case *onnxruntime.Tensor[float32]:
			outputs = append(outputs, onnx.NewTensor(value.GetData()).Numbers())
		}
	}
	return outputs
}

func integersOf(t *testing.T, scales []*wire.Scale, features []float32) []int32 {
	integers := make([]int32, len(features))
	for i, value := range features {
		var inside bool
		integers[i], inside = scale.Round(scales[i%len(scales)], value)
		if !inside {
			t.Fatalf("%v is not on the scale %v", value, scales[i%len(scales)])
		}
	}
	return integers
}

// checkExport requires the exported file to give every record the integer model's class, bin and risk.
func checkExport(t *testing.T, name string, m *Model, features []float32) {
	integers, outputs := integersOf(t, m.scales, features), run(t, m.ONNX(), features, m.shape...)
	outcomes, risks := make([]uint16, len(outputs[0])), m.Risks(integers)
	m.Integer.Evaluator().Outcomes(integers, outcomes)
	for i, outcome := range outcomes {
		wrong := int(outputs[0][i]) != m.Integer.Heads[0].Class(int(outcome))
		if len(m.Integer.Heads[0].Cuts) > 1 {
			wrong = wrong || int(outputs[2][i]) != int(outcome) || math.Abs(outputs[1][2*i+1]-float64(risks[i])) > 1e-6
		}
		if wrong {
			t.Fatalf("%s: the exported file does not give record %d the outcome %d", name, i, outcome)
		}
	}
}

func TestTheExportedFileIsTheIntegerModel(t *testing.T) {
	features := randomRecords(500)
	for i := range features {
		features[i] *= 0.987 // so that the file has to round them
	}
	for _, builds := range []map[string]func(graph) string{provable, curved} {
		for name, build := range builds {
			admitted := must(model.Admit(file(build), model.Task{Shape: []int{2}, Heads: model.Classifier(2)}))
			checkExport(t, name, must(Convert(admitted, scales, binningtest.Equal(16))), features)
		}
	}
}
