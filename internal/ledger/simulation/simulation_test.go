package simulation

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	oneSeed = flag.Uint64("seed", 0, "play only this schedule")
	// Fresh seeds reach rare cases: one of 10,000 showed a bug (journal/2027-01-04-bugs.md). It is off so that the usual run is short and repeats. Run
	// make test-simulation after a change to the rules.
	schedules = flag.Int("schedules", 0, "play this many schedules from fresh seeds, in place of the usual ones")
)

// Fresh seeds follow on from this one, so that a run can be recorded and played again.
var firstFresh = rand.Uint64() >> 1

// seeds returns those that the flags ask for, or else the usual number from 1, and those that once failed.
func seeds(usual uint64, failed ...uint64) (seeds []uint64) {
	if *oneSeed != 0 {
		return []uint64{*oneSeed}
	}
	for range *schedules {
		seeds = append(seeds, firstFresh+uint64(len(seeds)))
	}
	for seed := uint64(1); *schedules == 0 && seed <= usual; seed++ {
		seeds = append(seeds, seed)
	}
	return append(seeds, failed...)
}

func TestSchedules(t *testing.T) {
	playAll(t, seeds(200, 411, 423), kind{}, "quotas used up", "days changed", "cells split", "cells of latecomers", "tallies held", "hospitals silent", "hospitals stalled", "lies recorded",
		"submissions scored again")
}

func TestSchedulesWithChangesAndTraining(t *testing.T) {
	playAll(t, seeds(40, 3193328045404766280, 1801524548549652744, 8165487128689917820), kind{changing: true}, "handovers with a tally half decrypted", "handovers during a job", "changes overruled", "liars replaced by liars",
		"hospitals revoked", "cells formed anew", "rounds", "jobs that ended with CAUSE_UNSPECIFIED", "jobs that ended with CAUSE_WITHDRAWALS", "jobs that ended with CAUSE_REVOCATION",
		"teams revoked while their tallies collect")
}

// The seeds that are added once came to the case of [TestNeitherTheRuleNorItsTwinLeavesOutSetsThatOverlap].
func TestSchedulesWithAShortlist(t *testing.T) {
	playAll(t, seeds(20), kind{timed: true, noisy: true, shortlist: true}, "finalists sealed")
}

func TestSchedulesWithTimesAndFinals(t *testing.T) {
	playAll(t, seeds(80, 3807082099331267042, 2436981740041556491), kind{timed: true}, "submissions that missed the close", "finalists that were not the latest",
		"finals that left a hospital out", "finalists postponed, and sealed later")
	// In those that are added here, a team is revoked while its tally collects.
	playAll(t, seeds(12, 11572148936752452735, 15372010242680067523, 13251926766404874268, 11144872965252360920, 727113912236147818), kind{timed: true, changing: true}, "finalists sealed", "hospitals revoked",
		"teams revoked while their tallies collect")
}

func TestSchedulesWithASealedFinal(t *testing.T) {
	if testing.Short() {
		t.Skip("plays dozens of schedules")
	}
	for _, noBoard := range []bool{false, true} {
		k := kind{timed: true, noisy: true, sealed: true, noBoard: noBoard}
		playAll(t, seeds(30), k, "submissions saved only for the final", "finalists that were not the latest", "finals that left a hospital out", "seals with widened noise")
		k.changing = true
		playAll(t, seeds(8), k, "finalists sealed", "hospitals revoked")
	}
}

func TestSchedulesOfStudies(t *testing.T) {
	playAll(t, seeds(30), kind{noisy: true, study: true}, "submissions refused for the budget", "seals with widened noise")
}

// The audit's own account of each budget is checked at the end of every schedule.
func TestSchedulesWithNoise(t *testing.T) {
	playAll(t, seeds(60), kind{noisy: true}, "submissions refused for the budget", "submissions scored again", "seals with widened noise")
	playAll(t, seeds(20), kind{noisy: true, timed: true}, "finalists sealed")
}

func TestSchedulesOnTheSameRecords(t *testing.T) {
	playEach(t, seeds(100), func(seed uint64) (map[string]int, error) { return playReuse(seed, true) }, "revocations before any seal on shared records")
	playEach(t, seeds(100, 9563924951258526279), func(seed uint64) (map[string]int, error) { return playReuse(seed, false) }, "terms or enrolments refused", "seals in a later challenge", "seals beside a withdrawn first challenge",
		"later cohorts that left a hospital out", "tallies with no cohort", "second finals on the same records")
}

func playAll(t *testing.T, seeds []uint64, k kind, hardCases ...string) {
	playEach(t, seeds, func(seed uint64) (map[string]int, error) { return play(seed, k) }, hardCases...)
}

func playEach(t *testing.T, seeds []uint64, play func(seed uint64) (map[string]int, error), hardCases ...string) {
	if *schedules > 0 {
		t.Logf("the fresh seeds are %d and the %d after it", firstFresh, *schedules-1)
	}
	var (
		group errgroup.Group
		mu    sync.Mutex
		seen  = map[string]int{}
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, seed := range seeds {
		group.Go(func() error {
			events, err := play(seed)
			if err != nil {
				t.Errorf("-seed %d: %v", seed, err)
			}
			mu.Lock()
			defer mu.Unlock()
			for event, n := range events {
				seen[event] += n
			}
			return nil
		})
	}
	_ = group.Wait()
	for _, event := range slices.Sorted(maps.Keys(seen)) {
		t.Logf("%9d  %s", seen[event], event)
	}
	// Schedules that never reach the hard cases would pass for nothing.
	for _, event := range hardCases {
		if seen[event] == 0 && *oneSeed == 0 {
			t.Errorf("no schedule had %s", event)
		}
	}
}

func TestASeedReplays(t *testing.T) {
	for _, k := range []kind{{}, {changing: true}, {timed: true}} {
		first, _ := play(3, k)
		if second, _ := play(3, k); !maps.Equal(first, second) {
			t.Errorf("one seed gave\n%v and then\n%v", first, second)
		}
	}
}

// play runs one schedule, and counts what happened in it.
func play(seed uint64, k kind) (events map[string]int, err error) {
	w := newWorld(seed, k)
	defer func() {
		if failure := recover(); failure != nil {
			events, err = w.events, fmt.Errorf("block %d: %v", w.At.Height, failure)
		}
	}()
	for w.turn < w.healAt {
		w.step()
	}
	limit := w.healAt + turnsToHeal
	if k.changing {
		limit += turnsToChange
	}
	for !w.settled() {
		w.require(w.turn < limit, "no progress after healing: %v", w.agenda)
		w.step()
	}
	w.checkRecord()
	if k.changing {
		w.checkKeys()
		w.checkBudgets()
	}
	return w.events, nil
}
