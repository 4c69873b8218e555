package consensus

import (
	"bytes"
	"slices"

	"github.com/cometbft/cometbft/crypto/ed25519"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// Proposers returns the founding members' ids in the order in which they are due to propose the
// block at a height: its first round's proposer, then its second's. It holds until the members change.
func Proposers(trust *identity.Trust, height uint64) []int {
	cards := trust.Genesis.Members
	order := make([]int, len(cards))
	for id := range order {
		order[id] = id
	}
	// With equal powers, CometBFT takes turns by address, and moves on by one at each height.
	slices.SortFunc(order, func(a, b int) int {
		return bytes.Compare(ed25519.PubKey(cards[a].VoteKey).Address(), ed25519.PubKey(cards[b].VoteKey).Address())
	})
	first := (height - 1) % uint64(len(order))
	return slices.Concat(order[first:], order[:first])
}
