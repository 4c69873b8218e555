package sandbox

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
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
