package native

import (
	"runtime"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// ended returns the admitted file of a graph on 32 features, with a last layer for two classes.
func ended(grow func(g *graph)) []byte {
	g := newGraph(0, 32)
	grow(g)
	g.then("Gemm", g.weights(g.width, 2))
	g.Output(g.x, onnx.DataType_FLOAT, 2)
	return g.Model().Bytes()
}

// A hospital has some thirty small models in hand at once, and gives them room by the sizes of their files.
func TestCompilingTakesMemoryInProportionToTheFile(t *testing.T) {
	for name, grow := range map[string]func(g *graph){
		"layers that share their weights": func(g *graph) {
			g.then("Gemm", g.weights(32, 256))
			g.width = 256
			for shared, i := g.weights(256, 256), 0; i < 78; i++ {
				g.then("Gemm", shared)
			}
		},
		"many nodes of many instructions": func(g *graph) {
			for range 100 {
				g.then("Sigmoid")
			}
		},
		"one node of very many instructions": func(g *graph) {
			g.then("Gemm", g.weights(32, 1))
			g.then("Gemm", g.weights(1, 8190))
			g.width = 8190
			g.then("Sigmoid")
		},
	} {
		file := ended(grow)
		m := admit(file, 32, 2)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _ = Compile(m) // to decline is as good
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > uint64(16<<20+100*len(file)) {
			t.Errorf("%s: a file of %d kB made the compiler allocate %d MiB", name, len(file)/1000, allocated>>20)
		}
	}
}

// With 1,024 sums, all records' sums share one set of the cache, and trees of one leaf took 14 times their cost.
func TestAForestWithVeryManySumsIsDeclined(t *testing.T) {
	for sums, reason := range map[int]string{100: "", 1024: "too many sums"} {
		file := ended(func(g *graph) {
			_, g.x = g.Forest(g.x, []onnx.Tree{{{Weights: g.normals(sums, 1)}}, {{Weights: g.normals(1, 1)}}}, sums, "NONE")
			g.width = sums
		})
		check(t, admit(file, 32, 2), untidy(32*300), reason)
	}
}
