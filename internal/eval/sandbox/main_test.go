package sandbox

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// Variables are set before any init function runs.
var _ = func() handler {
	childHandler = predictOrMisbehave
	return childHandler
}()

func TestMain(m *testing.M) {
	if role := roles[os.Getenv(roleVariable)]; role != nil {
		role()
		return
	}
	m.Run()
}

// predictOrMisbehave stands for a runtime that a model has taken over: given a
// request from hostileRequest, a real child runs code of the test's choosing.
func predictOrMisbehave(req *request, loaded func() (source, error)) ([]byte, error) {
	name, argument, _ := strings.Cut(string(req.Model), " ")
	if attempts[name] == nil && misbehaviours[name] == nil {
		return predict(req, loaded)
	}
	read, err := loaded()
	if err != nil {
		return nil, err
	}
	features, err := read(new(workspace), 0, req.Records)
	if err != nil {
		return nil, err
	}
	if try, ok := attempts[name]; ok {
		return replyOf(readout.Prediction{Failed: try(argument, features) != nil}), nil
	}
	return misbehaviours[name](), nil
}

const (
	hostileBytes = 1 << 30
	maxBatch     = model.MaxBatch
)

// hostileRequest returns a request for one record of one feature.
func hostileRequest(name, argument string) *request {
	return &request{
		Model: []byte(name + " " + argument), Shape: []int{1}, Outputs: model.Outputs{Heads: model.Classifier(2)},
		Records: 1, Batch: 1, Threads: 1, memoryBytes: hostileBytes,
	}
}

// unadmittedRequest returns a request for a model of one feature that admission would refuse.
func unadmittedRequest(b *onnx.Builder, outputs model.Outputs, records int) *request {
	input := b.Model().Graph.Input[0]
	return &request{
		Model: b.Model().Bytes(), Inputs: []model.Input{{Name: input.Name, Type: input.Type.TensorType.ElemType}}, Shape: []int{1}, Outputs: outputs,
		Records: records, Batch: maxBatch, Threads: 1, memoryBytes: hostileBytes,
	}
}

func testPool(t testing.TB, options Options, support Support) *Pool {
	t.Helper()
	pool, err := newPool(options, support)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(pool.Close)
	return pool
}

// run sends a request that no admitted model need make to a child.
func (p *Pool) run(ctx context.Context, req *request, features *Features) (*Predictions, error) {
	r, err := p.begin(req, features)
	if err != nil {
		return nil, err
	}
	return p.finish(ctx, r, 0)
}

// nextChild returns the child that the pool's next run will use.
func nextChild(pool *Pool) *process {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	return pool.warm[0]
}

func testFeatures(t testing.TB, values []float32, width int) *Features {
	t.Helper()
	features, err := NewFeatures(values, width)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { features.Close() })
	return features
}

func admit(t testing.TB, file []byte, width, classes int) *model.Model {
	t.Helper()
	m, err := model.Admit(file, model.Task{Shape: []int{width}, Heads: model.Classifier(classes)})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func listed(p *Predictions, err error) (list []readout.Prediction, _ error) {
	for i := 0; p != nil && i < p.Len(); i++ {
		list = append(list, p.At(i))
	}
	return list, err
}

func failures(records int) []readout.Prediction {
	return slices.Repeat([]readout.Prediction{{Failed: true}}, records)
}

func mustRun(t testing.TB, pool *Pool, m *model.Model, features *Features, cores int) []readout.Prediction {
	t.Helper()
	predictions, err := listed(pool.Run(t.Context(), m, features, cores))
	if err != nil || len(predictions) != features.Len() {
		t.Fatalf("got %d predictions for %d records: %v", len(predictions), features.Len(), err)
	}
	return predictions
}

func normals(count int) []float32 {
	random := rand.New(rand.NewPCG(uint64(count), 0))
	values := make([]float32, count)
	for i := range values {
		values[i] = float32(random.NormFloat64() / 4)
	}
	return values
}

// network returns a two-class network with one hidden layer.
func network(t testing.TB, width, hidden int) *model.Model {
	b := onnx.NewBuilder()
	layer := func(x string, in, out int, activation string) string {
		weights := b.Constant(onnx.NewTensor(normals(in*out), in, out))
		return b.Op(activation, []string{b.Op("MatMul", []string{x, weights})})
	}
	x := layer(b.Input("x", onnx.DataType_FLOAT, width), width, hidden, "Relu")
	b.Output(layer(x, hidden, 2, "Softmax"), onnx.DataType_FLOAT, 2)
	return admit(t, b.Model().Bytes(), width, 2)
}
