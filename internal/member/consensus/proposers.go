package consensus

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Proposers returns the founding members' ids in the order in which they are due to propose the
// block at a height: its first round's proposer, then its second's. It holds until the members change.
func Proposers(trust *identity.Trust, height uint64) []int {
	founders := trust.RosterAt(0)
	turns := votersOf(founders.Members)
	passTurns(turns, height-1)
	return lists.Convert[int](inTurn(founders, turns, turns.Size()))
}

// inTurn returns the ids of so many proposers, from the one whose turn it is. The turns move on by one at each height and each round.
func inTurn(roster *wire.Roster, turns *types.ValidatorSet, count int) (ids []uint32) {
	for range count {
		ids = append(ids, voter(roster, turns.GetProposer().Address).GetId())
		turns.IncrementProposerPriority(1)
	}
	return ids
}

// CheckTurns checks whose turn it is to propose in a bootstrap state, against the roster in the ledger's state at that height.
// A member that went by other turns would reject honest proposals for good.
func CheckTurns(roster *wire.Roster, bootstrapState *wire.BootstrapState) error {
	given, _, err := decodeBootstrapState(bootstrapState)
	if err != nil {
		return err
	}
	s := *given
	for i, set := range []**types.ValidatorSet{&s.LastValidators, &s.Validators, &s.NextValidators} {
		*set, err = votersAt(roster, uint64(s.InitialHeight), uint64(s.LastBlockHeight)+uint64(i))
		if err != nil {
			return err
		}
	}
	if !bytes.Equal(s.Bytes(), bootstrapState.State) {
		return errors.New("it gives other turns to propose than the ledger's")
	}
	return nil
}

// votersAt returns the voters at a height with their turns, as CometBFT works them out block by block from its generation's first.
func votersAt(roster *wire.Roster, first, height uint64) (*types.ValidatorSet, error) {
	joined := identity.JoinedHeights(roster)
	if len(roster.RetiredHeights) != len(roster.Retired) || len(joined) != len(roster.Members)+len(roster.Retired) {
		return nil, errors.New("the roster does not say when each member came and left")
	}
	before := identity.InOffice(roster, first-1)
	voters, at := votersOf(before), first
	for _, handover := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(joined, roster.RetiredHeights)))) {
		if handover < first || handover+Lag > height {
			continue
		}
		passTurns(voters, handover+Lag-1-at)
		at = handover + Lag - 1
		after := identity.InOffice(roster, handover)
		changes, err := types.PB2TM.ValidatorUpdates(updates(before, after))
		if err == nil {
			err = voters.UpdateWithChangeSet(changes)
		}
		if err != nil {
			return nil, err
		}
		before = after
	}
	passTurns(voters, height-at)
	return voters, nil
}

// passTurns moves the turns on by so many heights. Soon after a change of members they repeat once everyone has had one.
func passTurns(voters *types.ValidatorSet, heights uint64) {
	size := uint64(voters.Size())
	for heights > 0 {
		before, steps := voters.Copy(), min(heights, size)
		for range steps {
			voters.IncrementProposerPriority(1)
		}
		heights -= steps
		if bytes.Equal(before.ProposerPriorityHash(), voters.ProposerPriorityHash()) {
			heights %= size
		}
	}
}
