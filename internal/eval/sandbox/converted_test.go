package sandbox

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Admission takes any graph that makes sense for one record, which is far more than the converter was written for.
// That must refuse each, or else follow it.
func TestTheConverterRefusesOrFollowsAnyAdmittedGraph(t *testing.T) {
	must(0, ort.Load())
	scales, converted := slices.Repeat([]*wire.Scale{{Low: -4000, High: 4000, Decimals: 3}}, searchedFeatures), 0
	for seed := *firstSeed; seed < *firstSeed+*graphs; seed++ {
		g := growGraph(uint64(2*seed+1), searchedFeatures, 2+seed%4)
		last := g.values[len(g.values)-1]
		width := 1
		for _, side := range g.admitted.TensorShape(last) {
			width *= int(max(side, -side))
		}
		g.Model().Graph.Output = nil
		g.Output(g.Op("MatMul", []string{g.Op("Reshape", []string{g.cast(last, onnx.DataType_FLOAT), g.list(1, -1)}), g.floats(width, 1)}), onnx.DataType_FLOAT, 1)
		var err error
		g.admitted, err = model.Admit(g.Model().Bytes(), model.Task{Shape: []int{searchedFeatures}, Heads: []model.Head{{Range: 10}}, MaxCost: 1 << 40})
		if err != nil {
			continue
		}
		if followed, err := g.compareConverted(scales); err != nil {
			t.Errorf("graph %d: %v\n%s", seed, err, g)
		} else if followed {
			converted++
		}
	}
	if converted < *graphs/10 {
		t.Errorf("only %d were converted", converted)
	}
}

// compareConverted allows a few records to differ, as those near a threshold may. It passes over those on which the file gives no number.
func (g *randomGraph) compareConverted(scales []*wire.Scale) (followed bool, err error) {
	defer func() {
		if flaw := recover(); flaw != nil {
			err = fmt.Errorf("the converter panics: %v", flaw)
		}
	}()
	m, refusal := quantize.Convert(g.admitted, scales)
	if refusal != nil {
		return false, nil
	}
	const records = 20
	s, space, differ := must(newSession(requestFor(g.admitted, 1, 1))), new(workspace), 0
	defer s.engine.(*graph).runtime.Destroy()
	for range records {
		integers, features := make([]int32, searchedFeatures), make([]float32, searchedFeatures)
		for i := range integers {
			integers[i] = g.Int32N(8000) - 4000
			features[i] = float32(integers[i]) / 1000
		}
		must(s.run(space, features))
		if got, want := m.Links[0].At(m.Scores(integers)[0][0]), space.scores[0]; math.Abs(got-want) > 0.05+0.05*math.Abs(want) {
			differ++
			err = fmt.Errorf("on %v it gives %v, and its integer model %v", features, want, got)
		}
	}
	if differ <= records/5 {
		return true, nil
	}
	return true, err
}
