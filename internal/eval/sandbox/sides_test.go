package sandbox

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

const soughtStay = 17

func patientsFile(t *testing.T, patients int, each func(int) []byte) *os.File {
	file := must(os.Create(filepath.Join(t.TempDir(), "patients")))
	t.Cleanup(func() { file.Close() })
	w := bundle.NewWriter(file, patients)
	for i := range patients {
		must(0, w.Add(each(i)))
	}
	must(0, w.Finish())
	return file
}

func bundlesOf(t *testing.T, patients int, each func(int) []byte) *Features {
	features := must(OpenBundles(patientsFile(t, patients, each), patients))
	t.Cleanup(func() { features.Close() })
	return features
}

// staysOf has one patient for each of these lengths.
func staysOf(t *testing.T, lengths ...int) *Features {
	return bundlesOf(t, len(lengths), func(i int) []byte {
		return bundle.AppendTensor(bundle.AppendTensor(nil, []int{lengths[i], 2}, make([]float32, 2*lengths[i])), []int{1}, []float32{0})
	})
}

// sizesBy returns the list there on a stay of one of some lengths, and the list elsewhere on any other.
func (b stayModel) sizesBy(lengths []int64, there, elsewhere []int64) string {
	length, isChosen := b.op("Gather", b.op("Shape", b.series), b.list(1)), b.op("Equal", b.list(0), b.list(1))
	for _, chosen := range lengths {
		isChosen = b.op("Or", isChosen, b.op("Equal", length, b.list(chosen)))
	}
	return b.op("Where", isChosen, b.list(there...), b.list(elsewhere...))
}

func (b stayModel) admitWithin(cost uint64, result string) (*model.Model, error) {
	b.Output(b.op("Add", result, b.Op("ReduceMax", []string{b.series}, onnx.Int("keepdims", 0))), onnx.DataType_FLOAT)
	return model.Admit(b.Model().Bytes(), model.Task{Inputs: stays, Heads: []model.Head{{}}, MaxCost: cost})
}

// runAsAHospital returns the processor time of a padded run on one core. Its error is a public claim, at a hospital.
func runAsAHospital(t *testing.T, m *model.Model, features *Features) (time.Duration, error) {
	pool := testPool(t, Options{}, Probe())
	pool.insist() // as a hospital does once a child has starved, which is no error there
	plan := pool.Plan(m)
	run := must(pool.Start(plan, features, 1))
	defer run.Close()
	if err := run.Load(t.Context(), 0); err != nil {
		return 0, err
	}
	work, began := time.Duration(plan.Cost)*time.Duration(features.Len())*3/2, run.child.cpuTime()
	run.PadTo(work)
	_, err := run.Predict(t.Context(), time.Second+2*work)
	if err != nil {
		return 0, err
	}
	state := run.child.outcome()
	return state.UserTime() + state.SystemTime() - began, nil
}

// requireAlike runs a model, if it is admitted, at two hospitals that differ only in the length of one stay.
func requireAlike(t *testing.T, m *model.Model, refusal error, others int) {
	if refusal != nil {
		t.Logf("it is refused: %v", refusal)
		return
	}
	rest := slices.Repeat([]int{soughtStay - 1}, others)
	without, errWithout := runAsAHospital(t, m, staysOf(t, append(rest, soughtStay+1)...))
	with, errWith := runAsAHospital(t, m, staysOf(t, append(rest, soughtStay)...))
	t.Logf("at a cost of %d ns, a run takes %v (%v) with the patient, and %v (%v) without", m.Cost, with, errWith, without, errWithout)
	if (errWith == nil) != (errWithout == nil) || with > without*3/2 {
		t.Error("that tells the two apart")
	}
}

// P580. Admission frees each tensor after its last reader in the file's order, but the runtime has an order of its own.
// Here that keeps them all at once, and they are large only on the longest stay and the one that is sought.
func TestAStaysLengthCannotExhaustMemory(t *testing.T) {
	b := newStayModel()
	size := b.sizesBy([]int64{soughtStay, longestStay}, []int64{2 << 20}, []int64{1})
	var firsts, lasts []string
	for range 60 {
		waste := b.op("ConstantOfShape", size)
		firsts, lasts = append(firsts, b.op("Gather", waste, b.list(0))), append(lasts, b.op("Gather", waste, b.list(-1)))
	}
	m, err := b.admitWithin(1e9, b.op("Add", b.op("Sum", firsts...), b.op("Sum", lasts...)))
	requireAlike(t, m, err, 3)
}

// P581. Following a graph works out tensors of up to 32 elements, which these are only on the stay that is sought.
func TestAStaysLengthCannotSlowTheGauge(t *testing.T) {
	b := newStayModel()
	size := b.sizesBy([]int64{soughtStay}, []int64{1, 1, 1, 1, 1, 1, 1, 32}, []int64{1, 1, 1, 1, 1, 1, 1, 33})
	x := b.op("ConstantOfShape", b.op("Mul", size, b.sizesBy([]int64{1, 2, soughtStay, longestStay - 1, longestStay}, []int64{1}, []int64{0})))
	for range 30 {
		x = b.op("Max", slices.Repeat([]string{x}, 1024)...)
	}
	m, err := b.admitWithin(1e8, b.Op("ReduceMax", []string{x}, onnx.Int("keepdims", 0)))
	requireAlike(t, m, err, 39)
}

// Nearly all of this model's work grows with the stay, so only what blank patients take can hide it.
func TestShortStaysArePaddedToTheLongest(t *testing.T) {
	b := newStayModel()
	x := b.op("MatMul", b.series, b.Constant(onnx.NewTensor(normals(2<<14), 2, 1<<14)))
	for range 20 {
		x = b.op("Tanh", x)
	}
	x = b.op("MatMul", x, b.Constant(onnx.NewTensor(normals(1<<14), 1<<14, 1)))
	m := must(b.admitWithin(1e9, b.Op("ReduceMax", []string{x}, onnx.Int("keepdims", 0))))
	short := must(runAsAHospital(t, m, staysOf(t, slices.Repeat([]int{1}, 64)...)))
	long := must(runAsAHospital(t, m, staysOf(t, slices.Repeat([]int{longestStay}, 64)...)))
	t.Logf("short stays take %v, and long ones %v", short, long)
	if m.UnevenCost > m.Cost/50 || short < long/3 { // a busy neighbour can double a run's time, and without padding they differ twentyfold
		t.Errorf("that tells them apart, or %d of its %d ns count as uneven", m.UnevenCost, m.Cost)
	}
}
