package consensus

import (
	"errors"
	"fmt"

	cmtstate "github.com/cometbft/cometbft/proto/tendermint/state"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// BootstrapState returns what another member needs to start consensus after the block at this height.
// CometBFT's own state sync would need its RPC server, and takes proposers' turns on one peer's word.
func (n *Node) BootstrapState(height uint64) (*wire.BootstrapState, error) {
	h, blocks, states := int64(height), n.blocks, statesIn(n.db)
	s, err := states.Load()
	if err != nil {
		return nil, err
	}
	if h < 1 || h > s.LastBlockHeight {
		return nil, fmt.Errorf("this member has not run block %d", h)
	}
	last, err := loadDecision(blocks, h)
	if err != nil {
		return nil, err
	}
	meta := blocks.LoadBlockMeta(h)
	if last == nil || meta == nil {
		return nil, fmt.Errorf("this member no longer has block %d", h)
	}
	for i, set := range []**types.ValidatorSet{&s.LastValidators, &s.Validators, &s.NextValidators} {
		*set, err = states.LoadValidators(h + int64(i))
		if err != nil {
			return nil, err
		}
	}
	follow(&s, meta.BlockID, &meta.Header, meta.NumTxs)
	return &wire.BootstrapState{State: s.Bytes(), Last: last}, nil
}

// follow sets what a block decides of the state after it, the same on every member. The state's root comes with the snapshot.
func follow(s *state.State, id types.BlockID, header *types.Header, transactions int) {
	s.LastBlockHeight, s.LastBlockID, s.LastBlockTime = header.Height, id, header.Time
	s.LastHeightValidatorsChanged, s.LastHeightConsensusParamsChanged = header.Height+2, header.Height+1
	s.LastResultsHash, s.AppHash, s.Version.Software = state.TxResultsHash(results(transactions)), nil, ""
}

// Plant prepares an empty database for a node that starts at a checkpoint. f+1 members must have given that
// and the same State, or [CheckBootstrapState] have passed it. The rest of the bootstrap state is checked against those.
func Plant(db *statedb.DB, at *wire.Checkpoint, bootstrapState *wire.BootstrapState) error {
	s, commit, err := decodeBootstrapState(bootstrapState)
	if err != nil {
		return err
	}
	if uint64(s.LastBlockHeight) != at.Height {
		return errors.New("the block is not the one at the snapshot's height")
	}
	if err := s.LastValidators.VerifyCommit(s.ChainID, s.LastBlockID, s.LastBlockHeight, commit); err != nil {
		return err
	}
	block, parts, err := decodeBlock(bootstrapState.Last.GetBlock(), s.LastBlockID.PartSetHeader)
	if err != nil {
		return err
	}
	s.AppHash = at.Root
	blocksIn(db).SaveBlock(block, parts, commit)
	return statesIn(db).Bootstrap(*s)
}

func decodeBootstrapState(bootstrapState *wire.BootstrapState) (*state.State, *types.Commit, error) {
	var encoded cmtstate.State
	if err := encoded.Unmarshal(bootstrapState.State); err != nil {
		return nil, nil, err
	}
	s, stateErr := state.FromProto(&encoded)
	commit, err := decodeCommit(bootstrapState.Last.GetCommit())
	return s, commit, errors.Join(stateErr, err)
}
