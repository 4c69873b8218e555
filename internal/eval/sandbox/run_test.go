package sandbox

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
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
		if !slices.Equal(got, make([]readout.Prediction, records)) {
			t.Errorf("a denormal number that is %s is not zero", name)
		}
	}
}

func loaded(t *testing.T, m *model.Model, features *Features) *Run {
	t.Helper()
	return loadedIn(t, testPool(t, Options{}, Probe()), m, features)
}

func loadedIn(t *testing.T, pool *Pool, m *model.Model, features *Features) *Run {
	t.Helper()
	run := must(pool.Start(pool.Plan(m), features, 1))
	t.Cleanup(run.Close)
	if err := run.Load(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	return run
}

func TestARunOverItsLimitIsAnOverrun(t *testing.T) {
	m := admit(t, modeltest.Trait(0).Denormal(512, 8), modeltest.Features, 2)
	run := loaded(t, m, testFeatures(t, modeltest.Trait(0).Records(500_000), modeltest.Features))
	if _, err := run.Predict(t.Context(), time.Millisecond); !errors.Is(err, ErrOverrun) {
		t.Errorf("got %v", err)
	}
}

func TestAPausedRunStandsStillAndHasNotStarved(t *testing.T) {
	m := admit(t, modeltest.Trait(0).Unbalanced(4, 20), modeltest.Features, 2)
	run := loaded(t, m, testFeatures(t, modeltest.Trait(0).Records(100), modeltest.Features))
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
}

// Nothing but the sandbox stands between a model and the hospital's process, whatever kind of model it is.
func TestAnOrdinaryModelRunsInAChild(t *testing.T) {
	pool := must(NewPool(Options{}))
	defer pool.Close()
	child := nextChild(pool)
	mustRun(t, pool, network(t, 5, 30), testFeatures(t, normals(5), 5), 1)
	if nextChild(pool) == child {
		t.Error("the model ran in this process, where a fault would stop the hospital")
	}
}

// A run that starved is started again at once, so a child that hangs must not pass for one.
func TestAChildThatHangsAtTheUsualPriorityIsAnError(t *testing.T) {
	pool, req := testPool(t, Options{}, Probe()), hostileRequest("hang", "")
	pool.insist()
	req.patience = 10 * time.Millisecond
	if _, err := pool.run(t.Context(), req, testFeatures(t, []float32{1}, 1)); !errors.Is(err, errHung) {
		t.Errorf("got %v", err)
	}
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
	pool := testPool(t, Options{Foreground: true}, Probe()) // a child of low priority may rightly starve
	run := loadedIn(t, pool, m, testFeatures(t, modeltest.Trait(1).Records(100), modeltest.Features))
	run.PadTo(least)
	must(run.Predict(t.Context(), 0))
	if state := run.child.outcome(); state.UserTime()+state.SystemTime() < least {
		t.Errorf("it used %v", state.UserTime()+state.SystemTime())
	}
}
