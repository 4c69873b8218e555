package sandbox

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

const longestStay = 40

var stays = []bundle.Input{
	{Name: "series", Least: []int{1, 2}, Most: []int{longestStay, 2}},
	{Name: "codes", Least: []int{1}, Most: []int{1}, Integers: true},
}

// staysOfEachLength has patient i stay for i+1 steps, in each of which both values are the step's number. The code is i too.
func staysOfEachLength(t *testing.T) *Features {
	file := must(os.Create(filepath.Join(t.TempDir(), "patients")))
	defer file.Close()
	w, series := bundlefile.NewWriter(file, longestStay), []float32(nil)
	for i := range longestStay {
		series = append(series, float32(i), float32(i))
		must(0, w.Add(bundlefile.AppendTensor(bundlefile.AppendTensor(nil, []int{i + 1, 2}, series), []int{1}, []float32{float32(i)})))
	}
	must(0, w.Finish())
	features := must(OpenBundles(file, longestStay))
	t.Cleanup(func() { features.Close() })
	return features
}

type stayModel struct {
	*onnx.Builder
	series, valid string
}

func newStayModel() stayModel {
	b := onnx.NewBuilder()
	return stayModel{b, b.Input("series", onnx.DataType_FLOAT, 0, 2), b.Input("series_valid", onnx.DataType_FLOAT, 0)}
}

func (b stayModel) op(name string, inputs ...string) string { return b.Op(name, inputs) }
func (b stayModel) list(values ...int64) string {
	return b.Constant(onnx.NewTensor(values, len(values)))
}

func (b stayModel) admit(result string) (*model.Model, error) {
	b.Output(result, onnx.DataType_FLOAT)
	return model.Admit(b.Model().Bytes(), model.Task{Inputs: stays, Heads: []model.Head{{}}, MaxCost: 1e6})
}

func TestAModelIsToldEachPatientsOwnSidesAndIndicesAreClamped(t *testing.T) {
	b := newStayModel()
	lookedUp := b.op("Gather", b.Constant(onnx.NewTensor([]float32{1000, 2000, 3000}, 3)), b.Input("codes", onnx.DataType_INT32, 1))
	total := func(of string) string { return b.Op("ReduceSum", []string{of}, onnx.Int("keepdims", 0)) }
	m := must(b.admit(b.op("Add", lookedUp, b.op("Div", total(b.series), total(b.valid)))))
	for i, got := range mustRun(t, testPool(t, Options{}, Probe()), m, staysOfEachLength(t), 3) {
		if want := float64(1000*min(i+1, 3)) + float64(i); got.Risk != want {
			t.Errorf("patient %d gets %+v, and should get %v", i, got, want)
		}
	}
}

func TestEachPatientsMaskIsJudgedOnce(t *testing.T) {
	b, target := newStayModel(), bundle.Mask{Name: "early", Most: stays[0].Most, Labels: []int{0, 1}, Regions: [][]int{{1}}}
	b.Output(b.op("Less", b.series, b.Constant(onnx.NewTensor([]float32{9.5}))), onnx.DataType_BOOL)
	m := must(model.Admit(b.Model().Bytes(), model.Task{Inputs: stays, Masks: []bundle.Mask{target}, MaxCost: 1e6}))
	var mu sync.Mutex
	judged := map[int][]byte{}
	must(testPool(t, Options{}, Probe()).RunJudged(t.Context(), m, staysOfEachLength(t), 3, func(patient int, masks [][]byte) error {
		mu.Lock()
		defer mu.Unlock()
		judged[patient] = append(judged[patient], masks[0]...)
		return nil
	}))
	for i := range longestStay {
		want := make([]byte, target.Bytes())
		for step := range min(i+1, 10) { // the model draws on the padding too
			want[8*step] = 0b11
		}
		if !slices.Equal(judged[i], want) {
			t.Errorf("patient %d has the mask %v, and should have %v", i, judged[i], want)
		}
	}
}

// Admission refuses this transform, which leaves its second score unwritten. Wiping is for such kernels as it does not know.
func TestAnUnwrittenResultShowsNothingOfEarlierRecords(t *testing.T) {
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, 1)
	_, scores := b.Forest(x, []onnx.Tree{{{Weights: []float32{0.7}}}}, 2, "PROBIT")
	unwritten := b.Op("Gather", []string{scores, b.Constant(onnx.NewTensor([]int64{1}, 1))}, onnx.Int("axis", 1))
	// These leave the record's value in memory of the same size, which the next call takes again.
	litter := b.Op("Concat", []string{b.Op("Add", []string{x, b.Op("Min", []string{unwritten, x})}), x}, onnx.Int("axis", 1))
	shown := b.Op("Concat", []string{unwritten, b.Op("Neg", []string{b.Op("Abs", []string{litter})})}, onnx.Int("axis", 1))
	out := b.Op("Cast", []string{shown}, onnx.Int("to", int64(onnx.DataType_DOUBLE)))
	b.Output(out, onnx.DataType_DOUBLE, 3)
	const records = 200
	req := unadmittedRequest(b, model.Outputs{Scores: out, Width: 3, Heads: make([]model.Head, 3)}, records)
	req.Batch, req.ArenaBytes = 1, 1<<20
	got := must(listed(testPool(t, Options{}, Probe()).run(t.Context(), req, testFeatures(t, normals(records), 1))))
	for i := range records {
		if got[3*i] != got[0] || got[3*i].Failed {
			t.Fatalf("record %d reads %+v, and the first read %+v", i, got[3*i], got[0])
		}
	}
}

func TestPaddingFollowsTheBlankRecordsAndTheUnevenSteps(t *testing.T) {
	const records, bound = 10, time.Second
	m := &model.Model{Cost: 60e6, Uneven: true, UnevenCost: 5e6}
	r := &Run{request: &request{Records: records}, plan: Plan{Model: m, Cost: m.Cost, Batch: 1}}
	r.PadTo(bound)
	for _, c := range []struct {
		blanks     int
		hasFailed  bool
		took, want time.Duration
	}{{0, false, 0, bound}, {2, false, 40 * time.Millisecond, 343 * time.Millisecond}, {2, true, 40 * time.Millisecond, bound}, {1, false, time.Second, 12 * time.Second}} {
		p := newPadder(r.request)
		p.blanks, p.hasFailed, p.took = c.blanks, c.hasFailed, c.took
		if got := (p.end() - p.began).Round(time.Millisecond); got != c.want {
			t.Errorf("%+v: it pads to %v", c, got)
		}
	}
}

// P781. The bound has the margin on a cost, and the machine's slowness. Blank records show neither, for steps that are quick on them.
func TestUnevenStepsArePaddedToTheirShareOfTheBound(t *testing.T) {
	const records = 10
	m := &model.Model{Cost: 60e6, Uneven: true, UnevenCost: 30e6}
	for _, pads := range []bool{false, true} {
		for _, slowness := range []time.Duration{1, 3} {
			r := &Run{request: &request{Records: records, Pads: pads}, plan: Plan{Model: m, Cost: m.Cost, Batch: 1}}
			bound := slowness * records * time.Duration(m.Cost) * 3 / 2
			r.PadTo(bound)
			p := newPadder(r.request)
			p.blanks, p.took = 1, time.Microsecond
			if got := p.end() - p.began; got < bound/2 {
				t.Errorf("half of %v is for uneven steps, and it pads to %v", bound, got)
			}
		}
	}
}
