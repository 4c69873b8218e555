package export_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/export"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAFileCodesGapsAndCategoriesAsItsJobDidAndCanBeProved(t *testing.T) {
	const records, features = 400, 4
	pool, random, wards := must(sandbox.NewPool(sandbox.Options{})), rand.New(rand.NewPCG(3, 4)), []string{"a", "b", "c"}
	defer pool.Close()
	for name, c := range map[string]struct {
		columns []*wire.Column
		inputs  int
	}{
		"gaps":       {[]*wire.Column{{Name: "x0", Missing: true}, {Name: "x3", Missing: true}}, 6},
		"categories": {[]*wire.Column{{Name: "x0", Categories: wards}}, 6},
		"both":       {[]*wire.Column{{Name: "x0", Missing: true, Categories: wards}, {Name: "x3", Missing: true}}, 7},
		"no numbers": {[]*wire.Column{{Name: "x0", Categories: wards}, {Name: "x1", Categories: wards}, {Name: "x2", Categories: wards}, {Name: "x3", Categories: wards, Missing: true}}, 12},
	} {
		spec, values := onTightScales(features, 2), make([]float32, records*features)
		spec.Columns = c.columns
		for i := range values {
			values[i] = float32(random.IntN(31))
		}
		for _, column := range c.columns {
			for i := int(column.Name[1] - '0'); i < len(values); i += features {
				if len(column.Categories) > 0 {
					values[i] = float32(random.IntN(len(wards)))
				}
				if column.Missing && random.IntN(3) == 0 {
					values[i] = float32(math.NaN())
				}
			}
		}
		table := must(sandbox.NewFeatures(values, features))
		defer table.Close()
		for _, j := range []noisyJob{{"logistic", 0, features, 2, 0.3}, {"network", 8, features, 2, 0.3}} {
			plan, weights := j.end(spec)
			if plan.Layers[0].Inputs != c.inputs {
				t.Errorf("%s: %d inputs", name, plan.Layers[0].Inputs)
			}
			file := export.ONNX(plan, spec, weights)
			if _, err := prepare.InBins(spec, file, nil); err != nil {
				t.Errorf("%s, %s: %v", name, j.model, err)
			}
			got := must(pool.Run(t.Context(), must(model.Admit(file, model.TaskOf(spec))), table, 1))
			for i := range records {
				want := 1 / (1 + math.Exp(-float64(plan.Logits(weights, values[i*features:][:features])[1])/training.One))
				if got.At(i).Failed || math.Abs(float64(got.At(i).Risk)-want) > 1e-4 {
					t.Fatalf("%s, %s: record %d gets %+v, want %v", name, j.model, i, got.At(i), want)
				}
			}
		}
	}
}
