package tallies

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestEveryTallyHasAQuorumThatIsNotOnStandby(t *testing.T) {
	for _, members := range []int{1, 4, 12, 100} {
		roster, turns := new(wire.Roster), map[uint32]int{}
		for place := range members {
			roster.Members = append(roster.Members, &wire.Member{Id: uint32(3 * place)})
		}
		for tally := range uint64(members) {
			first := 0
			for _, m := range roster.Members {
				if !isStandby(roster, placeOf(roster, m.Id, 1000+tally, func(uint32) bool { return true })) {
					first++
					turns[m.Id]++
				}
			}
			if first != identity.Quorum(members) {
				t.Errorf("%d of %d members give a tally precedence", first, members)
			}
		}
		for id, n := range turns {
			if n != identity.Quorum(members) {
				t.Errorf("member %d gives precedence to %d tallies in %d", id, n, members)
			}
		}
	}
}

func TestNobodyStandsByInThePlaceOfAMemberThatIsAway(t *testing.T) {
	roster := new(wire.Roster)
	for id := range uint32(12) {
		roster.Members = append(roster.Members, &wire.Member{Id: id})
	}
	for away := range uint32(5) {
		isPresent := func(id uint32) bool { return id >= away }
		for tally := range uint64(12) {
			working := 0
			for id := away; id < 12; id++ {
				if !isStandby(roster, placeOf(roster, id, tally, isPresent)) {
					working++
				}
			}
			if want := min(9, 12-int(away)); working != want {
				t.Errorf("with %d away, %d members work on tally %d, want %d", away, working, tally, want)
			}
		}
	}
}

func TestAMemberIsBusyAndThenFullAsCheckingTakesMoreOfItsCores(t *testing.T) {
	for threads, want := range map[float64][2]bool{1.2: {false, false}, 2: {true, false}, 3.5: {true, true}} {
		synctest.Test(t, func(t *testing.T) {
			var l load
			for range 200 {
				time.Sleep(100 * time.Millisecond)
				took := time.Duration(threads * float64(100*time.Millisecond))
				l.checked(took, took)
			}
			if got := [2]bool{l.isBusy(4), l.isFull(4)}; got != want {
				t.Errorf("with %v threads checking, busy and full are %v", threads, got)
			}
			before := l.wantsStandby(4)
			l.noteNeeded()
			if got := [2]bool{before, l.wantsStandby(4)}; got != want {
				t.Errorf("with %v threads checking, it wants to stand by %v, before and after it was needed", threads, got)
			}
			time.Sleep(10 * time.Second)
			if l.isBusy(4) {
				t.Error("it stays busy with nothing to do")
			}
		})
	}
}

// StandBy puts the member on standby for a tally, for the tests that run a whole worker.
func (w *Worker) StandBy(number uint64) {
	d := w.unpublished(number)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.standby = true
}

// LeaveInference makes the member busy, and the first after a tally's checkers. Call it before the worker's loops start.
func (w *Worker) LeaveInference(number uint64) {
	d := w.unpublished(number)
	d.idle, d.place = false, w.Replica.Faulty()+2
}

// PutInDebt charges a hospital for so many false proofs that it is turned away for an hour.
func (w *Worker) PutInDebt(key []byte) {
	for range 720 {
		w.limits.badInferences.Charge(string(key))
	}
}
