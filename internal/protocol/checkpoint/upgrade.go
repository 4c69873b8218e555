package checkpoint

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// An upgrade to new rules is a recovery whose first block migrates the state. Its plan's base is the last checkpoint under the old ones.

// UpgradeMark returns the attendee that ends the plan of an upgrade to this program's rules. It is no member's. A field of its own would
// keep released programs from checking a certificate, and so from learning that they are too old.
func UpgradeMark() *wire.Attendee {
	return &wire.Attendee{Member: math.MaxUint32, Ticket: fmt.Appendf(nil, "rules %d", version.Rules)}
}

// NeededNoOperator reports whether a plan is of an upgrade that members signed by themselves, which they do only on intact folders.
func NeededNoOperator(plan *wire.RecoveryPlan) bool {
	return len(plan.GetAttendees()) == 1 && plan.Attendees[0].GetMember() == math.MaxUint32
}

// UpToUpgrade returns the generation that brought this program's rules in, or nil if none of g's recoveries did.
func (g Generation) UpToUpgrade() Generation {
	isMark := func(a *wire.Attendee) bool { return proto.Equal(a, UpgradeMark()) }
	i := slices.IndexFunc(g, func(r *wire.Recovery) bool { return slices.ContainsFunc(r.GetPlan().GetAttendees(), isMark) })
	if i < 0 {
		return nil
	}
	return g[:i+1]
}
