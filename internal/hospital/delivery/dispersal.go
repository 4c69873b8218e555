package delivery

import (
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// passOnWithin is how long members have to pass on the fragments that they have acknowledged.
const passOnWithin = time.Second

// A dispersal takes one fragment of a report to each member. It is safe for concurrent use.
//
// Fragments need none of the reports' credit, or each member's progress would depend on all the others'. So that a backlog
// still waits here and not at the members, they leave only once an honest member has had room for the report.
type dispersal struct {
	coded  *wire.Request
	start  func()
	needed int
	faulty int

	mu              sync.Mutex
	named, answered int       // members that have been sent the coded report, and that have answered a fragment
	settled         time.Time // when so many had answered that the rest may all be faulty
	began, latest   time.Time // when the fragments were queued, and when one was last answered
}

// newDispersal returns nil if the exchange's report is to go whole.
func (e *exchange) newDispersal() *dispersal {
	p := e.parcel
	report, reached, crowded := p.request.GetReport(), 0, 0
	for _, r := range e.routes {
		if r.isOpen() {
			reached++
		}
		if r.isCrowded.Load() {
			crowded++
		}
	}
	if crowded > identity.Faulty(len(e.routes)) && len(report)*len(e.routes) <= fragments.CrowdedWholeBytes {
		return nil
	}
	if e.code == nil || !e.code.Suits(len(report)) || reached < e.code.Needed() || e.coded.Take("", len(report)) > 0 {
		return nil
	}
	coded, fragments := e.code.Cut(report)
	d := &dispersal{coded: &wire.Request{Is: &wire.Request_CodedReport{CodedReport: coded}}, needed: e.code.Needed(), faulty: identity.Faulty(len(e.routes))}
	d.start = sync.OnceFunc(func() {
		d.mu.Lock()
		d.began = time.Now()
		d.mu.Unlock()
		for member, fragment := range fragments {
			e.routes[member].send(parcel{request: &wire.Request{Is: &wire.Request_Fragment{Fragment: fragment}}, tally: p.tally, needed: p.needed, done: d.noteAnswer, departure: p.departure, holds: p.holds})
		}
	})
	return d
}

// noteNamed follows the sending of the coded report to one member.
func (d *dispersal) noteNamed() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.named++
	if d.named == d.faulty+1 {
		go d.start()
	}
}

func (d *dispersal) noteAnswer(reply) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.answered++
	d.latest = time.Now()
	if d.answered == d.needed {
		d.settled = time.Now()
	}
}

// hasDriedUp reports whether an honest member has answered a fragment, and the answers have since stopped for longer than they took.
// On a line that is only narrow, they keep coming.
func (d *dispersal) hasDriedUp() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.answered > d.faulty && time.Since(d.latest) > d.latest.Sub(d.began)
}

// mayYetReach reports whether a member that lacked fragments at some time may get them, or have got them since. On a narrow line, a whole copy would only hold them up.
func (d *dispersal) mayYetReach(lacked time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.answered < d.needed || lacked.Before(d.settled) || time.Since(d.settled) < passOnWithin
}
