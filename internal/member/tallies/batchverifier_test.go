package tallies

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestChecksGatherByTally(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBatchVerifier(new(load), 1, nil)
		join := func(tally uint64, checks int, linger time.Duration) {
			for range checks {
				c.join(&check{tally: tally, linger: linger})
			}
		}
		expect := func(when string, after time.Duration, want ...uint64) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			var got []uint64
			for _, job := range c.take() {
				got = append(got, job.tally)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("%s: a batch of tallies %v, want %v", when, got, want)
			}
		}
		join(1, 2, time.Second)
		join(2, 2, time.Second)
		expect("while all can wait", time.Second/2)
		join(2, 1, 0)
		expect("after a tally's last", 0, 2, 2, 2)
		join(1, 1, time.Hour)
		expect("when the first has waited", time.Second/2, 1, 1, 1)

		join(3, 1, time.Hour)
		join(3, 1, time.Second)
		join(4, 1, 0)
		expect("when two small ones are due", time.Second, 3, 3, 4)

		join(5, maxBatch+1, time.Hour)
		join(6, 1, 0)
		expect("in a flood", 0, slices.Repeat([]uint64{5}, maxBatch)...)
		expect("after the flood's turn", 0, 6, 5)

		given, giveUp := context.WithCancel(t.Context())
		giveUp()
		if _, err := c.check(given, &check{tally: 7}); err == nil {
			t.Fatal("a check that was given up has passed")
		}
		expect("after a check was given up", 2*time.Hour)
		if len(c.byTally) > 0 {
			t.Fatalf("%d gatherings are left", len(c.byTally))
		}
	})
}

func TestAStarvedMemberTakesLargerBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBatchVerifier(&load{lack: greatestLack, lackAt: time.Now()}, 2, nil)
		for range fullBatch {
			c.join(&check{tally: 1, linger: time.Hour})
		}
		if batch := c.take(); len(batch) > 0 {
			t.Fatalf("%d checks did not wait for more", len(batch))
		}
		c.join(&check{tally: 1})
		for range maxBatch {
			c.join(&check{tally: 2})
		}
		if first, second := len(c.take()), len(c.take()); first != maxBatch || second != fullBatch+1 {
			t.Errorf("its batches have %d and %d checks", first, second)
		}
	})
}

func TestAllThatTheOldestTallyIsOwedIsCheckedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBatchVerifier(new(load), 1, nil)
		for range 3 * maxBatch {
			c.join(&check{tally: 2, isOwed: true})
			c.join(&check{tally: 1, isOwed: true})
		}
		time.Sleep(time.Second)
		var order []uint64
		for c.backlog() == time.Second {
			order = append(order, c.take()[0].tally)
		}
		if !slices.Equal(order, []uint64{1, 1, 1, 2, 2, 2}) {
			t.Errorf("the batches are of tallies %v", order)
		}
	})
}

func TestAMootCheckEndsOnlyIfNoCoreHasBegunIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBatchVerifier(new(load), 1, nil)
		moot, verdicts := make(chan struct{}), make(chan error, 2)
		ask := func() {
			_, err := c.check(t.Context(), &check{tally: 1, moot: moot})
			verdicts <- err
		}
		go ask()
		synctest.Wait()
		begun := c.take()[0]
		go ask()
		synctest.Wait()
		close(moot)
		synctest.Wait()
		if len(verdicts) != 1 || <-verdicts != errMoot || len(c.take()) > 0 {
			t.Fatal("only the check that waited should have ended")
		}
		begun.err = falseProof{}
		close(begun.done)
		if err := <-verdicts; err != (falseProof{}) {
			t.Fatal("the check that had begun lost its verdict")
		}
	})
}

func TestVerifiersThatShareCoresTakeTurnsOnThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores = 2
		var running atomic.Int32
		verify := func(batch []*check) {
			if running.Add(1) > cores {
				t.Error("more batches are under way than there are cores")
			}
			time.Sleep(time.Second)
			running.Add(-1)
			for _, job := range batch {
				close(job.done)
			}
		}
		long, short := newBatchVerifier(new(load), cores, verify), newBatchVerifier(new(load), cores, verify)
		short.shareCores(long)
		go runAll(t.Context(), long.run, short.run)
		var queue sync.WaitGroup
		for tally := range uint64(100 * maxBatch) {
			queue.Go(func() { long.check(t.Context(), &check{tally: tally}) })
		}
		time.Sleep(time.Second / 2)
		began := time.Now()
		short.check(t.Context(), new(check))
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("a check took %v behind the other's queue", took)
		}
		queue.Wait()
	})
}
