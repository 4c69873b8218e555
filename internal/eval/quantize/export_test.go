package quantize

import (
	"errors"
	"slices"
	"testing"

	onnxruntime "github.com/yalue/onnxruntime_go"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel/steponnx"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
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

// checkExport requires the exported file to give every record the integer model's class and bin, and that bin's risk.
func checkExport(t *testing.T, name string, m *Model, features []float32) {
	integers, outputs := integersOf(t, m.scales, features), run(t, m.ONNX(), features, m.shape...)
	outcomes := make([]uint16, len(outputs[0]))
	m.Integer.Evaluator().Outcomes(integers, outcomes)
	for i, outcome := range outcomes {
		wrong := int(outputs[0][i]) != m.Integer.Heads[0].Class(int(outcome))
		if len(m.Integer.Heads[0].Cuts) > 1 {
			wrong = wrong || int(outputs[2][i]) != int(outcome) || outputs[1][2*i+1] != float64(m.bins[0].Risks[outcome])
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
			checkExport(t, name, must(inBins(admitted, scales, binningtest.Equal(16))), features)
		}
	}
}

const double = onnx.DataType_DOUBLE

// A Model is a converted one in its bins.
type Model struct {
	*stepmodel.Model
	shape  []int
	scales []*wire.Scale
	bins   []*binning.Bins
}

// inBins converts a model, reads it back from its file, and cuts it at the edges of each table's bins.
func inBins(admitted *model.Model, scales []*wire.Scale, bins ...*binning.Bins) (*Model, error) {
	m, err := Convert(admitted, scales)
	if err != nil {
		return nil, err
	}
	m, bins = must(stepmodel.Parse(m.Bytes(), intmodel.MaxSize)), slices.Clone(bins)
	for head, b := range bins {
		if b == nil || m.Integer.Heads[head].Scores > 1 {
			bins[head] = nil
			continue
		}
		t := &wire.Target{Threshold: b.Threshold}
		if !b.Clinical {
			t = &wire.Target{Classes: make([]string, 2)}
		}
		bins[head] = new(*b)
		bins[head].Cuts = lists.Map(b.Edges, m.Keys(head, target.Table{Target: t}))
	}
	return &Model{must(m.In(make([]target.Table, len(bins)), bins)), admitted.Shape, scales, bins}, nil
}

func (m *Model) ONNX() []byte { return steponnx.Export(m.Model, m.shape, m.scales) }

// Risks returns those of the first head, before its bins.
func (m *Model) Risks(features []int32) (risks []float32) {
	for _, score := range m.Scores(features)[0] {
		risks = append(risks, float32(m.Links[0].At(score)))
	}
	return risks
}
