package sandbox

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// Only some processors are slow with denormal numbers, so this looks for the numbers and not for the time.
func TestNoThreadOfAChildMeetsADenormal(t *testing.T) {
	const records = 16 * maxBatch
	pool := testPool(t, Options{}, Probe())
	for name, c := range map[string]struct{ feature, factor float32 }{"made": {1e-20, 1e-20}, "given": {1e-40, 1e30}} {
		b := onnx.NewBuilder()
		product := b.Op("Mul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{c.factor}, 1))})
		b.Output(b.Op("Sign", []string{product}), onnx.DataType_FLOAT, 1)
		got := mustRun(t, pool, admit(t, b.Model().Bytes(), 1, 2), testFeatures(t, slices.Repeat([]float32{c.feature}, records), 1), 4)
		if !slices.Equal(got, make([]model.Prediction, records)) {
			t.Errorf("a denormal number that is %s is not zero", name)
		}
	}
}

// loaded returns a run in a child, or with package native.
func loaded(t *testing.T, natively bool, m *model.Model, features *Features) Run {
	t.Helper()
	pool := testPool(t, Options{}, Probe())
	if natively {
		pool = nativePool(t)
	}
	plan := pool.Plan(m)
	if (plan.program != nil) != natively {
		t.Fatalf("package native has the model: %t", !natively)
	}
	run := must(pool.Start(plan, features, 1))
	t.Cleanup(run.Close)
	if err := run.Load(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	return run
}

func eitherWay(t *testing.T, test func(t *testing.T, natively bool)) {
	t.Run("in a child", func(t *testing.T) { test(t, false) })
	t.Run("natively", func(t *testing.T) { test(t, true) })
}

func TestARunOverItsLimitIsAnOverrun(t *testing.T) {
	eitherWay(t, func(t *testing.T, natively bool) {
		m := admit(t, modeltest.Trait(0).Denormal(512, 8), modeltest.Features, 2)
		if natively {
			m = network(t, modeltest.Features, 256)
		}
		run := loaded(t, natively, m, testFeatures(t, modeltest.Trait(0).Records(500_000), modeltest.Features))
		if _, err := run.Predict(t.Context(), time.Millisecond); !errors.Is(err, ErrOverrun) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAPausedRunStandsStillAndHasNotStarved(t *testing.T) {
	eitherWay(t, func(t *testing.T, natively bool) {
		m := admit(t, modeltest.Trait(0).Unbalanced(4, 20), modeltest.Features, 2)
		run := loaded(t, natively, m, testFeatures(t, modeltest.Trait(0).Records(100), modeltest.Features))
		run.Pause()
		done := make(chan error, 1)
		go func() {
			_, err := run.Predict(t.Context(), 0)
			done <- err
		}()
		select {
		case err := <-done:
			t.Fatalf("it ended while it was paused: %v", err)
		case <-time.After(patience + 4*lookEvery):
		}
		run.Resume()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
}

func TestSlowness(t *testing.T) {
	slowness, err := testPool(t, Options{}, Probe()).Slowness(t.Context())
	t.Log(slowness)
	if err != nil || slowness < 1 {
		t.Errorf("got %v, %v", slowness, err)
	}
}

func TestAPaddedRunUsesItsTimeWhateverTheRecords(t *testing.T) {
	const least = 200 * time.Millisecond
	m := admit(t, modeltest.Trait(0).Unbalanced(40, 20), modeltest.Features, 2)
	run := loaded(t, false, m, testFeatures(t, modeltest.Trait(1).Records(100), modeltest.Features)).(*childRun)
	run.PadTo(least)
	must(run.Predict(t.Context(), 0))
	if state := run.child.outcome(); state.UserTime()+state.SystemTime() < least {
		t.Errorf("it used %v", state.UserTime()+state.SystemTime())
	}
}
