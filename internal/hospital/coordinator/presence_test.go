package coordinator

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAHospitalAsksForTimeOnlyIfThatWouldHelp(t *testing.T) {
	type state = func(*assignment)
	at := func(s worker.Stage) state { return func(a *assignment) { a.Reach(s) } }
	logging := func(d time.Duration) state {
		return func(a *assignment) {
			a.Reach(worker.Running)
			a.logging.Store(new(time.Now().Add(-d)))
		}
	}
	fetching := func(a *assignment) { a.fetching.Store(true) }
	cutOff := func(a *assignment) {
		a.Reach(worker.Running)
		a.awaitsCoin.Store(true)
	}
	for name, test := range map[string]struct {
		tasks []state // on tallies 1, 2 and so on
		want  bool
	}{
		"nothing begun":                    {nil, true},
		"waiting for cores":                {[]state{at(worker.Waiting), at(worker.Running)}, true},
		"a long run beside a short one":    {[]state{at(worker.Running), at(worker.Delivering)}, true},
		"a large model beside a small one": {[]state{fetching, at(worker.Delivering)}, true},
		"a coin that is out of reach":      {[]state{cutOff, at(worker.Running)}, false},
		"a long run before such a coin":    {[]state{at(worker.Running), cutOff}, true},
		"a sync":                           {[]state{logging(-time.Hour)}, true},
		"a hung disk":                      {[]state{logging(time.Hour), at(worker.Running)}, false},
		"the oldest is made":               {[]state{at(worker.Delivering), at(worker.Running)}, false},
		"the oldest waits for room":        {[]state{at(worker.Waiting), at(worker.Delivering)}, false},
	} {
		c := &coordinator{Parts: Parts{Broadcaster: new(delivery.Broadcaster)}} // which reaches nobody
		for i, bring := range test.tasks {
			a := new(assignment)
			bring(a)
			c.assigned.Store(uint64(i+1), a)
		}
		asked := &duties.State{Rules: 2, Record: new(wire.Hospital), Owed: map[uint64]*wire.Tally{1: {}, 2: {}}}
		if got := c.needsTime(asked); got != test.want {
			t.Errorf("%s: it needs time: %t", name, got)
		}
		asked.Rules = 1
		if !c.needsTime(asked) {
			t.Errorf("%s: version 1 would refuse its sign of life", name)
		}
	}
}

func TestATaskThatWasStartedEarlyCountsLikeAnyOther(t *testing.T) {
	d, announced, seats := announcedTo()
	c, newer := new(coordinator), new(assignment)
	d.coordinator = c
	e := d.earlyStartOn(announced, seats)
	d.early[string(announced.Tally.Id)] = e
	e.Reach(worker.Running)
	announced.Tally.Number, announced.Tally.Saved = 1, new(wire.Moment)
	asked := &duties.State{Rules: 2, Record: new(wire.Hospital), Owed: map[uint64]*wire.Tally{1: announced.Tally}}
	d.start(t.Context(), asked, seats, []uint64{1})

	newer.Reach(worker.Delivering)
	c.assigned.Store(uint64(2), newer)
	if !c.needsTime(asked) {
		t.Error("it asks for no time while it is proving")
	}
	c.assigned.Delete(uint64(2))
	e.owed.Reach(worker.Delivering)
	if c.needsTime(asked) {
		t.Error("it asks for time once the report is made")
	}
}
