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

	absent, err := absentSeats(c.View(), c.Tally(number), c.Spec("sepsis"), lt.Must(c.View().Panel("sepsis/test")).Seats)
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
		d.number, d.stall = 1, time.Minute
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

// C3760. h5 has enrolled late and is in no cell, so the ledger asks it for nothing here. It is sending reports on another challenge.
func TestNoReportLingersForAHospitalThatIsNotAsked(t *testing.T) {
	c := lt.New(1)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{100}, 5), "ada")
	c.Pass(c.HospitalMotion("h5"))
	c.Accept(c.Enrol("h5", "sepsis", 100, 0))
	tally := c.Tally(c.Save("ada", "sepsis", "model"))
	if owed := lt.Must(c.View().Hospital("h5")).Duties[0].Owed; len(owed) > 0 {
		t.Fatal("it is asked")
	}
	d := lt.Must(newTallyState(c.View(), tally))
	w := &Worker{commitments: &commitments{}}
	w.load.waited, w.tallyStates.all = 8*time.Second, map[uint64]*tallyState{tally.Number: d}
	defer w.senders.begin("h5")()
	if !slices.Equal(d.absent, []bool{false, false, false, false, false, true}) {
		t.Errorf("the seats that are not expected: %v", d.absent)
	}
	for seat := range 4 {
		d.forgotten[seat] = true
	}
	if got := w.lingerOn(tally); got != 0 {
		t.Errorf("the last report that is owed lingers %v for its batch", got)
	}
	d.forgotten[4] = true
	if w.expectsMore(d) {
		t.Errorf("and then %v for its group", w.load.linger(groupLinger, d.stall))
	}
}

// C3760. A report can linger twice, for its batch and for its group, and its hospital's lease runs all that time.
func TestNoQueueMakesAReportLingerForMuchOfTheStallTime(t *testing.T) {
	for stallMs, want := range map[uint32]time.Duration{2_000: rushLinger + groupLinger, 12_000: 2 * time.Second, 60_000: 8 * time.Second} {
		c := lt.New(1)
		spec := c.Spec("sepsis")
		spec.SilenceMs, spec.StallMs = 2_000, stallMs
		c.Launch(spec, slices.Repeat([]uint64{100}, 5), "ada")
		tally := c.Tally(c.Save("ada", "sepsis", "model"))
		d, w := lt.Must(newTallyState(c.View(), tally)), &Worker{commitments: &commitments{}}
		w.load.waited, w.tallyStates.all = time.Hour, map[uint64]*tallyState{tally.Number: d}
		w.senders.begin("h4")
		if got := w.lingerOn(tally) + w.load.linger(groupLinger, d.stall); got != want {
			t.Errorf("with a stall of %d ms, it lingers for %v, not %v", stallMs, got, want)
		}
	}
}
