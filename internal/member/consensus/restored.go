package consensus

import (
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// Restored tells the signer that no peer which has answered need recall its last votes, so that whole blocks may be forgotten.
//
// A newer folder that starts late gives consensus the precommits for each of those, and then the block. In between, CometBFT asks
// for a precommit for no block, which would conflict with this member's forgotten one. The round is decided without it, so the signer gives none.
func (s *Signer) Restored() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.restored = true
}

// isAfterDecision reports whether a vote is a precommit for no block, in a round in which a quorum has precommitted one.
// It needs the lock of consensus, which CometBFT holds whenever it asks for a vote.
func isAfterDecision(consensus *cmtconsensus.State, vote *cmtproto.Vote) bool {
	if vote.Type != cmtproto.PrecommitType || len(vote.BlockID.Hash) > 0 {
		return false
	}
	block, _ := consensus.Votes.Precommits(vote.Round).TwoThirdsMajority()
	return !block.IsZero()
}
