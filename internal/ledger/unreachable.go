package ledger

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A silent hospital may only be slow to get its sign of life into a block, so the ledger waits a long time.
// But if a quorum of members has had no bytes from it either, none of its reports could count, and the ledger
// waits only two fifths as long. Liars are too few for that, and any sign of life voids what members have said.

// LeastUnreachableMs is the least that the ledger waits for an unreachable hospital, which leaves it time to restart.
const LeastUnreachableMs = 4_000

func unreachableMs(spec *wire.ChallengeSpec) uint32 {
	return max(spec.SilenceMs/5*2, LeastUnreachableMs)
}

// unreachable counts a member's word that it has lost its links to some hospitals.
func (s *step) unreachable(member uint32, word *wire.Unreachable) error {
	var news []*wire.Hospital
	counted := 0
	for _, name := range word.Hospitals {
		hospital := hospitals.get(s.View, name)
		// A word from before the hospital's last sign of life is about another silence.
		isCurrent := hospital.GetAliveHeight() <= word.SeenHeight && word.SeenHeight < s.at.Height
		if hospital.GetSilentMs() != 0 && !hospital.Unreachable && isCurrent && !slices.Contains(hospital.LostBy, member) && add(&news, hospital) {
			counted += len(name) + 2
		}
	}
	switch {
	case counted == 0:
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "this names no silent hospital that is news")
	case isPadded(counted, proto.Size(word)):
		return errPadded("list of hospitals")
	}
	for _, hospital := range news {
		hospital.LostBy = append(hospital.LostBy, member)
		if serving(s.roster, hospital.LostBy) >= s.quorum {
			hospital.Unreachable, hospital.LostBy = true, nil
			for _, duty := range hospital.Duties {
				s.stirredPanels[duty.Panel] = true
			}
		}
	}
	return nil
}

// heardFrom ends a hospital's silence.
func (s *step) heardFrom(hospital *wire.Hospital) {
	hospital.SilentMs, hospital.SilentProposers = 0, nil
	hospital.AliveHeight, hospital.LostBy, hospital.Unreachable = s.at.Height, nil, false
	for _, duty := range hospital.Duties {
		if duty.AwaySinceMs != 0 {
			add(&s.rollsDue, duty.Panel)
		}
	}
}
