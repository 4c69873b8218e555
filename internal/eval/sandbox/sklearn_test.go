package sandbox

import (
	"math"
	"os"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/sklearntest"
)

func TestScikitLearnModelsPredictAsInPython(t *testing.T) {
	pool := testPool(t, Options{}, Probe())
	models := 0
	for _, task := range sklearntest.Export(t) {
		width, classes := len(task.Schema.Features), len(task.Schema.Targets[0].Classes)
		features := testFeatures(t, task.Set.Features, width)
		for _, exported := range task.Models {
			models++
			t.Run(exported.Name, func(t *testing.T) {
				file, err := os.ReadFile(exported.Path)
				if err != nil {
					t.Fatal(err)
				}
				m, right := admit(t, file, width, classes), 0
				if m.Batch == 1 {
					t.Error("its records are not stacked")
				}
				for i, got := range mustRun(t, pool, m, features, 2) {
					runtime, sklearn := exported.ONNXRuntime, exported.Sklearn
					if got.Failed || got.Class != runtime.Classes[i] || got.Class != sklearn.Classes[i] {
						t.Fatalf("record %d: got %+v; onnxruntime says %d, scikit-learn %d", i, got, runtime.Classes[i], sklearn.Classes[i])
					}
					// scikit-learn works in double precision, and the exported file in single.
					if classes == 2 && (got.Risk != min(max(runtime.Risks[i], 0), 1) || math.Abs(got.Risk-sklearn.Risks[i]) > 1e-5) {
						t.Fatalf("record %d: risk %v; onnxruntime says %v, scikit-learn %v", i, got.Risk, runtime.Risks[i], sklearn.Risks[i])
					}
					if got.Class == task.Set.Labels[i] {
						right++
					}
				}
				if right < task.Set.Len()*5/4/classes {
					t.Errorf("only %d records are right: the model has learnt nothing", right)
				}
			})
		}
	}
	if models != 12 {
		t.Errorf("%d models were tried, not 12", models)
	}
}
