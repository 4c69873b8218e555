package consensus

import (
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// Withhold makes the node follow the ledger and sign nothing, until [Signer.Resume].
func (s *Signer) Withhold() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.withholding = true
}

// Resume casts the votes that were last withheld. CometBFT asks for each only once, and their round
// may be waiting for them. That is safe: the others cannot tell them from votes that the network delayed.
func (s *Signer) Resume() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, vote := range s.withheld {
		if s.voteOrAbstain(s.chain, &vote) == nil {
			s.castSigned(&vote)
		}
	}
	s.withholding, s.withheld = false, nil
}

// withhold keeps a round's worth of votes: a prevote and a precommit.
func (s *Signer) withhold(vote cmtproto.Vote) {
	s.withheld = append(s.withheld[max(len(s.withheld)-1, 0):], vote)
}

func (s *Signer) castSigned(vote *cmtproto.Vote) {
	if signed, err := types.VoteFromProto(vote); err == nil {
		s.cast(signed)
	}
}
