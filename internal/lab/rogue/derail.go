package rogue

import (
	"bytes"
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// floodVotes is how many conflicting votes a derailer sends at once. A link's queue holds a hundred.
const floodVotes = 50

var wildTimes = []time.Time{{}, time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(9999, 12, 31, 23, 59, 59, 999_999_999, time.UTC)}

// derailer changes the consensus messages that a member has signed, afresh for each peer. It is safe for concurrent use.
type derailer struct {
	*liar
	voteKey ed25519.PrivKey
	chain   string

	mu       sync.Mutex
	proposal cmtproto.Proposal // its last, which is held back until the block follows
}

func newDerailer(l *liar) *derailer {
	return &derailer{liar: l, voteKey: ed25519.PrivKey(l.key.VoteKey()), chain: ledger.ChainID(l.trust.ID, nil)}
}

// change returns what to send in place of a message, which it leaves as it is, since other links share it.
func (d *derailer) change(e p2p.Envelope) []p2p.Envelope {
	switch m := e.Message.(type) {
	case *cmtcons.Vote:
		if bytes.Equal(m.Vote.ValidatorAddress, d.voteKey.PubKey().Address()) && d.lie() == workload.Derail {
			return d.falseVotes(*m.Vote)
		}
	case *cmtcons.Proposal:
		if d.lie() == workload.Derail && d.holdIfOwn(m.Proposal) {
			return nil
		}
	case *cmtcons.BlockPart:
		d.mu.Lock()
		held := d.proposal
		d.mu.Unlock()
		if held.Height == m.Height && held.Round == m.Round && bytes.Equal(held.BlockID.PartSetHeader.Hash, m.Part.Proof.LeafHash) && d.lie() == workload.Derail {
			return d.falseProposal(held, m.Part.Bytes)
		}
	}
	return []p2p.Envelope{e}
}

// holdIfOwn keeps a proposal of this member's, if its block has one part.
func (d *derailer) holdIfOwn(p cmtproto.Proposal) bool {
	if p.BlockID.PartSetHeader.Total != 1 || !d.voteKey.PubKey().VerifySignature(types.ProposalSignBytes(d.chain, &p), p.Signature) {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.proposal = p
	return true
}

// falseVotes returns a vote as it is, or with a wild time, or for no block, or with a flood of others before or after it.
func (d *derailer) falseVotes(vote cmtproto.Vote) (sent []p2p.Envelope) {
	votes := []cmtproto.Vote{vote}
	switch mathrand.N(5) {
	case 0:
		votes[0].Timestamp = wildTimes[mathrand.N(len(wildTimes))]
	case 1:
		votes[0].BlockID = cmtproto.BlockID{}
	case 2:
		for range floodVotes {
			hash := wire.Hash([]byte(rand.Text()))
			vote.BlockID, vote.Round = cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}, vote.Round+mathrand.Int32N(2)
			votes = slices.Insert(votes, mathrand.N(2)*len(votes), vote)
		}
	}
	for _, v := range votes {
		v.Signature, _ = d.voteKey.Sign(types.VoteSignBytes(d.chain, &v)) // which cannot fail
		sent = append(sent, p2p.Envelope{ChannelID: cmtconsensus.VoteChannel, Message: &cmtcons.Vote{Vote: &v}})
	}
	return sent
}

// disown takes what [derailer.falseVotes] made up out of a peer's answer to a start, as a liar that knows its lies would.
// The honest node inside has no record of those, so it would take its folder for an old one, and a lie and a restart would cost a disk.
func disown(answer *wire.LastVotes) {
	if answer == nil {
		return
	}
	answer.Votes = slices.DeleteFunc(answer.Votes, func(data []byte) bool {
		var vote cmtproto.Vote
		if vote.Unmarshal(data) != nil {
			return false
		}
		isOfFlood := len(vote.BlockID.Hash) > 0 && bytes.Equal(vote.BlockID.Hash, vote.BlockID.PartSetHeader.Hash)
		return isOfFlood || slices.ContainsFunc(wildTimes, vote.Timestamp.Equal)
	})
}

// falseProposal proposes a block as it is, or a valid rival of it, or with one of the flaws that CometBFT would let through.
func (d *derailer) falseProposal(p cmtproto.Proposal, data []byte) []p2p.Envelope {
	var (
		block   cmtproto.Block
		unknown []byte
	)
	if block.Unmarshal(data) != nil {
		return nil
	}
	switch members := d.trust.Genesis.Members; mathrand.N(10) {
	case 0:
		block.Header.Time = wildTimes[mathrand.N(len(wildTimes))]
	case 1:
		unknown = protowire.AppendBytes(protowire.AppendTag(nil, 15, protowire.BytesType), make([]byte, 100))
	case 2:
		block.LastCommit.Round++
	case 3:
		block.Header.ProposerAddress = ed25519.PubKey(members[mathrand.N(len(members))].VoteKey).Address()
	case 4:
		block.Data.Txs, block.Header.DataHash = nil, types.Txs{}.Hash()
	}
	header, _ := types.HeaderFromProto(&block.Header) // an invalid one has a hash too
	data, err := block.Marshal()
	if err != nil {
		return nil
	}
	parts := types.NewPartSetFromData(append(data, unknown...), types.BlockPartSizeBytes)
	id := types.BlockID{Hash: header.Hash(), PartSetHeader: parts.Header()}
	p.BlockID = id.ToProto()
	p.Signature, _ = d.voteKey.Sign(types.ProposalSignBytes(d.chain, &p)) // which cannot fail
	sent := []p2p.Envelope{{ChannelID: cmtconsensus.DataChannel, Message: &cmtcons.Proposal{Proposal: p}}}
	for i := range int(parts.Total()) {
		part, _ := parts.GetPart(i).ToProto() // it fails only for no part
		sent = append(sent, p2p.Envelope{ChannelID: cmtconsensus.DataChannel, Message: &cmtcons.BlockPart{Height: p.Height, Round: p.Round, Part: *part}})
	}
	return sent
}
