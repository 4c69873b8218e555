package sandbox

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

const soughtStay = 17

func patientsFile(t *testing.T, patients int, each func(int) []byte) *os.File {
	file := must(os.Create(filepath.Join(t.TempDir(), "patients")))
	t.Cleanup(func() { file.Close() })
	w := bundlefile.NewWriter(file, patients)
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
		return bundlefile.AppendTensor(bundlefile.AppendTensor(nil, []int{lengths[i], 2}, make([]float32, 2*lengths[i])), []int{1}, []float32{0})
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

// A trace is what a run leaves on its machine.
type trace struct {
	took time.Duration // of processor time, once the model was loaded
	mib  int64         // the most that its child held
}

// runAsAHospital makes a padded run. An error would be a public claim, at a hospital.
func runAsAHospital(t *testing.T, m *model.Model, features *Features, cores int) trace {
	pool := testPool(t, Options{}, Probe())
	pool.insist() // as a hospital does once a child has starved, which is no error there
	plan := pool.Plan(m)
	run := must(pool.Start(plan, features, cores))
	defer run.Close()
	must(0, run.Load(t.Context(), 0))
	began := run.child.cpuTime()
	if plan.Uneven {
		run.PadTo(time.Duration(plan.Cost) * time.Duration(features.Len()) * 3 / 2)
	}
	if got := must(listed(run.Predict(t.Context(), 0))); slices.ContainsFunc(got, func(p readout.Prediction) bool { return p.Failed }) {
		t.Errorf("some patients failed: %+v", got)
	}
	state := run.child.outcome()
	return trace{state.UserTime() + state.SystemTime() - began, state.SysUsage().(*syscall.Rusage).Maxrss >> 10}
}

// pryingModels would be far slower or hungrier on some stays than on others, if they ran at each stay's own length.
var pryingModels = map[string]func(b stayModel) string{
	"P580: the runtime's order of nodes": func(b stayModel) string {
		size := b.sizesBy([]int64{soughtStay, longestStay}, []int64{4 << 20}, []int64{1})
		var firsts, lasts []string
		for range 4 {
			waste := b.op("ConstantOfShape", size)
			firsts, lasts = append(firsts, b.op("Gather", waste, b.list(0))), append(lasts, b.op("Gather", waste, b.list(-1)))
		}
		return b.op("Add", b.op("Sum", firsts...), b.op("Sum", lasts...))
	},
	// Resize copies a tensor whose sides stay the same, and otherwise builds tables of several times its size.
	"P700: a kernel's own tables": func(b stayModel) string {
		const side = 1 << 20
		size := b.sizesBy([]int64{soughtStay}, []int64{1, 1, 1, side - 1}, []int64{1, 1, 1, side})
		resized := b.Op("Resize", []string{b.op("ConstantOfShape", b.list(1, 1, 1, side)), "", "", size}, onnx.String("mode", "linear"))
		return b.Op("ReduceMax", []string{resized}, onnx.Int("keepdims", 0))
	},
	"gigabytes on one length": func(b stayModel) string {
		return b.op("ReduceMax", b.op("ConstantOfShape", b.sizesBy([]int64{soughtStay}, []int64{1e9}, []int64{1 << 20})))
	},
}

func TestARunTakesTheSameTimeAndMemoryOnAnySides(t *testing.T) {
	for name, build := range pryingModels {
		t.Run(name, func(t *testing.T) {
			b := newStayModel()
			m := must(b.admitWithin(1e10, build(b)))
			without := runAsAHospital(t, m, staysOf(t, slices.Repeat([]int{soughtStay + 1}, 64)...), 4)
			with := runAsAHospital(t, m, staysOf(t, slices.Repeat([]int{soughtStay}, 64)...), 4)
			if with.took > 3*without.took || max(with.mib-without.mib, without.mib-with.mib) > 8 { // a busy neighbour can double a run's time
				t.Errorf("it leaves %+v with such stays, and %+v without", with, without)
			}
		})
	}
}

// P580, P581, P583 and P700 all needed a graph whose shapes differ from one patient to the next.
func TestEveryPatientComesAtTheGreatestSidesWithItsValidity(t *testing.T) {
	pool, random := testPool(t, Options{}, Probe()), rand.New(rand.NewPCG(1, 2))
	for trial, elem := range slices.Repeat([]onnx.DataType{onnx.DataType_FLOAT, onnx.DataType_DOUBLE, onnx.DataType_INT32, onnx.DataType_INT64, onnx.DataType_BOOL}, 4) {
		in := bundle.Input{Name: "x", Least: []int{2, 3, 4}, Most: []int{2, 3, 4}, Integers: trial%2 == 0}
		for range 1 + trial%3 {
			in.Least[random.IntN(3)] = 1
		}
		b := onnx.NewBuilder()
		x := b.Input("x", onnx.DataType_FLOAT, 0, 0, 0)
		var shown []string
		for _, part := range []string{b.Op("Shape", []string{x}), x, b.Input("x_valid", elem, in.ValidShape()...)} {
			shown = append(shown, b.Op("Flatten", []string{b.Op("Cast", []string{part}, onnx.Int("to", int64(onnx.DataType_FLOAT)))}, onnx.Int("axis", 0)))
		}
		width := 4 + 24 + bundle.Values(in.ValidShape())
		b.Output(b.Op("Concat", shown, onnx.Int("axis", 1)), onnx.DataType_FLOAT, width)
		m := must(model.Admit(b.Model().Bytes(), model.Task{Inputs: []bundle.Input{in}, Heads: make([]model.Head, width)}))

		var want []float32
		got := must(listed(pool.Run(t.Context(), m, bundlesOf(t, 20, func(int) []byte {
			var sides []int
			for axis, least := range in.Least {
				sides = append(sides, least+random.IntN(in.Most[axis]-least+1))
			}
			var own, padded, valid []float32
			for place := range 24 {
				isOwn, isListed := float32(1), true
				for axis, at := range []int{place / 12, place / 4 % 3, place % 4} {
					if at >= sides[axis] {
						isOwn = 0
					}
					isListed = isListed && (at == 0 || in.Least[axis] == 1)
				}
				padded = append(padded, isOwn*float32(1+random.IntN(999)))
				if isOwn == 1 {
					own = append(own, padded[place])
				}
				if isListed {
					valid = append(valid, isOwn)
				}
			}
			want = slices.Concat(want, []float32{1, 2, 3, 4}, padded, valid)
			return bundlefile.AppendTensor(nil, sides, own)
		}), 2)))
		if !slices.EqualFunc(got, want, func(p readout.Prediction, value float32) bool { return !p.Failed && p.Risk == float64(value) }) {
			t.Errorf("%+v, with a validity of %v: the model saw %+v, and should see %v", in, elem, got, want)
		}
	}
}

// Reading a patient is the only work that goes by the sides. Here it is nearly all the work.
func TestAShortStayTakesAsLongToReadAsTheLongest(t *testing.T) {
	const patients, longest = 16, 1 << 20
	b := newStayModel()
	b.Output(b.op("Flatten", b.op("Slice", b.series, b.list(0, 0, 0), b.list(1, 1, 1))), onnx.DataType_FLOAT, 1)
	m := must(model.Admit(b.Model().Bytes(), model.Task{Inputs: []bundle.Input{{Name: "series", Least: []int{1, 2}, Most: []int{longest, 2}}, stays[1]}, Heads: []model.Head{{}}}))
	if got := runAsAHospital(t, m, staysOf(t, slices.Repeat([]int{1}, patients)...), 2); m.Uneven || got.took < patients*time.Duration(readingCost(m)) {
		t.Errorf("it takes %v, and the longest stays may take %v each", got.took, time.Duration(readingCost(m)))
	}
}
