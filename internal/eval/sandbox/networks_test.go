package sandbox

import (
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	onnxruntime "github.com/yalue/onnxruntime_go"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
)

var networks = flag.String("networks", "", "a pattern for exported networks of two classes, to hold against ONNX Runtime alone")

// Each must be admitted, and give the risks that the runtime gives for the file as it was exported. The times are only logged.
func TestExportedNetworksAgreeWithTheRuntimeAlone(t *testing.T) {
	if *networks == "" {
		t.Skip("run make networks")
	}
	must(0, ort.Load())
	pool := testPool(t, Options{}, Probe())
	for _, path := range must(filepath.Glob(*networks)) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			file, source, shape := must(os.ReadFile(path)), new(onnx.Model), []int(nil)
			must(0, proto.Unmarshal(file, source))
			for _, dim := range source.Graph.Input[0].Type.TensorType.Shape.Dim[1:] {
				shape = append(shape, int(dim.GetDimValue()))
			}
			m, err := model.Admit(file, model.Task{Shape: shape, Heads: model.Classifier(2), MaxBytes: 1 << 30, MaxCost: 4e9})
			if err != nil {
				t.Fatal(err)
			}
			width := bundle.Values(shape)
			records := int(min(max(3e9/m.Cost, 64), 1e8/uint64(width), 20_000))
			values, random := make([]float32, records*width), rand.New(rand.NewPCG(1, 2))
			for i := range values {
				values[i] = float32(random.IntN(255))
			}
			got, sandboxed := padded(t, pool, m, testFeatures(t, values, width))
			want, alone := inTheRuntime(t, file, source, values, shape)
			for i, scores := range want {
				if risk := riskOf(scores); got.At(i).Failed || math.Abs(got.At(i).Risk-risk) > 1e-4 {
					t.Fatalf("record %d gets %+v, and from the runtime alone %v", i, got.At(i), risk)
				}
			}
			each := float64(alone) / float64(records)
			t.Logf("%d records; alone %.3f ms each, %.2f of its cost; sandboxed and padded %.2f times that", records, each/1e6, each/float64(m.Cost), float64(sandboxed)/float64(alone))
		})
	}
}

func riskOf(scores [2]float64) float64 {
	if math.Abs(scores[0]+scores[1]-1) <= 1e-4 {
		return scores[1]
	}
	return 1 / (1 + math.Exp(scores[0]-scores[1]))
}

// padded runs a model as a hospital does, and returns all of its child's processor time.
func padded(t *testing.T, pool *Pool, m *model.Model, features *Features) (*Predictions, time.Duration) {
	plan := pool.Plan(m)
	run := must(pool.Start(plan, features, 1))
	defer run.Close()
	must(0, run.Load(t.Context(), 0))
	if plan.Uneven {
		run.PadTo(time.Duration(plan.Cost) * 3 / 2 * time.Duration(features.Len()))
	}
	predictions := must(run.Predict(t.Context(), 0))
	state := run.child.outcome()
	return predictions, state.UserTime() + state.SystemTime()
}

// inTheRuntime loads a file with a hospital's options, and runs it on each record. It skips one that the runtime refuses.
func inTheRuntime(t *testing.T, file []byte, source *onnx.Model, values []float32, shape []int) (scores [][2]float64, _ time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	options, began := must(ort.NewOptions()), cputime.Thread()
	defer options.Destroy()
	session, err := onnxruntime.NewDynamicAdvancedSessionWithONNXData(file, []string{source.Graph.Input[0].Name}, []string{source.Graph.Output[0].Name}, options)
	if err != nil {
		t.Skip(err)
	}
	defer session.Destroy()
	for width, out := bundle.Values(shape), make([]float32, 2); len(values) > 0; values = values[width:] {
		var inputs, outputs tensors
		lend(&inputs, values[:width], append([]int{1}, shape...)...)
		lend(&outputs, out, 1, 2)
		must(0, session.Run(inputs.values, outputs.values))
		inputs.destroy()
		outputs.destroy()
		scores = append(scores, [2]float64{float64(out[0]), float64(out[1])})
	}
	return scores, cputime.Thread() - began
}

func TestTensorFlowsErfcIsWrittenOut(t *testing.T) {
	b, values := onnx.NewBuilder(), []float32{0, 0.3, 1, 2.5}
	b.Output(b.Op("Erfc", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	for i, got := range mustRun(t, testPool(t, Options{}, Probe()), admit(t, b.Model().Bytes(), 1, 2), testFeatures(t, values, 1), 1) {
		if want := math.Erfc(float64(values[i])); math.Abs(got.Risk-want) > 1e-6 {
			t.Errorf("at %v it gives %+v, and should give %v", values[i], got, want)
		}
	}
}
