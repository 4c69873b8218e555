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
		isServed, err := followed > height, error(nil)
		if !isServed {
			isServed, err = m.hasReportedSince(ctx, duty, height)
		}
		if err != nil {
			return nil, err
		}
		if isServed {
			challenges = append(challenges, form.ChallengeOf(duty.Panel))
		}
	}
	return challenges, nil
}

// hasReportedSince reports whether the ledger has counted a report on a tally that was saved after a height.
func (m *Memory) hasReportedSince(ctx context.Context, duty *wire.Duty, height uint64) (bool, error) {
	if duty.Delivered == 0 || height == 0 {
		return duty.Delivered != 0, nil
	}
	view, err := m.site.Read(ctx, &wire.Query{About: &wire.Query_Tally{Tally: duty.Delivered}})
	if err != nil {
		return false, err
	}
	t, err := view.Tally(duty.Delivered)
	return t.GetSaved().GetHeight() > height, err
}
