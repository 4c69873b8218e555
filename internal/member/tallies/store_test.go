package tallies

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAGroupWaitsOnlyForHospitalsThatAreSending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &Worker{commitments: &commitments{firsts: map[seatInTally]*firstCommitment{}}}
		newTally := func(seats int) *tallyState {
			d := &tallyState{grouped: map[uint32]bool{}, absent: make([]bool, seats)}
			for seat := range seats {
				d.panel = append(d.panel, &wire.Seat{Hospital: fmt.Sprint(seat)})
			}
			return d
		}
		closes := func(d *tallyState, seat uint32) bool {
			g, _ := w.joinGroup(d, &arrival{form: &form.Form{Tally: new(wire.Tally), Enrolment: &wire.Enrolment{Seat: seat}}})
			return wait.Closed(g.closed)
		}
		if !closes(newTally(3), 0) {
			t.Error("a report waits on a quiet day")
		}
		w.senders.begin("1")()
		w.senders.begin("2")()
		if d := newTally(3); closes(d, 0) || closes(d, 2) || !closes(d, 1) {
			t.Error("a group did not close with the last report of its tally")
		}
		time.Sleep(sendersGap)
		end := w.senders.begin("1")
		defer end()
		if d := newTally(3); closes(d, 0) || !closes(d, 1) {
			t.Error("a group waits for a hospital that has gone quiet")
		}
		stalled := newTally(3)
		stalled.absent[1] = true
		if !closes(stalled, 0) {
			t.Error("a group waits for a hospital that the ledger does not wait for")
		}
		committed := newTally(3)
		committed.number = 1
		w.commitments.keepFirst(seatInTally{1, 2}, nil)
		if closes(committed, 0) || closes(committed, 1) || !closes(committed, 2) {
			t.Error("a group did not wait for a hospital that has asked for its coin")
		}
		wide := newTally(1000)
		for i := range uint32(groupReports) {
			if closes(wide, 2+i) != (i == groupReports-1) {
				t.Fatalf("a wide tally's group did not close when it was full, but at report %d", i)
			}
		}
	})
}
