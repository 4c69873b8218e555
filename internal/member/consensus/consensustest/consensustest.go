// Package consensustest lets real members take over a ledger that a test has made without consensus.
package consensustest

import (
	"errors"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Decide makes a database look as if the members, whose keys these are, had just decided the block at a checkpoint, with any entries.
func Decide(db *statedb.DB, trust *identity.Trust, keys []*identity.Key, at *wire.Checkpoint, entries ...[]byte) error {
	doc, err := consensus.Genesis(trust, nil)
	if err != nil {
		return err
	}
	doc.Validators = nil
	for _, key := range keys {
		voter := ed25519.PrivKey(key.VoteKey()).PubKey()
		doc.Validators = append(doc.Validators, types.GenesisValidator{Address: voter.Address(), PubKey: voter, Power: 1})
	}
	s, err := state.MakeGenesisState(doc)
	if err != nil {
		return err
	}
	height, when := int64(at.Height), time.UnixMilli(at.TimeMs).UTC()
	block := types.MakeBlock(height, types.ToTxs(consensus.Pack(entries)), new(types.Commit), nil)
	block.Populate(s.Version.Consensus, s.ChainID, when, types.BlockID{}, s.Validators.Hash(), s.NextValidators.Hash(),
		s.ConsensusParams.Hash(), at.Root, nil, s.Validators.Proposer.Address)
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	if err != nil {
		return err
	}
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	commit := &types.Commit{Height: height, BlockID: id, Signatures: make([]types.CommitSig, len(keys))}
	for _, key := range keys {
		voter := ed25519.PrivKey(key.VoteKey())
		vote := &types.Vote{Type: cmtproto.PrecommitType, Height: height, BlockID: id, Timestamp: when.Add(time.Millisecond), ValidatorAddress: voter.PubKey().Address()}
		vote.ValidatorIndex, _ = s.Validators.GetByAddress(vote.ValidatorAddress)
		vote.Signature, err = voter.Sign(types.VoteSignBytes(s.ChainID, vote.ToProto()))
		if err != nil {
			return err
		}
		commit.Signatures[vote.ValidatorIndex] = vote.CommitSig()
	}
	s.LastBlockHeight, s.LastBlockID, s.LastBlockTime = height, id, when
	for range height {
		s.LastValidators, s.Validators, s.NextValidators = s.Validators, s.NextValidators, s.NextValidators.CopyIncrementProposerPriority(1)
	}
	s.LastHeightValidatorsChanged, s.LastHeightConsensusParamsChanged = height+2, height+1
	s.LastResultsHash = state.TxResultsHash(nil)

	encoded, err := block.ToProto()
	if err != nil {
		return err
	}
	blockBytes, blockErr := encoded.Marshal()
	commitBytes, commitErr := commit.ToProto().Marshal()
	if err := errors.Join(blockErr, commitErr); err != nil {
		return err
	}
	return consensus.Plant(db, at, &wire.BootstrapState{State: s.Bytes(), Last: &wire.Decision{Block: blockBytes, Commit: commitBytes}})
}
