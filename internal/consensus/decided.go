package consensus

import (
	"context"
	"errors"
	"fmt"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/wire"
)

// A node that is behind takes part in consensus all the same, and its member feeds it the blocks that
// it lacks. CometBFT's own block sync keeps a node from voting until it has the greatest height that
// any one peer claims, and waits 15 s for each peer that does not deliver.

// A page of decisions is full at either size.
const (
	pageBlocks = 64
	pageBytes  = maxBlockBytes
)

// dropBlockSync takes CometBFT's block sync out of a node that has not started.
func (n *Node) dropBlockSync() {
	const name = "BLOCKSYNC"
	if reactor, ok := n.node.Switch().Reactor(name); ok {
		n.node.Switch().RemoveReactor(name, reactor)
	}
}

// Decisions returns some blocks after a height, for another member's [Node.Adopt].
// There are none if this node has not come so far, or has forgotten them.
func (n *Node) Decisions(after uint64) (page []*wire.Decision, err error) {
	blocks := n.node.BlockStore()
	if after >= uint64(blocks.Height()) {
		return nil, nil
	}
	for h, size := int64(after)+1, 0; len(page) < pageBlocks && size < pageBytes; h++ {
		block, commit := blocks.LoadBlock(h), blocks.LoadSeenCommit(h)
		if block == nil || commit == nil {
			break
		}
		decision, err := encodeDecision(block, commit)
		if err != nil {
			return nil, err
		}
		page, size = append(page, decision), size+len(decision.Block)
	}
	return page, nil
}

// Adopt runs the blocks that this node lacks, from a page that any peer may have sent.
// It stops at the first that a quorum has not voted for.
func (n *Node) Adopt(ctx context.Context, page []*wire.Decision) error {
	select {
	case n.adopting <- struct{}{}:
		defer func() { <-n.adopting }()
	case <-ctx.Done():
		return ctx.Err()
	}
	states, err := n.stores.states()
	if err != nil {
		return err
	}
	for _, decision := range page[:min(len(page), pageBlocks)] {
		s, err := states.Load()
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		next, err := checkDecision(s, decision)
		if err == nil {
			err = n.node.ConsensusReactor().IngestVerifiedBlock(next)
		}
		if err != nil && !errors.Is(err, cmtconsensus.ErrAlreadyIncluded) {
			return fmt.Errorf("adopting block %d: %w", s.LastBlockHeight+1, err)
		}
	}
	return nil
}

// checkDecision returns a block in the form that consensus takes, if it is the one that follows s.
func checkDecision(s state.State, decision *wire.Decision) (next cmtconsensus.IngestCandidate, err error) {
	block, commit, err := decodeDecision(decision)
	if err != nil {
		return next, err
	}
	if block.Height <= s.LastBlockHeight {
		return next, cmtconsensus.ErrAlreadyIncluded
	}
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	if err != nil {
		return next, err
	}
	if next, err = cmtconsensus.NewIngestCandidate(block, parts, commit, nil, state.State.ValidateBlock); err != nil {
		return next, err
	}
	err = next.Verify(s)
	return next, err
}

func encodeDecision(block *types.Block, commit *types.Commit) (*wire.Decision, error) {
	encoded, err := block.ToProto()
	if err != nil {
		return nil, err
	}
	blockData, blockErr := encoded.Marshal()
	commitData, commitErr := commit.ToProto().Marshal()
	return &wire.Decision{Block: blockData, Commit: commitData}, errors.Join(blockErr, commitErr)
}

func decodeDecision(decision *wire.Decision) (*types.Block, *types.Commit, error) {
	var (
		encodedBlock  cmtproto.Block
		encodedCommit cmtproto.Commit
	)
	if len(decision.GetBlock())+len(decision.GetCommit()) > 2*maxBlockBytes {
		return nil, nil, errors.New("the block is too large")
	}
	if err := errors.Join(encodedBlock.Unmarshal(decision.GetBlock()), encodedCommit.Unmarshal(decision.GetCommit())); err != nil {
		return nil, nil, err
	}
	block, blockErr := types.BlockFromProto(&encodedBlock)
	commit, commitErr := types.CommitFromProto(&encodedCommit)
	return block, commit, errors.Join(blockErr, commitErr)
}
