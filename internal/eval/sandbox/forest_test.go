package sandbox

import (
	_ "embed"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/eval/sklearntest"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
)

// sessions loads a model in this process, as a child would and with the runtime alone.
func sessions(t testing.TB, m *model.Model, values []float32) (chosen, stock *session) {
	t.Helper()
	if err := ort.Load(); err != nil {
		t.Fatal(err)
	}
	load := func(trees bool) *session {
		req := requestFor(m, len(values)/m.Shape[0], 1)
		req.Trees = req.Trees && trees
		s, err := newSession(req)
		if s == nil {
			t.Fatalf("the model did not load: %v", err)
		}
		return s
	}
	return load(true), load(false)
}

// checkForest requires a child's predictions to be those of the runtime alone.
func checkForest(t *testing.T, pool *Pool, m *model.Model, values []float32, wantSplit bool) {
	t.Helper()
	chosen, stock := sessions(t, m, values)
	if chosen.usesForest() != wantSplit {
		t.Errorf("our evaluator is used: %v, want %v", !wantSplit, wantSplit)
	}
	var want []readout.Prediction
	for batch := range slices.Chunk(values, stock.Batch*stock.width()) {
		// A child fills up its last batch, and the runtime rounds by a batch's size.
		records, predictions := len(batch)/stock.width(), make([]readout.Prediction, stock.Batch)
		batch = slices.Concat(batch, slices.Repeat(batch[:stock.width()], stock.Batch-records))
		var space workspace
		if ok, err := stock.run(&space, batch); !ok || readout.Predict(stock.Outputs, predictions, space.labels, space.scores) != nil {
			t.Fatalf("the model failed: %v", err)
		}
		want = append(want, predictions[:records]...)
	}
	if !slices.Equal(mustRun(t, pool, m, testFeatures(t, values, stock.width()), 2), want) {
		t.Error("the child's predictions differ from the runtime's")
	}
}

//go:embed testdata/forests.py
var forestsScript []byte

func TestExportedForests(t *testing.T) {
	var exported []struct {
		Name, Path        string
		Features, Classes int
		Split             bool
	}
	sklearntest.Python(t, forestsScript, &exported, t.TempDir())
	if len(exported) == 0 {
		t.Fatal("nothing was exported")
	}
	pool := testPool(t, Options{}, Probe())
	for _, e := range exported {
		t.Run(e.Name, func(t *testing.T) {
			file, err := os.ReadFile(e.Path)
			if err != nil {
				t.Fatal(err)
			}
			checkForest(t, pool, admit(t, file, e.Features, e.Classes), untidy((2*maxBatch+3)*e.Features), e.Split)
		})
	}
}

// untidy returns features of which some are small whole numbers and some are missing.
func untidy(count int) []float32 {
	values := normals(count)
	for i := range values {
		values[i] *= 4
		switch {
		case i%101 == 0:
			values[i] = float32(math.NaN())
		case i%7 < 2:
			values[i] = float32(int(values[i]*values[i]*4) % 12)
		}
	}
	return values
}

// fullTrees returns random trees whose leaves are all at the given depth.
func fullTrees(seed uint64, count, depth, features, classes int) []onnx.Tree {
	random := rand.New(rand.NewPCG(seed, 0))
	if classes == 2 {
		classes = 1
	}
	trees := make([]onnx.Tree, count)
	for t := range trees {
		trees[t] = make(onnx.Tree, 2<<depth-1)
		for i := range trees[t] {
			node := &trees[t][i]
			if i < 1<<depth-1 {
				*node = onnx.TreeNode{Feature: random.IntN(features), Threshold: float32(random.NormFloat64() / 8), Left: 2*i + 1, Right: 2*i + 2}
				continue
			}
			for range classes {
				node.Weights = append(node.Weights, random.Float32()/float32(count))
			}
		}
	}
	return trees
}

func forestOf(trees []onnx.Tree, features, classes int) []byte {
	b := onnx.NewBuilder()
	label, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, features), trees, classes, "NONE")
	b.Output(label, onnx.DataType_INT64)
	b.Output(scores, onnx.DataType_FLOAT, classes)
	return b.Model().Bytes()
}

