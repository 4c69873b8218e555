package schedule

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// seen is all that an observer learns of a run in a slot of 100 ms: when it reports, and when the next run gets the core.
func seen(t *testing.T, takes time.Duration) (reported, next time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s, start := New(1), time.Now()
		first, second := s.QueueToRun(Turn{}, 100*ms), s.QueueToRun(Turn{}, ms)
		go func() {
			defer first.Release()
			lt.Must(0, InSlot(t.Context(), 100*ms, func() error { time.Sleep(takes); return nil }))
			reported = time.Since(start)
		}()
		lt.Must(second.Wait(t.Context()))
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
		if err := InSlot(t.Context(), time.Hour, func() error { return trouble }); err != trouble || time.Since(start) > 0 {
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
func beside(t *testing.T, l Tier, takes, every time.Duration) (ended, longestWait time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s, start, run := New(1), time.Now(), pausable{make(chan struct{}, 1)}
		waits := make(chan time.Duration, time.Minute/every)
		go func() {
			time.Sleep(ms / 2) // so that no arrival ties with a look
			for range cap(waits) {
				came := time.Now()
				permit := s.QueueToRun(Turn{Due: came, Latest: came}, 50*ms)
				go func() {
					defer permit.Release()
					lt.Must(permit.Wait(context.Background()))
					waited := time.Since(came)
					time.Sleep(50 * ms)
					waits <- waited
				}()
				time.Sleep(every)
			}
		}()
		y := s.NewYielder(run, l, Turn{Due: start}, func() bool { return false })
		lt.Must(0, RunSlot(t.Context(), 10*time.Second, run.work(takes), y.Advance))
		y.Release()
		ended = time.Since(start)
		for range cap(waits) {
			longestWait = max(longestWait, <-waits)
		}
		time.Sleep(every)
	})
	return ended, longestWait
}

func TestALongRunYieldsAndShowsOnlyItsSlot(t *testing.T) {
	for _, l := range []Tier{Long, Overrun} {
		quick, waitBesideQuick := beside(t, l, 10*ms, 200*ms)
		slow, waitBesideSlow := beside(t, l, 9*time.Second, 200*ms)
		if quick != slow || waitBesideQuick != waitBesideSlow {
			t.Errorf("tier %d: the runs ended at %v and %v, and others waited %v and %v", l, quick, slow, waitBesideQuick, waitBesideSlow)
		}
		if waitBesideSlow > YieldEvery {
			t.Errorf("tier %d: an ordinary run waited %v", l, waitBesideSlow)
		}
	}
}

func TestOnAFullHospitalALongRunKeepsAShareAndAnOverrunHasNone(t *testing.T) {
	if ended, _ := beside(t, Long, time.Second, 49*ms); ended > 32*time.Second {
		t.Errorf("a long run of 10 s ended at %v", ended)
	}
	if ended, _ := beside(t, Overrun, time.Second, 49*ms); ended < time.Minute {
		t.Errorf("an overrun ended at %v, while other work was waiting", ended)
	}
}

func TestWorkThatYieldsLeavesSpareCoresToOrdinaryRuns(t *testing.T) {
	s := New(8)
	holder := s.Cores.Queue(afterOrdinaryWork, 1, 8)
	light := s.QueueToRun(Turn{}, 400*ms)
	s.Cores.Queue(LastTurn.Due, 1, 8)
	holder.Release()
	if light.held != 8 {
		t.Errorf("it has %d of 8 cores", light.held)
	}
}

func TestATightSlotGrowsByAQuarter(t *testing.T) {
	for takes, want := range map[time.Duration]time.Duration{ms: 80 * ms, 79 * ms: 80 * ms, 81 * ms: 100 * ms, 101 * ms: 125 * ms} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			lt.Must(0, InSlot(t.Context(), 80*ms, func() error { time.Sleep(takes); return nil }))
			if took := time.Since(start); took != want {
				t.Errorf("work of %v ended at %v, want %v", takes, took, want)
			}
		})
	}
}
