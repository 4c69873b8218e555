package consensus

import (
	"context"
	"sync"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// lastVotes remembers what each member last signed, for when that member has forgotten.
type lastVotes struct {
	mu            sync.Mutex
	latest, locks map[string]*types.Vote // by consensus address
}

func newLastVotes() *lastVotes {
	return &lastVotes{latest: map[string]*types.Vote{}, locks: map[string]*types.Vote{}}
}

func (l *lastVotes) follow(bus *types.EventBus, also func(*types.Vote)) error {
	// Unbuffered, because CometBFT drops a subscriber whose buffer fills.
	votes, err := bus.SubscribeUnbuffered(context.Background(), "last votes", types.EventQueryVote)
	if err != nil {
		return err
	}
	go func() {
		for {
			select {
			case event := <-votes.Out():
				vote := event.Data().(types.EventDataVote).Vote
				l.record(vote)
				also(vote)
			case <-votes.Canceled():
				return
			}
		}
	}()
	return nil
}

func (l *lastVotes) record(vote *types.Vote) {
	keep := func(in map[string]*types.Vote) {
		if last := in[string(vote.ValidatorAddress)]; last == nil || positionOf(vote).after(positionOf(last)) {
			in[string(vote.ValidatorAddress)] = vote
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	keep(l.latest)
	if isLock(vote) {
		keep(l.locks)
	}
}

// LastVotes returns what this node last heard from a member, for that member's [Signer.RestoreVotes].
func (n *Node) LastVotes(member *wire.Card) (votes [][]byte) {
	address := ed25519.PubKey(member.VoteKey).Address()
	n.votes.mu.Lock()
	defer n.votes.mu.Unlock()
	for _, vote := range []*types.Vote{n.votes.latest[string(address)], n.votes.locks[string(address)]} {
		if vote == nil {
			continue
		}
		if data, err := vote.ToProto().Marshal(); err == nil {
			votes = append(votes, data)
		}
	}
	return votes
}

// DoubleVotes returns the pairs of conflicting votes that this node has seen in the last few blocks.
func (n *Node) DoubleVotes() (caught []*wire.DoubleSigning) {
	statement := func(vote *types.Vote) *wire.Statement {
		return &wire.Statement{Text: types.VoteSignBytes(n.chain, vote.ToProto()), Signature: vote.Signature}
	}
	pending, _ := n.node.EvidencePool().PendingEvidence(maxBlockBytes)
	for _, evidence := range pending {
		if e, ok := evidence.(*types.DuplicateVoteEvidence); ok {
			liar := voter(n.app.machine.Roster(), e.VoteA.ValidatorAddress)
			caught = append(caught, &wire.DoubleSigning{Member: liar.GetId(), Votes: true, First: statement(e.VoteA), Second: statement(e.VoteB)})
		}
	}
	return caught
}

func decodeVote(data []byte) (*types.Vote, error) {
	var encoded cmtproto.Vote
	if err := encoded.Unmarshal(data); err != nil {
		return nil, err
	}
	vote, err := types.VoteFromProto(&encoded)
	if err != nil {
		return nil, err
	}
	return vote, vote.ValidateBasic()
}
