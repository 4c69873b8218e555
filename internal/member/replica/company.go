package replica

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// nobody is the id of a replica whose key the ledger has not named.
const nobody = math.MaxUint32

// Company is who runs the ledger in one state. It is immutable.
type Company struct {
	Roster *wire.Roster
	// Succession is the change of roster under way, and Newcomer is whom it admits. Either may be nil.
	Succession *wire.Succession
	Newcomer   *wire.Member
	// Handovers lead from the founders to Roster.
	Handovers []*wire.Handover

	self uint32
}

func (r *Replica) readCompany(at *wire.Checkpoint, snapshot *statedb.Snapshot) (_ *Company, err error) {
	v, c := ledger.NewView(at, merkle.New(snapshot)), &Company{self: nobody}
	if c.Roster, err = v.Roster(); err != nil {
		return nil, err
	}
	if c.Succession, err = v.Succession(); err != nil {
		return nil, err
	}
	c.Newcomer = identity.Newcomer(c.Roster, c.Succession.GetChange())
	if self := identity.ByKey(ledger.Known(c.Roster, c.Succession), r.Key.Public()); self != nil {
		c.self = self.Id
	}
	c.Handovers, err = v.Handovers()
	return c, err
}

// Company returns who runs the ledger in the latest state.
func (r *Replica) Company() *Company {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest().company
}

// Roster returns the members in the latest state. The caller must not change it.
func (r *Replica) Roster() *wire.Roster { return r.Company().Roster }

// Self returns this member's id. Before a newcomer's ledger has named it, that is no member's.
func (r *Replica) Self() uint32 { return r.Company().self }
