package sandbox

import (
	"encoding/json"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	onnxruntime "github.com/yalue/onnxruntime_go"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/eval/segment"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var networks = flag.String("networks", "", "a pattern for the networks of testdata/networks.py, to hold against ONNX Runtime alone")

// An exported network has two classes, or draws a mask that is scored by Dice, surface Dice and HD95 in three regions.
type exported struct {
	Least, Most []int
	Draws       bool

	file     []byte
	graph    *onnx.Graph
	admitted *model.Model
}

var tumour = []*wire.Target{{Label: "tumour", Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: 10_000, Parts: 1}, Mask: &wire.Mask{
	Input: "x", Axes: 3, Labels: []uint32{0, 1, 2, 3}, Tolerances: []float64{2, 2, 2}, Hd95Cap: 100,
	Regions: []*wire.Region{{Labels: []uint32{1, 2, 3}}, {Labels: []uint32{1, 3}}, {Labels: []uint32{3}}},
}}}

func readExported(t *testing.T, path string) (n exported) {
	source := new(onnx.Model)
	n.file = must(os.ReadFile(path))
	must(0, proto.Unmarshal(n.file, source))
	n.graph = source.Graph
	task := model.Task{Heads: model.Classifier(2), MaxBytes: 1 << 30, MaxCost: 1e11}
	about, err := os.ReadFile(path + ".json")
	if err == nil {
		must(0, json.Unmarshal(about, &n))
		task.Inputs = []bundle.Input{{Name: "x", Least: n.Least, Most: n.Most}}
	} else {
		for _, dim := range n.graph.Input[0].Type.TensorType.Shape.Dim[1:] {
			task.Shape = append(task.Shape, int(dim.GetDimValue()))
		}
		n.Least, n.Most = task.Shape, task.Shape
	}
	if n.Draws {
		task.Heads, task.Masks = nil, bundle.MasksIn(tumour, task.Inputs)
	}
	n.admitted, err = model.Admit(n.file, task)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

// madeUpFor returns some seconds' worth of records, whose sides are drawn evenly.
func madeUpFor(n exported) (records []bundlefile.Tensor) {
	random := rand.New(rand.NewPCG(1, 2))
	for range min(max(6e9/n.admitted.Cost, 64), 6e8/uint64(bundle.Values(n.Most)), 4e10/n.admitted.Cost, 20_000) {
		var record bundlefile.Tensor
		for axis, least := range n.Least {
			record.Shape = append(record.Shape, least+random.IntN(n.Most[axis]-least+1))
		}
		for i := range sized(&record.Floats, bundle.Values(record.Shape)) {
			record.Floats[i] = float32(random.IntN(255))
		}
		records = append(records, record)
	}
	return records
}

func (n exported) features(t *testing.T, records []bundlefile.Tensor) *Features {
	if n.admitted.Bundle != nil {
		return bundlesOf(t, len(records), func(i int) []byte { return bundlefile.AppendTensor(nil, records[i].Shape, records[i].Floats) })
	}
	var values []float32
	for _, record := range records {
		values = append(values, record.Floats...)
	}
	return testFeatures(t, values, bundle.Values(n.Most))
}

// judge returns one for so many patients with the same speckled truth, or nil if the network draws no mask.
func (n exported) judge(t *testing.T, patients int) *segment.Judge {
	if !n.Draws {
		return nil
	}
	target, random := n.admitted.Outputs.Masks[0].Target, rand.New(rand.NewPCG(3, 4))
	labels := make([]float32, bundle.Values(target.Most))
	for i := range labels {
		labels[i] = float32(random.IntN(4))
	}
	truth, _ := segment.AppendTruth(target, nil, target.Most, []float64{1, 0.9, 1.3}, labels)
	return segment.NewJudge(tumour, n.admitted.Bundle, patientsFile(t, patients, func(int) []byte { return truth }), patients)
}

// Each must be admitted, and give the risks or the masks that the runtime gives for the file as it was exported. The times are only logged.
func TestExportedNetworksAgreeWithTheRuntimeAlone(t *testing.T) {
	if *networks == "" {
		t.Skip("run make networks")
	}
	must(0, ort.Load())
	pool := testPool(t, Options{}, Probe())
	for _, path := range must(filepath.Glob(*networks)) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			n := readExported(t, path)
			records := madeUpFor(n)
			got, masks, sandboxed := padded(t, pool, n.admitted, n.features(t, records), n.judge(t, len(records)))
			alone := n.inTheRuntime(t, records, func(i int, shape []int64, scores []float32) {
				if n.Draws {
					target := n.admitted.Outputs.Masks[0].Target
					if want := make([]byte, target.Bytes()); !segment.Pack(target, target.Sides(records[i].Shape), shape, scores, want) || !slices.Equal(masks[i], want) {
						t.Fatalf("record %d gets another mask from the runtime alone", i)
					}
				} else if risk := riskOf(float64(scores[0]), float64(scores[1])); got.At(i).Failed || math.Abs(got.At(i).Risk-risk) > 1e-4 {
					t.Fatalf("record %d gets %+v, and from the runtime alone %v", i, got.At(i), risk)
				}
			})
			each := float64(alone) / float64(len(records))
			t.Logf("%d records; alone %.3f ms each, %.2f of its cost; sandboxed and padded %.2f times that", len(records), each/1e6, each/float64(n.admitted.Cost), float64(sandboxed)/float64(alone))
			if unpadded, err := os.ReadFile(path + ".unpadded"); err == nil {
				alone = exported{file: unpadded, graph: &onnx.Graph{Input: n.graph.Input[:1], Output: n.graph.Output}}.inTheRuntime(t, records, func(int, []int64, []float32) {})
				t.Logf("and %.2f times the runtime's on the same network at each patient's own sides", float64(sandboxed)/float64(alone))
			}
		})
	}
}

