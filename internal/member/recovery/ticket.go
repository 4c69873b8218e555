package recovery

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const ticketBytes = 16

// A Ticket is a random name for one run of a member's process, which only one recovery can use. A plan lists those of the members
// that were heard. So no two recoveries have the same plan, even from the same backups. And a liar that shows an old recovery
// to members on such backups cannot make them vote in its generation a second time.
//
// It is never stored, so no copy or snapshot of a disk can bring it back. The zero value is ready, and it is safe for concurrent use.
type Ticket struct {
	Nonces Nonces

	mu        sync.Mutex
	drawn     []byte
	plan      *wire.RecoveryPlan // the last that the operator has signed, or nil
	signature []byte
}

func (t *Ticket) number() []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.drawn == nil {
		t.drawn = make([]byte, ticketBytes)
		rand.Read(t.drawn)
	}
	return t.drawn
}

// renew uses the ticket up.
func (t *Ticket) renew() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drawn, t.plan, t.signature = nil, nil, nil
}

// keep takes the operator's signature, in the place of any earlier one.
func (t *Ticket) keep(plan *wire.RecoveryPlan, signature []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.plan, t.signature = plan, signature
}

func (t *Ticket) signed() (_ *wire.RecoveryPlan, signature []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.plan, t.signature
}

func (t *Ticket) isIn(plan *wire.RecoveryPlan) bool { return hasTicket(plan, t.number()) }

func hasTicket(plan *wire.RecoveryPlan, number []byte) bool {
	return slices.ContainsFunc(plan.GetAttendees(), func(a *wire.Attendee) bool { return bytes.Equal(a.GetTicket(), number) })
}
