package sandbox

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/eval/native"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// nativePool returns a pool as a hospital has it. Wherever package native has kernels, it must have passed its trial.
func nativePool(t *testing.T) *Pool {
	t.Helper()
	if _, err := native.Compile(network(t, 1, 1)); err != nil {
		t.Skip(err)
	}
	pool := must(NewPool(Options{}))
	t.Cleanup(pool.Close)
	if !pool.Native() {
		t.Fatal("package native rounds differently from the runtime on this processor")
	}
	return pool
}

func TestAProgramThatIsWrongInTheLastBitIsToldFromTheRuntime(t *testing.T) {
	times := func(weight float32) *model.Model {
		b := onnx.NewBuilder()
		b.Output(b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{weight}, 1, 1))}), onnx.DataType_FLOAT, 1)
		return admit(t, b.Model().Bytes(), 1, 2)
	}
	pool, features := nativePool(t), testFeatures(t, []float32{1}, 1)
	for weight, want := range map[float32]bool{0.75: true, math.Nextafter32(0.75, 1): false} {
		if alike, err := pool.predictsAlike(t.Context(), times(0.75), must(native.Compile(times(weight))), features); alike != want || err != nil {
			t.Errorf("with a weight of %v for 0.75, they are alike: %t, %v", weight, alike, err)
		}
	}
}

func TestAnOrdinaryModelNeedsNoChildAndPredictsAsInOne(t *testing.T) {
	m, features := network(t, 5, 30), testFeatures(t, normals(5*(3*maxBatch+1)), 5)
	want, pool := mustRun(t, testPool(t, Options{}, Probe()), m, features, 1), nativePool(t)
	pool.release()
	for _, cores := range []int{1, 3} {
		if !slices.Equal(mustRun(t, pool, m, features, cores), want) {
			t.Errorf("on %d cores, the predictions differ from the runtime's", cores)
		}
	}
	if pool.forker != nil {
		t.Error("a child was started")
	}
}

func TestAModelThatIsMuchCheaperInTheRuntimeRunsThere(t *testing.T) {
	pool, m := nativePool(t), network(t, 100, 100)
	if plan := pool.Plan(m); plan.program == nil {
		t.Fatal("an ordinary model needs a child")
	}
	m.Cost /= 150
	if plan := pool.Plan(m); plan.program != nil || plan.Cost != m.Cost {
		t.Errorf("got %+v", plan)
	}
}

func TestNoNativeThreadMeetsADenormal(t *testing.T) {
	const records = 16 * maxBatch
	pool := nativePool(t)
	for name, c := range map[string]struct{ feature, factor float32 }{"made": {1e-20, 1e-20}, "given": {1e-40, 1e30}} {
		b := onnx.NewBuilder()
		b.Output(b.Op("Mul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{c.factor}, 1))}), onnx.DataType_FLOAT, 1)
		m := admit(t, b.Model().Bytes(), 1, 2)
		got := mustRun(t, pool, m, testFeatures(t, slices.Repeat([]float32{c.feature}, records), 1), 4)
		if pool.Plan(m).program == nil || !slices.Equal(got, make([]model.Prediction, records)) {
			t.Errorf("a denormal number that is %s is not zero", name)
		}
		if c.feature*c.factor == 0 {
			t.Error("the caller's thread still flushes them")
		}
	}
}

func TestAPaddedNativeRunUsesItsTime(t *testing.T) {
	const least = 200 * time.Millisecond
	m := admit(t, modeltest.Trait(0).Unbalanced(40, 20), modeltest.Features, 2)
	run := loaded(t, true, m, testFeatures(t, modeltest.Trait(1).Records(100), modeltest.Features))
	run.PadTo(least)
	began := ownCPUTime()
	must(run.Predict(t.Context(), 0))
	if used := ownCPUTime() - began; used < least {
		t.Errorf("it used %v", used)
	}
}
