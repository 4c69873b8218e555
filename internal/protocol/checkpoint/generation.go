package checkpoint

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Generation is a stretch of the ledger between two recoveries, given as all the recoveries that led to it.
// Its number is their count, so that of the founding is nil.
//
// A recovery may give blocks up, and members then sign at those heights again. So every vote and checkpoint holds
// its generation's id, and counts in no other.
type Generation []*wire.Recovery

// PlanID returns what operators sign to recover, which is also the id of the generation that they start.
func PlanID(plan *wire.RecoveryPlan) []byte { return wire.Digest("recovery", wire.Encode(plan)) }

// MayHaveLost reports whether g's first block could follow decided ones that were given up. Each was on a quorum's disks, and so on
// an honest one among any 2f+1 intact folders. A folder that entered a generation is intact again, so every plan with this base counts.
func (g Generation) MayHaveLost(faulty int) bool {
	return !g.Plan().GetNothingLost() && slices.ContainsFunc(g, func(r *wire.Recovery) bool {
		return r.Plan.Base.Height == g.BaseHeight() && IntactFolders(r.Plan) <= 2*faulty
	})
}

// IntactFolders counts those of the members that a plan heard.
func IntactFolders(plan *wire.RecoveryPlan) int {
	return lists.Count(plan.Attendees, func(attendee *wire.Attendee) bool { return attendee.Intact })
}

// Plan returns the plan that started g, or nil for generation 0.
func (g Generation) Plan() *wire.RecoveryPlan {
	if len(g) == 0 {
		return nil
	}
	return g[len(g)-1].GetPlan()
}

// ID returns nil for generation 0.
func (g Generation) ID() []byte {
	if len(g) == 0 {
		return nil
	}
	return PlanID(g.Plan())
}

// BaseHeight returns the height after which g's own blocks begin.
func (g Generation) BaseHeight() uint64 { return g.Plan().GetBase().GetHeight() }

// At returns the generation that made the block at a height of g's history.
func (g Generation) At(height uint64) Generation {
	for len(g) > 0 && g.BaseHeight() >= height {
		g = g[:len(g)-1]
	}
	return g
}

// Follows reports whether g is earlier itself, or comes from it by further recoveries.
func (g Generation) Follows(earlier Generation) bool {
	return len(g) >= len(earlier) && bytes.Equal(g[:len(earlier)].ID(), earlier.ID())
}

// Is reports whether the two are one generation. Their recoveries may have the signatures of different quorums.
func (g Generation) Is(other Generation) bool { return len(g) == len(other) && g.Follows(other) }

// Check checks that the recoveries form one line, and that a quorum of the members of its time signed each.
func (g Generation) Check(trust *identity.Trust) error {
	for i, recovery := range g {
		plan, before := recovery.GetPlan(), g[:i]
		base := plan.GetBase()
		roster := trust.RosterAt(base.GetRoster())
		if roster == nil || !bytes.Equal(base.GetConsortium(), trust.ID) {
			return errors.New("a recovery is not of this consortium, or of no known roster")
		}
		if !bytes.Equal(plan.Previous, before.ID()) || base.Height < before.BaseHeight() || !bytes.Equal(base.Generation, before.At(base.Height).ID()) {
			return fmt.Errorf("recovery %d does not follow from those before it", i+1)
		}
		if err := identity.CheckQuorum(roster, "recovery", PlanID(plan), recovery.Endorsements); err != nil {
			return err
		}
	}
	return nil
}

// checkGeneration checks that a certificate has exactly the recoveries that lead to its checkpoint.
func checkGeneration(trust *identity.Trust, cert *wire.Certificate) error {
	g := Generation(cert.Recoveries)
	if !bytes.Equal(cert.Checkpoint.Generation, g.ID()) || len(g.At(cert.Checkpoint.Height)) != len(g) {
		return errors.New("the recoveries do not lead to the checkpoint's generation")
	}
	return g.Check(trust)
}
