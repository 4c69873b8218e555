package tallies

import (
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// sendersGap is the longest pause between two reports from a hospital that has a backlog for this member.
const sendersGap = 500 * time.Millisecond

// senders knows which hospitals are sending this member reports.
//
// A member that is slower than the others sees them vouch for reports that still wait for its credit.
// To fetch those from its peers would add to the work of the one member that has too much already.
// Its zero value is ready, and it is safe for concurrent use.
type senders struct {
	mu  sync.Mutex
	all map[string]*sending // by the hospital's name
}

type sending struct {
	reports int // that are being checked
	ended   time.Time
}

// begin records that a report from a hospital is being checked, until end is called.
func (s *senders) begin(hospital string) (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from := lists.Entry(&s.all, hospital)
	from.reports++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		from.reports--
		from.ended = time.Now()
	}
}

// active reports whether more is likely to come from the hospital in a seat, without being asked for.
func (s *senders) active(d *tallyState, seat uint32) bool { return s.activeFor(d, seat) > 0 }

// activeFor returns for how long that stays so at least.
func (s *senders) activeFor(d *tallyState, seat uint32) time.Duration {
	if int(seat) >= len(d.panel) {
		return 0 // a latecomer
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch from := s.all[d.panel[seat].Hospital]; {
	case from == nil:
		return 0
	case from.reports > 0:
		return sendersGap
	default:
		return sendersGap - time.Since(from.ended)
	}
}
