package consensus

import (
	"slices"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// Proposers returns the founding members' ids in the order in which they are due to propose the
// block at a height: its first round's proposer, then its second's. It holds until the members change.
func Proposers(trust *identity.Trust, height uint64) []int {
	ids := map[string]int{}
	var founders []*types.Validator
	for id, card := range trust.Genesis.Members {
		founder := types.NewValidator(ed25519.PubKey(card.VoteKey), 1)
		founders, ids[string(founder.Address)] = append(founders, founder), id
	}
	// The turns move on by one at each height and each round. With equal powers they repeat once everyone has had one.
	turns := types.NewValidatorSet(founders)
	var order []int
	for range founders {
		order = append(order, ids[string(turns.GetProposer().Address)])
		turns.IncrementProposerPriority(1)
	}
	first := (height - 1) % uint64(len(order))
	return slices.Concat(order[first:], order[:first])
}
