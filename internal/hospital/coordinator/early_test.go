package coordinator

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func announcedTo() (*dispatcher, *wire.Announcement, enrolment.Seats) {
	panel := form.TestPanel("first")
	t := &wire.Tally{Id: wire.Hash(nil), Panel: panel, Proof: new(wire.ProofDue), Sampling: &wire.Sampling{Stride: 2, RareStride: 2}}
	seat := &enrolment.Seat{Frozen: true, Set: &recordset.Set{Records: new(records.Set)}, Form: form.Form{Spec: ht.Spec("first"), Enrolment: &wire.Enrolment{Seat: 3, Records: 100}}}
	return &dispatcher{tasks: map[uint64]*assignment{}, early: map[string]*earlyStart{}}, &wire.Announcement{Tally: t, Seats: []uint32{2, 3}}, enrolment.Seats{panel: seat}
}

func TestAHospitalStartsEarlyOnlyWhereItWouldReport(t *testing.T) {
	for name, change := range map[string]func(*dispatcher, *wire.Announcement, enrolment.Seats){
		"withdrawn":       func(_ *dispatcher, _ *wire.Announcement, seats enrolment.Seats) { clear(seats) },
		"not frozen":      func(_ *dispatcher, a *wire.Announcement, seats enrolment.Seats) { seats[a.Tally.Panel].Frozen = false },
		"not to be asked": func(_ *dispatcher, a *wire.Announcement, _ enrolment.Seats) { a.Seats = a.Seats[:1] },
		"not proved":      func(_ *dispatcher, a *wire.Announcement, _ enrolment.Seats) { a.Tally.Proof = nil },
		"under way": func(d *dispatcher, a *wire.Announcement, _ enrolment.Seats) {
			d.tasks[1] = &assignment{form: form.Form{Tally: a.Tally}}
		},
		"too many": func(d *dispatcher, _ *wire.Announcement, _ enrolment.Seats) {
			for i := range mostEarly {
				d.early[fmt.Sprint(i)] = new(earlyStart)
			}
		},
	} {
		d, a, seats := announcedTo()
		change(d, a, seats)
		if d.earlyStartOn(a, seats) != nil {
			t.Errorf("%s: it started", name)
		}
	}
}

func TestAnEarlyStartIsKeptOnlyForTheSameTermsAndRecords(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*earlyStart, *assignment, enrolment.Seats)
		kept   bool
	}{
		"other noise":   {func(_ *earlyStart, owed *assignment, _ enrolment.Seats) { owed.form.Tally.NoiseWidth++ }, true},
		"other strides": {func(_ *earlyStart, owed *assignment, _ enrolment.Seats) { owed.form.Tally.Sampling.Stride++ }, false},
		"other records": {func(_ *earlyStart, owed *assignment, _ enrolment.Seats) { owed.set = new(recordset.Set) }, false},
		"too late":      {func(e *earlyStart, _ *assignment, _ enrolment.Seats) { e.began = e.began.Add(-earlyFor) }, false},
		"withdrawn":     {func(_ *earlyStart, _ *assignment, seats enrolment.Seats) { clear(seats) }, false},
	} {
		d, a, seats := announcedTo()
		e, cancelled := d.earlyStartOn(a, seats), false
		e.cancel, e.lapse, d.early[string(a.Tally.Id)] = func() { cancelled = true }, func() {}, e
		owed := &assignment{form: e.form, set: e.set}
		owed.form.Tally = proto.CloneOf(a.Tally)
		owed.form.Tally.Number = 1
		test.change(e, owed, seats)
		d.dropEarly(seats)
		if kept := d.carryOn(owed); kept != test.kept || cancelled == kept || wait.Closed(e.saved) != kept || len(d.early) > 0 {
			t.Errorf("%s: kept %t, cancelled %t", name, kept, cancelled)
		}
	}
}
