package tallies

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Each tally has one hospital's report, and waits for another that is at work on the rest.
func TestGroupsStopWaitingOnceTheyHoldHalfOfTheCredit(t *testing.T) {
	w := new(Worker)
	defer w.senders.begin("busy")()
	var first *reportGroup
	for i := range mostGrouped {
		if first != nil && (wait.Closed(first.crowded) || wait.Closed(first.closed)) {
			t.Fatalf("the first group stopped waiting with only %d reports held", i)
		}
		d := &tallyState{panel: []*wire.Seat{{Hospital: "quick"}, {Hospital: "busy"}}, absent: make([]bool, 2), grouped: map[uint32]bool{}}
		if g, _ := w.joinGroup(d, &arrival{form: &form.Form{Tally: new(wire.Tally), Enrolment: new(wire.Enrolment)}}); first == nil {
			first = g
		}
	}
	if !wait.Closed(first.crowded) {
		t.Error("the first group still waits")
	}
}

func TestOnlyTheFirstOfABurstOnAWidePanelAreAnnounced(t *testing.T) {
	for seats, want := range map[int]int{40: 30, 250: 3, 1000: 1} {
		all := new(announcements)
		for team := range 30 {
			a := &wire.Announcement{Tally: &wire.Tally{Team: fmt.Sprint(team)}, Seats: make([]uint32, seats)}
			all.add(nil, &announcement{Announcement: a, made: time.Now().Add(time.Hour)})
		}
		if len(all.own) != want {
			t.Errorf("with %d seats, %d of 30 were announced, and not %d", seats, len(all.own), want)
		}
	}
}
