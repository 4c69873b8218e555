package coordinator

import (
	"testing"
	"time"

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
	for name, test := range map[string]struct {
		tasks []state // on tallies 1, 2 and so on
		want  bool
	}{
		"nothing begun":                    {nil, true},
		"waiting for cores":                {[]state{at(worker.Waiting), at(worker.Running)}, true},
		"a long run beside a short one":    {[]state{at(worker.Running), at(worker.Delivering)}, true},
		"a large model beside a small one": {[]state{fetching, at(worker.Delivering)}, true},
		"a sync":                           {[]state{logging(-time.Hour)}, true},
		"a hung disk":                      {[]state{logging(time.Hour), at(worker.Running)}, false},
		"the oldest is made":               {[]state{at(worker.Delivering), at(worker.Running)}, false},
		"the oldest waits for room":        {[]state{at(worker.Waiting), at(worker.Delivering)}, false},
	} {
		c := new(coordinator)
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
