package checker

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestALostDiskLastsUntilItsMemberCanJoin(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	for name, c := range map[string]struct {
		other Fault
		until int64
	}{
		"a hospital is down":        {Fault{Node: "h", Do: workload.Kill, From: at(15), To: at(50)}, 20},
		"a member goes down later":  {Fault{Node: "b", Do: workload.Kill, From: at(25), To: at(50)}, 20},
		"a member is down":          {Fault{Node: "b", Do: workload.Kill, From: at(15), To: at(50)}, 50},
		"a second disk is lost too": {Fault{Node: "b", Do: workload.Wipe, From: at(15), To: at(30)}, 30},
	} {
		h := &History{Start: at(0), End: at(100), Genesis: &wire.Genesis{Members: []*wire.Card{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}}}
		h.Schedule.Faults = []Fault{{Node: "a", Do: workload.Wipe, From: at(10), To: at(20)}, c.other}
		if got := h.harm()[0].To.Unix(); got != c.until {
			t.Errorf("if %s, it lasts until %d s", name, got)
		}
	}
}
