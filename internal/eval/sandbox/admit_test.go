package sandbox

import (
	"bytes"
	"errors"
	"reflect"
	"regexp"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

func maskOfStays() ([]byte, model.Task) {
	b := newStayModel()
	b.Output(b.op("Greater", b.series, b.Constant(onnx.NewTensor([]float32{1}))), onnx.DataType_BOOL)
	return b.Model().Bytes(), model.Task{Inputs: stays, Masks: []bundle.Mask{{Most: stays[0].Most, Labels: []int{0, 1}, Regions: [][]int{{1}}}}}
}

func TestAChildAdmitsAModelAsItsParentWould(t *testing.T) {
	pool := testPool(t, Options{}, Probe())
	compare := func(file []byte, task model.Task) {
		want, errWant := model.Admit(file, task)
		got, err := pool.Admit(t.Context(), file, task)
		if refusal, isRefused := errors.AsType[Refusal](err); isRefused && errWant != nil && refusal.Error() == errWant.Error() {
			return
		}
		if err != nil || errWant != nil {
			t.Fatalf("the child gives %v, and the parent %v", err, errWant)
		}
		plan, planWanted := pool.Plan(got), pool.Plan(want)
		plan.Model = want
		if plan != planWanted || got.Resident(3) != want.Resident(3) || !reflect.DeepEqual(requestFor(got, 5000, 4), requestFor(want, 5000, 4)) {
			t.Fatalf("the child gives %+v, and the parent %+v", got, want.OnlyToRun())
		}
	}
	compare(maskOfStays())
	table := model.Task{Shape: []int{searchedFeatures}, Heads: model.Classifier(2), MaxCost: 1 << 40}
	compare([]byte("no model"), table)
	for seed := range uint64(20) {
		compare(growGraph(seed, searchedFeatures, 6).Model().Bytes(), table)
	}
}

// P801. A run's time slot and its limit on memory follow from these.
func TestASummaryCannotRaiseItsTasksLimits(t *testing.T) {
	file, task := maskOfStays()
	honest := must(must(model.Admit(file, task)).Summary())
	for field, forged := range map[string]string{
		`"Cost":\d+`:            `"Cost":1000000000000`,
		`"Loading":\d+`:         `"Loading":100000000000000`, // P961
		`"Bytes":\[.*?\]`:       `"Bytes":[0,0,0,0,0,30000000000,0]`,
		`"Bytes":\[\d+,\d+,\d+`: `"Bytes":[0,0,30000000000`,
		`"Shape":\[.*?\]`:       `"Shape":[1,100000,100000]`,
	} {
		summary := regexp.MustCompile(field).ReplaceAll(honest, []byte(forged))
		if bytes.Equal(summary, honest) {
			t.Fatalf("a summary has no %s", field)
		}
		if m, err := model.FromSummary(summary, file, task); err == nil && (m.Cost > 1e9 || m.Loading > 60e9 || requestFor(m, 10, 1).memoryBytes > 8<<30) {
			t.Errorf("with %s, loading gets %d ns, a record %d ns and the run %d bytes", forged, m.Loading, m.Cost, requestFor(m, 10, 1).memoryBytes)
		}
	}
}

// Whatever a child says of a model, its parent can plan the run.
func FuzzSummary(f *testing.F) {
	file, task := maskOfStays()
	honest := must(must(model.Admit(file, task)).Summary())
	f.Add(honest)
	f.Add([]byte("null"))
	f.Add(bytes.Replace(honest, []byte(`"From":0`), []byte(`"From":2`), 1))
	f.Add(bytes.Replace(honest, []byte(`"Batch":1`), []byte(`"Batch":0`), 1))
	f.Fuzz(func(t *testing.T, summary []byte) {
		m, err := model.FromSummary(summary, file, task)
		if err == nil && (new(Pool).Plan(m).MostCores < 1 || requestFor(m, 10, 2).replyBytes() != 0) {
			t.Errorf("it took %s", summary)
		}
	})
}
