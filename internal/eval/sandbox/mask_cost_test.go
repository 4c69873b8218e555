package sandbox

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// P980. A run that is over its bound gets no padding, and one that takes twice as long is an overrun, which is public.
func TestAMasksCostCoversPackingEveryRegionAndRow(t *testing.T) {
	const patients = 4
	for _, most := range [][]int{{512, 512}, {256, 256, 4}, {512, 256, 1}} {
		in := bundle.Input{Name: "x", Least: slices.Concat([]int{1}, most[1:]), Most: most}
		b := onnx.NewBuilder()
		b.Output(b.Op("IsNaN", []string{b.Input("x", onnx.DataType_FLOAT, most...)}), onnx.DataType_BOOL)
		b.Input("x_valid", onnx.DataType_FLOAT, most[0])
		target := bundle.Mask{Name: "organs", Most: most, Labels: []int{0, 1}, Regions: slices.Repeat([][]int{{1}}, 32)}
		m := must(model.Admit(b.Model().Bytes(), model.Task{Inputs: []bundle.Input{in}, Masks: []bundle.Mask{target}, MaxCost: 1e10}))
		scans := bundlesOf(t, patients, func(int) []byte { return bundlefile.AppendTensor(nil, most, make([]float32, bundle.Values(most))) })
		if got, bound := runAsAHospital(t, m, scans, 1), time.Duration(m.Cost+readingCost(m))*patients*3/2; got.took > 2*bound {
			t.Errorf("on sides of %v it takes %v, and its bound is %v", most, got.took, bound)
		}
	}
}