func riskOf(no, yes float64) float64 {
	if math.Abs(no+yes-1) <= 1e-4 {
		return yes
	}
	return 1 / (1 + math.Exp(no-yes))
}

// padded runs a model as a hospital does. It returns all of its child's processor time, and the judge's.
func padded(t *testing.T, pool *Pool, m *model.Model, features *Features, judge *segment.Judge) (_ *Predictions, masks [][]byte, spent time.Duration) {
	pool.insist() // as a hospital does once a child has starved
	plan := pool.Plan(m)
	run := must(pool.Start(plan, features, 1))
	defer run.Close()
	must(0, run.Load(t.Context(), 0))
	if plan.Uneven {
		run.PadTo(time.Duration(plan.Cost) * 3 / 2 * time.Duration(features.Len()))
	}
	run.Judge(func(patient int, drawn [][]byte) error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		began := cputime.Thread()
		err := judge.Score(patient, drawn)
		masks, spent = append(masks, drawn[0]), spent+cputime.Thread()-began
		return err
	})
	predictions := must(run.Predict(t.Context(), 0))
	state := run.child.outcome()
	t.Logf("a record costs %v, of which %v is uneven, and %v to judge", time.Duration(plan.Cost), time.Duration(m.UnevenCost), judge.Cost())
	return predictions, masks, spent + state.UserTime() + state.SystemTime()
}

// inTheRuntime loads the file with a hospital's options, and runs it on each record. It skips one that the runtime refuses.
func (n exported) inTheRuntime(t *testing.T, records []bundlefile.Tensor, check func(record int, shape []int64, scores []float32)) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	options, began := must(ort.NewOptions()), cputime.Thread()
	defer options.Destroy()
	var names []string
	for _, in := range n.graph.Input {
		names = append(names, in.Name)
	}
	session, err := onnxruntime.NewDynamicAdvancedSessionWithONNXData(n.file, names, []string{n.graph.Output[0].Name}, options)
	if err != nil {
		t.Skip(err)
	}
	defer session.Destroy()
	shape := []int64{1, 2}
	if n.Draws {
		shape = n.admitted.Outputs.Masks[0].Shape
	}
	out, spent := make([]float32, bundle.Values(shape)), cputime.Thread()-began
	for i, record := range records {
		given := []bundlefile.Tensor{record}
		if in := (bundle.Input{Least: n.Least, Most: n.Most}); len(names) > 1 {
			given = []bundlefile.Tensor{{Shape: n.Most, Floats: bundle.Pad(nil, in, record.Shape, record.Floats)}, {Shape: in.ValidShape(), Floats: in.Valid(nil, record.Shape)}}
		}
		began = cputime.Thread()
		var inputs, outputs tensors
		for _, in := range given {
			lend(&inputs, in.Floats, append([]int{1}, in.Shape...)...)
		}
		lendShaped(&outputs, out, shape)
		must(0, session.Run(inputs.values, outputs.values))
		inputs.destroy()
		outputs.destroy()
		spent += cputime.Thread() - began
		check(i, shape, out)
	}
	return spent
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
