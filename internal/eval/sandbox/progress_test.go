package sandbox

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// endedAfter continues a run that is padded to an hour, and ends it once it has sent so many records.
func endedAfter(t *testing.T, pool *Pool, m *model.Model, features *Features, done *Progress, records int) {
	t.Helper()
	pool.insist()
	run := must(pool.Start(pool.Plan(m), features, 3))
	defer run.Close()
	run.Continue(done)
	run.PadTo(time.Hour)
	if err := run.Load(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for sent := 0; sent < records && wait.For(ctx, time.Millisecond); {
			_, sent = done.get()
		}
		cancel()
	}()
	if _, err := run.Predict(ctx, 0); !errors.Is(err, context.Canceled) {
		t.Fatalf("it was not ended within its padding: %v", err)
	}
}

func TestARunThatIsEndedInTheMiddleOfItsWorkKeepsWhatItHasDone(t *testing.T) {
	const batches = 40
	pool, m, done := testPool(t, Options{}, Probe()), network(t, 5, 300), new(Progress)
	features := testFeatures(t, normals(5*(batches*m.Batch+9)), 5)
	for _, batch := range []int{1, batches / 2, batches} {
		endedAfter(t, pool, m, features, done, batch*m.Batch)
	}
	run := must(pool.Start(pool.Plan(m), features, 2))
	defer run.Close()
	run.Continue(done)
	if err := run.Load(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	if got := must(listed(run.Predict(t.Context(), 0))); !slices.Equal(got, mustRun(t, pool, m, features, 1)) {
		t.Error("its predictions differ from a whole run's")
	}
	if run.child.hasExited() {
		t.Error("its child did not wait to be ended")
	}
}

func TestTheLimitAndThePaddingAreForAllOfARunsParts(t *testing.T) {
	pool, m := testPool(t, Options{}, Probe()), network(t, 5, 30)
	features := testFeatures(t, normals(5), 5)
	for padding, want := range map[time.Duration]error{time.Hour: nil, 2 * time.Hour: ErrOverrun} {
		pool.insist()
		run, done := must(pool.Start(pool.Plan(m), features, 1)), &Progress{used: time.Hour}
		defer run.Close()
		run.Continue(done)
		run.PadTo(padding)
		if err := run.Load(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
		if _, err := run.Predict(t.Context(), time.Hour+time.Second/2); !errors.Is(err, want) || (want != nil && done.used < time.Hour+time.Second/2) {
			t.Errorf("padded to %v after an hour, it has used %v: %v", padding, done.used, err)
		}
	}
}

// afterChildren ends once a run has taken so many children. The run asks it while it waits for each.
type afterChildren struct {
	context.Context
	cancel func()
	run    *Run
	last   *process
	left   int
}

func (c *afterChildren) Done() <-chan struct{} {
	if c.run.child != c.last {
		c.last, c.left = c.run.child, c.left-1
	}
	if c.left < 0 {
		c.cancel()
	}
	return c.Context.Done()
}

// crashing begins a run on records of which those that are -1 crash the runtime.
func crashing(t *testing.T, pool *Pool, values []float32) *Run {
	if auditArch() != unix.AUDIT_ARCH_X86_64 {
		t.Skip("integer division faults only on x86-64")
	}
	b := onnx.NewBuilder()
	divisor := b.Op("Cast", []string{b.Input("x", onnx.DataType_FLOAT, 1)}, onnx.Int("to", int64(onnx.DataType_INT64)))
	label := b.Op("Div", []string{b.Constant(onnx.NewTensor([]int64{math.MinInt64}, 1)), divisor})
	b.Output(label, onnx.DataType_INT64, 1)
	return must(pool.begin(unadmittedRequest(b, model.Outputs{Label: label, Heads: model.Classifier(2)}, len(values)), testFeatures(t, values, 1)))
}

// Each part has time to load the model three times, and finding one record among these takes twelve.
func TestTheSearchForACrashGoesOnFromPartToPart(t *testing.T) {
	pool, done, values := testPool(t, Options{}, Probe()), new(Progress), slices.Repeat([]float32{math.MinInt64}, 3*maxBatch)
	values[0], values[maxBatch+5], values[len(values)-1] = -1, -1, -1
	whole := must(pool.finish(t.Context(), crashing(t, pool, values), 0))
	for range 60 {
		run := crashing(t, pool, values)
		run.Continue(done)
		ctx, cancel := context.WithCancel(t.Context())
		if err := run.Load(ctx, 0); err != nil {
			t.Fatal(err)
		}
		got, err := run.Predict(&afterChildren{Context: ctx, cancel: cancel, run: run, left: 3}, 0)
		run.Close()
		cancel()
		if errors.Is(err, context.Canceled) {
			continue
		}
		if err != nil || !slices.Equal(got.encoded, whole.encoded) {
			t.Fatalf("its predictions differ from a whole run's: %v", err)
		}
		return
	}
	_, records := done.get()
	t.Errorf("it stands still at record %d", records)
}

// If the rest failed, the counts would be wrong, and would show how far the run had come.
func TestAModelThatCrashesAsItLoadsAgainFailsNoRecord(t *testing.T) {
	run := crashing(t, testPool(t, Options{}, Probe()), slices.Repeat([]float32{math.MinInt64}, 2*maxBatch))
	defer run.Close()
	first, done := run.request.only(span{0, maxBatch}), new(Progress)
	done.add(first, newPredictions(first))
	run.Continue(done)
	run.crashed = true // as Load would set it
	if _, err := run.Predict(t.Context(), 0); err == nil {
		t.Error("the run has a result")
	}
}