func TestWhatSurroundsAForest(t *testing.T) {
	pool, values := testPool(t, Options{}, Probe()), normals((maxBatch+1)*2)
	type graph = func(b *onnx.Builder, x string, forest func(string) string) string
	op := func(b *onnx.Builder, name string, inputs ...string) string { return b.Op(name, inputs) }
	for name, c := range map[string]struct {
		input onnx.DataType
		graph graph
		split bool
	}{
		"nodes before and after": {onnx.DataType_FLOAT, func(b *onnx.Builder, x string, forest func(string) string) string {
			w := b.Constant(onnx.NewTensor(normals(4), 2, 2))
			return op(b, "MatMul", forest(op(b, "Tanh", op(b, "MatMul", x, w))), w)
		}, true},
		"doubles that are cast": {onnx.DataType_DOUBLE, func(b *onnx.Builder, x string, forest func(string) string) string {
			return forest(b.Op("Cast", []string{x}, onnx.Int("to", int64(onnx.DataType_FLOAT))))
		}, true},
		"doubles": {onnx.DataType_DOUBLE, func(_ *onnx.Builder, x string, forest func(string) string) string { return forest(x) }, false},
		"doubles from a node": {onnx.DataType_DOUBLE, func(b *onnx.Builder, x string, forest func(string) string) string {
			return forest(op(b, "Neg", x))
		}, false},
		"a way around": {onnx.DataType_FLOAT, func(b *onnx.Builder, x string, forest func(string) string) string {
			return op(b, "Add", forest(x), x)
		}, false},
		"two forests": {onnx.DataType_FLOAT, func(_ *onnx.Builder, x string, forest func(string) string) string { return forest(forest(x)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := onnx.NewBuilder()
			b.Output(c.graph(b, b.Input("x", c.input, 2), func(x string) string {
				_, scores := b.Forest(x, fullTrees(0, 5, 4, 2, 2), 2, "NONE")
				return scores
			}), onnx.DataType_FLOAT, 2)
			checkForest(t, pool, admit(t, b.Model().Bytes(), 2, 2), values, c.split)
		})
	}
}

func TestAnEvaluatorThatDiffersIsNotUsed(t *testing.T) {
	values, trees := normals(1000*3), fullTrees(0, 1, 1, 3, 4)
	right, stock := sessions(t, admit(t, forestOf(trees, 3, 4), 3, 4), values)
	weight := &trees[0][1].Weights[0]
	*weight = math.Nextafter32(*weight, 1)
	wrong, _ := sessions(t, admit(t, forestOf(trees, 3, 4), 3, 4), values)
	if s, err := stock.replaceIfSame(right, values); s != right || err != nil {
		t.Errorf("the right evaluator was not used: %v", err)
	}
	if s, err := stock.replaceIfSame(wrong, values); s != stock || err != nil {
		t.Errorf("an evaluator that is wrong in the last bit was used: %v", err)
	}
}

func BenchmarkForest(b *testing.B) {
	const features = 32
	values := normals(32 * maxBatch * features)
	for _, c := range []struct {
		name                  string
		trees, depth, classes int
	}{{"100x6-10", 100, 6, 10}, {"100x6-2", 100, 6, 2}, {"600x5-27", 600, 5, 27}, {"600x7-2", 600, 7, 2}} {
		file := forestOf(fullTrees(0, c.trees, c.depth, features, c.classes), features, c.classes)
		m := admit(b, file, features, c.classes)
		ours, stock := sessions(b, m, values)
		b.Run(c.name+"/admit", func(b *testing.B) {
			for b.Loop() {
				admit(b, file, features, c.classes)
			}
		})
		for name, s := range map[string]*session{"ours": ours, "runtime": stock} {
			b.Run(c.name+"/load-"+name, func(b *testing.B) {
				for b.Loop() {
					newSession(s.request)
				}
			})
			b.Run(c.name+"/run-"+name, func(b *testing.B) {
				var space workspace
				for b.Loop() {
					for batch := range slices.Chunk(values, s.Batch*features) {
						s.run(&space, batch)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*s.Records), "ns/record")
			})
		}
	}
}

func predictBy(t *testing.T, pool *Pool, plan Plan, features *Features) (_ *Predictions, walked bool) {
	run := must(pool.Start(plan, features, 1))
	defer run.Close()
	must(0, run.Load(t.Context(), 0))
	return must(run.Predict(t.Context(), 0)), run.Walks()
}

// No made-up record passes the root, so the child's own trial cannot find a difference.
func TestTreesReadDenormalNumbersAsTheRuntimeDoesInAChild(t *testing.T) {
	const tiny, large = 1e-40, 1e9
	pool := testPool(t, Options{}, Probe())
	features := testFeatures(t, []float32{large, 0, large, tiny, large, -tiny, large, 2 * tiny, large, 1}, 2)
	for _, threshold := range []float32{0, tiny, -tiny} {
		tree := onnx.Tree{
			{Threshold: large / 2, Left: 1, Right: 2}, {Weights: []float32{0.01}},
			{Feature: 1, Threshold: threshold, Left: 3, Right: 4}, {Weights: []float32{0.02}}, {Weights: []float32{0.09}},
		}
		plan := pool.Plan(admit(t, forestOf(slices.Repeat([]onnx.Tree{tree}, 10), 2, 2), 2, 2))
		got, walked := predictBy(t, pool, plan, features)
		want, alsoWalked := predictBy(t, pool, plan.InRuntime(), features)
		if !walked || alsoWalked || !slices.Equal(got.encoded, want.encoded) {
			t.Errorf("at the threshold %v, the runs walked: %v and %v, and gave %v and %v", threshold, walked, alsoWalked, got.encoded, want.encoded)
		}
	}
}

func TestWalkedTreesKeepToTheirCosts(t *testing.T) {
	if !*timeCosts {
		t.Skip("run make test-timed")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, c := range []struct{ trees, depth, features, classes int }{
		{100, 6, 32, 10}, {100, 6, 32, 2}, {2000, 1, 32, 2}, {1000, 2, 32, 3}, {50, 9, 32, 2}, {50, 9, 500, 2}, {20, 11, 32, 3}, {4, 14, 8, 2}, {300, 6, 2000, 2}, {100, 4, 32, 100},
	} {
		m := admit(t, forestOf(fullTrees(0, c.trees, c.depth, c.features, c.classes), c.features, c.classes), c.features, c.classes)
		values, best := normals(m.Batch*c.features), math.Inf(1)
		s, _ := sessions(t, m, values)
		for try, space := 0, new(workspace); try < 10; try++ {
			began := cputime.Thread()
			must(s.run(space, values))
			best = min(best, float64(cputime.Thread()-began)/float64((m.Cost-m.Saving)*uint64(m.Batch)))
		}
		t.Logf("%+v: walked: %v, in %.2f times its cost of %d, where the runtime's is %d", c, s.usesForest(), best, m.Cost-m.Saving, m.Cost)
		if best > 1.5 {
			t.Errorf("%+v: that is beyond its time slot", c)
		}
	}
}
