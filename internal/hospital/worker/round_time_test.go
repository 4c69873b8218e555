package worker

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"time"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// timeOnCore returns the processor time of some work. Other programs can only add to it, so these tests set only least times.
func timeOnCore(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := cputime.Thread()
	work()
	return cputime.Thread() - began
}

// A record can take 90 ns, and takes less the more records the model gets right, as it does all of these.
func TestARoundOnEasyRecordsEndsNoSoonerThanOneOnHardOnes(t *testing.T) {
	const count, hard, slowness = 20_000, 90 * time.Nanosecond, 100
	spec := ht.Spec("sepsis")
	spec.MinHospitals = form.MinHospitals
	job := &wire.JobSpec{Architecture: wire.Architecture_ARCHITECTURE_LOGISTIC, Rounds: 1, LearningRateMilli: 1, ClipMilli: 700, Centres: []float32{0}, Scales: []float32{1}}
	plan := lt.Must(training.NewPlan(job, spec))
	k := &task{coordinator: new(fakeCoordinator), worker: &Worker{slowness: slowness}, set: recordsettest.Of(t, "sepsis", "0,well", "1,ill")}
	k.form = form.Form{Spec: spec, Tally: &wire.Tally{Round: 1}, Job: &wire.Job{Spec: job, Weights: []int64{0, -4 * training.One}}}
	k.set.Records.Features, k.set.Records.Labels = make([]float32, count), make([]int, count)
	if took := timeOnCore(func() { lt.Must(k.sumRound(t.Context(), plan)) }); took < count*hard*slowness {
		t.Errorf("easy records took %v, and on so slow a machine hard ones can take %v", took, count*hard*slowness)
	}
}

func TestARoundTakesTheTimeOfTheMostWithdrawalsThoughThereAreNone(t *testing.T) {
	const count, hard, slowness = 20_000, 90 * time.Nanosecond, 10_000
	spec := ht.Spec("sepsis")
	spec.MinHospitals = form.MinHospitals
	job := &wire.JobSpec{Architecture: wire.Architecture_ARCHITECTURE_LOGISTIC, Rounds: 1, LearningRateMilli: 1, ClipMilli: 700, Centres: []float32{0}, Scales: []float32{1}}
	plan := lt.Must(training.NewPlan(job, spec))
	k := &task{coordinator: new(fakeCoordinator), worker: &Worker{slowness: slowness}, set: recordsettest.Of(t, "sepsis", "0,well", "1,ill")}
	k.form = form.Form{Spec: spec, Tally: &wire.Tally{Round: 1}, Job: &wire.Job{Spec: job, Weights: []int64{0, 0}}}
	k.set.Spec.Noise, k.set.Records.Features, k.set.Records.Labels = &wire.Noise{Withdrawals: form.MaxWithdrawals}, make([]float32, count), make([]int, count)
	if took := timeOnCore(func() { lt.Must(k.countRound(t.Context(), plan, training.Sum{0, 0}, nil)) }); took < form.MaxWithdrawals*hard*slowness {
		t.Errorf("it took %v", took)
	}
}

func TestPaddedWorkThatIsLateShowsOnlyItsExtensions(t *testing.T) {
	const length = 10 * time.Millisecond
	late := func() {
		for began := cputime.Thread(); cputime.Thread()-began < 5*length; {
		}
	}
	if took := timeOnCore(func() { lt.Must(0, schedule.Padded(t.Context(), length, late)) }); took < 9*length {
		t.Errorf("it ended after %v", took)
	}
}

func TestPaddingEndsWithItsTask(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	if err := schedule.Padded(ctx, time.Hour, cancel); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

// A team can stop its job at any time, and time the model that gets the core next. To reach these records would be a panic.
func TestAStoppedRoundGoesNoFurtherThroughItsRecords(t *testing.T) {
	spec := ht.Spec("sepsis")
	spec.MinHospitals = form.MinHospitals
	job := &wire.JobSpec{Architecture: wire.Architecture_ARCHITECTURE_LOGISTIC, Rounds: 1, LearningRateMilli: 1, ClipMilli: 700, Centres: []float32{0}, Scales: []float32{1}}
	k := &task{coordinator: new(fakeCoordinator), worker: &Worker{slowness: 1}, set: recordsettest.Of(t, "sepsis", "0,well", "1,ill")}
	k.form = form.Form{Spec: spec, Tally: &wire.Tally{Round: 1}, Job: &wire.Job{Spec: job, Weights: []int64{0, 0}}}
	k.set.Records.Labels = []int{-1, -1}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if counts, err := k.sumRound(stopped, lt.Must(training.NewPlan(job, spec))); counts != nil || !errors.Is(err, context.Canceled) {
		t.Errorf("it gave %v and %v", counts, err)
	}
}

func TestPaddingAloneStallsNoSlowHospital(t *testing.T) {
	const largest = 17 * time.Second // 666 hidden units on a million records
	k := &task{coordinator: new(fakeCoordinator), worker: new(Worker), form: form.Form{Spec: ht.Spec("sepsis")}}
	for _, k.worker.slowness = range []float64{1, 2, 3, 10} {
		if slot := k.roundSlot(largest); slot < largest*3/2 || slot > 30*time.Second {
			t.Errorf("on a machine that is %v times slower, the slot is %v", k.worker.slowness, slot)
		}
	}
	k.form.Spec.StallMs = 1000
	if slot := k.roundSlot(largest); slot < largest*3/2 {
		t.Errorf("a short stall time cuts the slot to %v", slot)
	}
}
