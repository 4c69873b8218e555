package replica

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// nobody is the id of a replica whose key the ledger has not named.
const nobody = math.MaxUint32

// Membership is who runs the ledger in one state. It is immutable.
type Membership struct {
	Roster *wire.Roster
	// Reconfiguration is the change of roster under way, or nil, and Newcomers are whom it admits.
	Reconfiguration *wire.Reconfiguration
	Newcomers       []*wire.Member
	// Handovers lead from the founders to Roster.
	Handovers []*wire.Handover

	self uint32
}

func (r *Replica) readMembership(at *wire.Checkpoint, snapshot *statedb.Snapshot) (_ *Membership, err error) {
	v, m := ledger.NewView(at, merkletree.New(snapshot)), &Membership{self: nobody}
	m.Roster, err = v.Roster()
	if err != nil {
		return nil, err
	}
	m.Reconfiguration, err = v.Reconfiguration()
	if err != nil {
		return nil, err
	}
	m.Newcomers = identity.Newcomers(m.Roster, m.Reconfiguration.GetChange())
	if self := identity.ByKey(ledger.Known(m.Roster, m.Reconfiguration), r.Key.Public()); self != nil {
		m.self = self.Id
	}
	m.Handovers, err = v.Handovers()
	return m, err
}

// Membership returns who runs the ledger in the latest state.
func (r *Replica) Membership() *Membership {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest().membership
}

// Roster returns the members in the latest state. The caller must not change it.
func (r *Replica) Roster() *wire.Roster { return r.Membership().Roster }

// Self returns this member's id. For a newcomer whom its own ledger does not name yet, that is an id which no member has.
func (r *Replica) Self() uint32 { return r.Membership().self }

// Faulty returns f, the number of faulty members that the latest roster tolerates.
func (r *Replica) Faulty() int { return identity.Faulty(len(r.Roster().Members)) }
