package coordinator

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAHospitalIsStuckOnlyIfTimeWouldNotHelp(t *testing.T) {
	type state = func(*assignment)
	at := func(s worker.Stage) state { return func(a *assignment) { a.Reach(s) } }
	hangs := false
	writing := func(isHung bool) state {
		return func(a *assignment) {
			a.Reach(worker.Running)
			a.awaitsDisk.Store(true)
			hangs = isHung
		}
	}
	fetching := func(a *assignment) { a.fetching.Store(true) }
	cutOff := func(a *assignment) {
		a.Reach(worker.Running)
		a.awaitsMembers.Store(true)
	}
	for name, test := range map[string]struct {
		tasks []state // on tallies 1, 2 and so on
		want  uint64
	}{
		"nothing begun":                          {nil, 0},
		"waiting for cores":                      {[]state{at(worker.Waiting), at(worker.Running)}, 0},
		"waiting beside a delivery":              {[]state{at(worker.Waiting), at(worker.Delivering)}, 0},
		"a long run beside a short one":          {[]state{at(worker.Running), at(worker.Delivering)}, 0},
		"a coin that is out of reach":            {[]state{cutOff, at(worker.Running)}, 1},
		"such a coin, while another report goes": {[]state{cutOff, at(worker.Delivering)}, 1},
		"waiting for room behind such a coin":    {[]state{at(worker.Waiting), cutOff}, 1},
		"a long run before such a coin":          {[]state{at(worker.Running), cutOff}, 0},
		"a large model before such a coin":       {[]state{fetching, cutOff}, 0},
		"a delivery before such a coin":          {[]state{at(worker.Delivering), cutOff}, 0},
		"such a coin that is no longer owed":     {[]state{at(worker.Waiting), at(worker.Waiting), cutOff}, 0},
		"a sync":                                 {[]state{writing(false)}, 0},
		"a hung disk":                            {[]state{writing(true), at(worker.Running)}, 1},
	} {
		c := &coordinator{Parts: Parts{Broadcaster: new(delivery.Broadcaster)}} // which reaches nobody
		for i, bring := range test.tasks {
			a := new(assignment)
			bring(a)
			c.assigned.Store(uint64(i+1), a)
		}
		c.History = fakeHistory{hangs}
		asked := &duties.State{Record: new(wire.Hospital), Owed: map[uint64]*wire.Tally{1: {}, 2: {}}}
		if got := c.stuckOn(asked); got != test.want {
			t.Errorf("%s: it is stuck on %d", name, got)
		}
	}
}

func TestATaskThatWasStartedEarlyCountsLikeAnyOther(t *testing.T) {
	d, announced, seats := announcedTo()
	c, newer := &coordinator{Parts: Parts{Broadcaster: new(delivery.Broadcaster)}}, new(assignment)
	d.coordinator = c
	seats[announced.Tally.Panel].Set.Spec = new(wire.ChallengeSpec)
	e := d.earlyStartOn(announced, seats)
	d.early[string(announced.Tally.Id)] = e
	e.Reach(worker.Running)
	announced.Tally.Number, announced.Tally.Saved = 1, new(wire.Moment)
	asked := &duties.State{Record: new(wire.Hospital), Owed: map[uint64]*wire.Tally{1: announced.Tally}}
	d.start(t.Context(), asked, seats, []uint64{1})

	newer.awaitsMembers.Store(true)
	asked.Owed[2] = new(wire.Tally)
	c.assigned.Store(uint64(2), newer)
	if c.stuckOn(asked) != 0 {
		t.Error("it is stuck while it is proving")
	}
	c.assigned.Delete(uint64(2))
	e.owed.awaitsMembers.Store(true)
	if c.stuckOn(asked) != 1 {
		t.Error("it is not stuck while its coin is out of reach")
	}
}

type fakeHistory struct{ hangs bool }

func (fakeHistory) Answer(string, string, []byte) error { return nil }
func (fakeHistory) Witness(uint64) error                { return nil }
func (h fakeHistory) Hangs() bool                       { return h.hangs }
