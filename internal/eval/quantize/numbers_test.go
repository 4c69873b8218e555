package quantize

import (
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel/steponnx"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestTheErrorsThatAreCountedAreThoseOfTheExportedFile(t *testing.T) {
	features := randomRecords(1000)
	for _, s := range []*wire.Scale{{Decimals: 3, Low: -1000, High: 2000}, {Decimals: 2, High: 30_000}, {Decimals: -1, Low: -5, High: 5}} {
		for _, op := range []string{"Identity", "Exp", "Sigmoid", "Relu"} {
			number := &wire.Target{Grid: []float32{float32(scale.Value(s, s.Low)), float32(scale.Value(s, s.High))}, Bins: 8, ErrorScale: s}
			c := modelOfTargets{[]*wire.Target{label, number}, func(g graph) []string { return []string{g.op("Sigmoid", g.one(g.x)), g.op(op, g.one(g.x))} }}
			admitted, layout := c.admit()
			m, tables := must(Convert(admitted, scales, nil, s)), layout.Predicted()
			if err := m.Fits(scales, tables); err != nil || must(Convert(admitted, scales)).Fits(scales, tables) == nil {
				t.Fatalf("%s on %v: it fits only off the scale, or either way: %v", op, s, err)
			}
			cut := &binning.Bins{Cuts: []int64{0}, Risks: []float32{0, 1}}
			m = must(m.In(tables, []*binning.Bins{cut, cut}))
			own, exported := run(t, admitted.Runnable(), features, 2)[0], run(t, steponnx.Export(m, []int{2}, scales), features, 2)[0]
			evaluator, outcomes := stepmodel.Counted(target.Counted([]*wire.Target{label, number}), m).Evaluator(), make([]uint16, 3)
			for i, record := range slices.Collect(slices.Chunk(integersOf(t, scales, features), 2)) {
				want, got := scale.Clip(s, float32(own[2*i+1])), scale.Clip(s, float32(exported[2*i+1]))
				if math.Abs(float64(got-want)) > 1+math.Abs(float64(want))/1000 {
					t.Fatalf("%s on %v: the export predicts %d steps, and the file %d", op, s, got, want)
				}
				truth := s.Low + int32(i)%(s.High-s.Low+1)
				evaluator.Outcomes(append(record, truth), outcomes)
				if int(outcomes[2]) != intmodel.Passed(int64(got-truth), target.ErrorCuts(s)) {
					t.Fatalf("%s on %v: an error of %d is counted in column %d", op, s, got-truth, outcomes[2])
				}
			}
		}
	}
}
