package history

import (
	"context"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A recovery that lost nothing should retire nothing. But operators can be wrong about that, and a budget would then be spent twice.
// So their word counts only beside another sign: more than f members had kept their folders, or this hospital has followed the ledger since.

// untilLastDoubt returns a generation without its last recoveries, as far back as intact folders bear out that those lost nothing.
func untilLastDoubt(g checkpoint.Generation, trust *identity.Trust) checkpoint.Generation {
	for g.Plan().GetNothingLost() {
		if plan := g.Plan(); !checkpoint.NeededNoOperator(plan) && checkpoint.IntactFolders(plan) <= identity.Faulty(len(trust.RosterAt(plan.Base.Roster).Members)) {
			break
		}
		g = g[:len(g)-1]
	}
	return g
}

func areAllSaidToLoseNothing(g checkpoint.Generation) bool {
	return !slices.ContainsFunc(g, func(r *wire.Recovery) bool { return !r.Plan.NothingLost })
}

// servedSince returns the challenges that an earlier folder did not doubt after a height. Those are all of the hospital's,
// if it has followed the ledger further, and else those in which it has reported on a tally that was saved later.
func (m *Memory) servedSince(ctx context.Context, record *wire.Hospital, height, followed uint64) (challenges []string, _ error) {
	for _, duty := range record.Duties {
		if followed > height {
			challenges = append(challenges, form.ChallengeOf(duty.Panel))
			continue
		}
		if duty.Delivered == 0 {
			continue
		}
		view, err := m.site.Read(ctx, &wire.Query{About: &wire.Query_Tally{Tally: duty.Delivered}})
		if err != nil {
			return nil, err
		}
		t, err := view.Tally(duty.Delivered)
		if err != nil {
			return nil, err
		}
		if t.Saved.GetHeight() > height {
			challenges = append(challenges, form.ChallengeOf(duty.Panel))
		}
	}
	return challenges, nil
}
