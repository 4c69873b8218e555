package tallies

import (
	"slices"
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// S820.
func TestNoReportLingersForAHospitalThatHasMissed(t *testing.T) {
	const stuck = 19
	c, vouch := lt.New(1), new(wire.Vouch)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{100}, stuck+1), "ada")
	number := c.Save("ada", "sepsis", "model")
	for seat := range uint32(stuck) {
		vouch.Reports = append(vouch.Reports, lt.MadeUp(number, seat, ""))
	}
	c.Accept(c.Vouches(c.Everyone(), vouch)...)
	word := &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: c.At.Height, StuckOn: number}}}
	c.BlockAt(c.At.TimeMs+5000, c.NextProposer(), c.Entry(lt.HospitalName(stuck), word))

	absent, err := absentSeats(c.View(), "sepsis/test", lt.Must(c.View().Panel("sepsis/test")).Seats)
	if err != nil || slices.Index(absent, true) != stuck {
		t.Errorf("the seats that are not expected: %v, %v", absent, err)
	}
}

func TestBehindALongQueueAReportLingersLongerOnlyForHospitalsAtWork(t *testing.T) {
	for _, c := range []struct {
		what         string
		waited       time.Duration
		isAtWork     bool
		lacks, seats int
		want         time.Duration
	}{
		{"no queue", 0, true, 3, 4, rushLinger},
		{"a short queue", 2 * time.Second, true, 3, 4, time.Second},
		{"a long one", time.Hour, true, 3, 4, lingerSlacks * longestSlack},
		{"a long one, with nobody at work", time.Hour, false, 3, 4, inferenceLinger},
		{"a long one, at the last report", time.Hour, true, 1, 4, 0},
	} {
		d := &tallyState{panel: slices.Repeat([]*wire.Seat{{}}, c.seats), absent: make([]bool, c.seats), forgotten: slices.Repeat([]bool{true}, c.seats-c.lacks)}
		d.number = 1
		w := &Worker{commitments: &commitments{firsts: map[seatInTally]*firstCommitment{}}}
		w.load.waited, w.tallyStates.all = c.waited, map[uint64]*tallyState{1: d}
		if c.isAtWork {
			w.commitments.firsts[seatInTally{1, uint32(c.seats - 1)}] = new(firstCommitment)
		}
		if got := w.lingerOn(&wire.Tally{Number: 1}); got != c.want {
			t.Errorf("%s: it lingers for %v, not %v", c.what, got, c.want)
		}
	}
}
