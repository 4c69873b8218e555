package hospital

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
)

// seen is all that an observer learns of a run in a slot of 100 ms: when it reports, and when the next run gets the core.
func seen(t *testing.T, takes time.Duration) (reported, next time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s, start := newScheduler(1), time.Now()
		first, second := s.queueToRun(turn{}, 100*ms), s.queueToRun(turn{}, ms)
		go func() {
			defer first.release()
			must(0, inSlot(t.Context(), 100*ms, func() error { time.Sleep(takes); return nil }))
			reported = time.Since(start)
		}()
		must(second.wait(t.Context()))
		next = time.Since(start)
	})
	return reported, next
}

func TestOnlyTheEndOfASlotCanBeSeen(t *testing.T) {
	for takes, want := range map[time.Duration]time.Duration{ms: 100 * ms, 37 * ms: 100 * ms, 99 * ms: 100 * ms, 101 * ms: 125 * ms, 124 * ms: 125 * ms, 480 * ms: 953674314, 900 * ms: 953674314} {
		if reported, next := seen(t, takes); reported != want || next != want {
			t.Errorf("work of %v reported at %v and freed its core at %v, want %v", takes, reported, next, want)
		}
	}
}

func TestASlotEndsWithItsWorksError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trouble, start := errors.New("trouble"), time.Now()
		if err := inSlot(t.Context(), time.Hour, func() error { return trouble }); err != trouble || time.Since(start) > 0 {
			t.Errorf("got %v after %v", err, time.Since(start))
		}
	})
}

// A pausable is work that takes so long, not counting the time for which it is paused.
type pausable struct {
	gate chan struct{} // holds a token while it is paused
}

func (p pausable) Pause()  { p.gate <- struct{}{} }
func (p pausable) Resume() { <-p.gate }

func (p pausable) work(d time.Duration) func() error {
	return func() error {
		for range d / ms {
			time.Sleep(ms)
			p.Pause()
			p.Resume()
		}
		return nil
	}
}

// beside runs work in a yielding slot of 10 s, beside ordinary runs of 50 ms that come at an interval for
// a minute. It returns when the slot ended, and the longest that an ordinary run waited.
func beside(t *testing.T, l tier, takes, every time.Duration) (ended, longestWait time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s, start, run := newScheduler(1), time.Now(), pausable{make(chan struct{}, 1)}
		waits := make(chan time.Duration, time.Minute/every)
		go func() {
			time.Sleep(ms / 2) // so that no arrival ties with a look
			for range cap(waits) {
				came := time.Now()
				permit := s.queueToRun(turn{due: came, latest: came}, 50*ms)
				go func() {
					defer permit.release()
					must(permit.wait(context.Background()))
					waited := time.Since(came)
					time.Sleep(50 * ms)
					waits <- waited
				}()
				time.Sleep(every)
			}
		}()
		y := s.newYielder(run, l, turn{due: start}, func() bool { return false })
		must(0, runSlot(t.Context(), 10*time.Second, run.work(takes), y.advance))
		y.release()
		ended = time.Since(start)
		for range cap(waits) {
			longestWait = max(longestWait, <-waits)
		}
		time.Sleep(every)
	})
	return ended, longestWait
}

func TestALongRunYieldsAndShowsOnlyItsSlot(t *testing.T) {
	for _, l := range []tier{long, overrun} {
		quick, waitBesideQuick := beside(t, l, 10*ms, 200*ms)
		slow, waitBesideSlow := beside(t, l, 9*time.Second, 200*ms)
		if quick != slow || waitBesideQuick != waitBesideSlow {
			t.Errorf("tier %d: the runs ended at %v and %v, and others waited %v and %v", l, quick, slow, waitBesideQuick, waitBesideSlow)
		}
		if waitBesideSlow > yieldEvery {
			t.Errorf("tier %d: an ordinary run waited %v", l, waitBesideSlow)
		}
	}
}

func TestOnAFullHospitalALongRunKeepsAShareAndAnOverrunHasNone(t *testing.T) {
	if ended, _ := beside(t, long, time.Second, 49*ms); ended > 32*time.Second {
		t.Errorf("a long run of 10 s ended at %v", ended)
	}
	if ended, _ := beside(t, overrun, time.Second, 49*ms); ended < time.Minute {
		t.Errorf("an overrun ended at %v, while other work was waiting", ended)
	}
}

func TestWorkThatYieldsLeavesSpareCoresToOrdinaryRuns(t *testing.T) {
	s := newScheduler(8)
	holder := s.cores.queue(afterOrdinaryWork, 1, 8)
	light := s.queueToRun(turn{}, 400*ms)
	s.cores.queue(lastTurn.due, 1, 8)
	holder.release()
	if light.held != 8 {
		t.Errorf("it has %d of 8 cores", light.held)
	}
}

func TestATightSlotGrowsByAQuarter(t *testing.T) {
	for takes, want := range map[time.Duration]time.Duration{ms: 80 * ms, 79 * ms: 80 * ms, 81 * ms: 100 * ms, 101 * ms: 125 * ms} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			must(0, inSlot(t.Context(), 80*ms, func() error { time.Sleep(takes); return nil }))
			if took := time.Since(start); took != want {
				t.Errorf("work of %v ended at %v, want %v", takes, took, want)
			}
		})
	}
}

func TestProvingIsTimedOnMadeUpRecords(t *testing.T) {
	var speed proverSpeed
	must(0, speed.measure(t.Context(), must(proving.NewRehearsal(t.Context()))))
	if speed.perSecond.Load() <= 0 || speed.scale(time.Second) <= time.Duration(speed.perSecond.Load()) {
		t.Errorf("an estimate of a second took %d ns, and is given %v", speed.perSecond.Load(), speed.scale(time.Second))
	}
}

func TestAQuickProverGivesTheModelNoLessTime(t *testing.T) {
	step := proving.Step{Parallel: 300 * time.Millisecond, Evaluation: 200 * time.Millisecond}
	for perSecond, want := range map[time.Duration]time.Duration{time.Second / 2: 150 * time.Millisecond, 2 * time.Second: 360 * time.Millisecond} {
		var speed proverSpeed
		speed.perSecond.Store(int64(perSecond))
		if got := speed.slotFor(step, 2); (got - want).Abs() > time.Microsecond {
			t.Errorf("at %v for each second of proving, the slot is %v, want %v", perSecond, got, want)
		}
	}
}
